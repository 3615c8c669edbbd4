//! Chooses which candidates of a search to run next.
//!
//! A candidate is a point whose coordinates are resources. More of any resource is assumed never
//! to hurt, so a failure also rules out every point with no more of each.

use itertools::Itertools;

/// The most points that are compared as the next one to run, which bounds the time to choose.
const MAX_PIVOT_COUNT: usize = 256;

/// An index into each axis.
pub(super) type Point = Vec<usize>;

/// The values of one resource, and the part of them that the search covers so far.
pub(super) struct Axis {
    /// Ascending. Each is its own cost.
    values: Vec<f64>,
    low_index: usize,
    high_index: usize,
}

impl Axis {
    /// Covers the values from `low` to `high` at first, and at least three.
    pub fn new(values: Vec<f64>, low: f64, high: f64) -> Self {
        let last_index = values.len() - 1;
        let low_index = values
            .partition_point(|&value| value <= low)
            .saturating_sub(1);
        let high_index = values.partition_point(|&value| value < high);
        Self {
            low_index,
            high_index: high_index.max(low_index + 2).min(last_index),
            values,
        }
    }

    /// Doubles the covered range at one end, and returns whether there were more values.
    fn extend_range(&mut self, is_upwards: bool) -> bool {
        let previous = (self.low_index, self.high_index);
        let count = self.high_index - self.low_index + 1;
        if is_upwards {
            self.high_index = (self.high_index + count).min(self.values.len() - 1);
        } else {
            self.low_index = self.low_index.saturating_sub(count);
        }
        previous != (self.low_index, self.high_index)
    }
}

pub(super) struct SearchGrid {
    axes: Vec<Axis>,
    passed_points: Vec<Point>,
    failed_points: Vec<Point>,
}

fn has_no_more_than(point: &Point, other: &Point) -> bool {
    point.iter().zip(other).all(|(index, other)| index <= other)
}

impl SearchGrid {
    pub fn new(axes: Vec<Axis>) -> Self {
        Self {
            axes,
            passed_points: Vec::new(),
            failed_points: Vec::new(),
        }
    }

    pub fn get_values(&self, point: &Point) -> Vec<f64> {
        let indices = self.axes.iter().zip(point);
        indices.map(|(axis, &index)| axis.values[index]).collect()
    }

    fn get_cost(&self, point: &Point) -> f64 {
        let indices = self.axes.iter().zip(point);
        indices.map(|(axis, &index)| axis.values[index]).sum()
    }

    pub fn record_result(&mut self, point: Point, has_passed: bool) {
        match has_passed {
            true => self.passed_points.push(point),
            false => self.failed_points.push(point),
        }
    }

    fn is_ruled_out(&self, point: &Point) -> bool {
        (self.failed_points.iter()).any(|failed| has_no_more_than(point, failed))
    }

    /// Returns the points that passed and that no failure contradicts, the cheapest first.
    pub fn list_best_points(&self) -> Vec<Point> {
        (self
            .passed_points
            .iter()
            .filter(|point| !self.is_ruled_out(point)))
        .sorted_by(|first, second| self.get_cost(first).total_cmp(&self.get_cost(second)))
        .cloned()
        .collect()
    }

    /// Returns up to `count` points to run, or none when no point can be cheaper than the best.
    pub fn choose_points(&mut self, count: usize) -> Vec<Point> {
        loop {
            let best = self.list_best_points().into_iter().next();
            let max_cost = best
                .as_ref()
                .map_or(f64::INFINITY, |best| self.get_cost(best));
            let open_points = (self
                .axes
                .iter()
                .map(|axis| axis.low_index..=axis.high_index))
            .multi_cartesian_product()
            .filter(|point| self.get_cost(point) < max_cost && !self.is_ruled_out(point))
            .collect_vec();
            if let Some(largest) = open_points.last() {
                // Until a point passes, one run can show that the whole range is too low.
                let first = best.is_none().then(|| largest.clone());
                return self.spread_points(open_points, first, count);
            }
            let mut is_extended = false;
            for (axis_index, axis) in self.axes.iter_mut().enumerate() {
                let index = best
                    .as_ref()
                    .map_or(axis.high_index, |best| best[axis_index]);
                if index == axis.high_index || index == axis.low_index {
                    is_extended |= axis.extend_range(index == axis.high_index);
                }
            }
            if !is_extended {
                return Vec::new();
            }
        }
    }

    /// Generalizes bisection: each point divides the largest set that the earlier ones left.
    fn spread_points(
        &self,
        mut points: Vec<Point>,
        first: Option<Point>,
        count: usize,
    ) -> Vec<Point> {
        points.retain(|point| Some(point) != first.as_ref());
        let (mut chosen, mut sets) = (Vec::from_iter(first), vec![points]);
        while chosen.len() < count {
            sets.sort_by_key(Vec::len);
            let Some(set) = sets.pop().filter(|set| !set.is_empty()) else {
                break;
            };
            let costs = set.iter().map(|point| self.get_cost(point)).collect_vec();
            // The points that a result decides, whether it is a failure or a pass.
            let count_decided = |&index: &usize| {
                let smaller = set
                    .iter()
                    .filter(|point| has_no_more_than(point, &set[index]));
                let costlier = costs.iter().filter(|&&cost| cost >= costs[index]);
                smaller.count().min(costlier.count())
            };
            let indices = (0..set.len()).step_by(set.len().div_ceil(MAX_PIVOT_COUNT));
            let pivot = set[indices.max_by_key(count_decided).unwrap_or(0)].clone();
            let (smaller, others): (Vec<_>, Vec<_>) =
                (set.into_iter().filter(|point| *point != pivot))
                    .partition(|point| has_no_more_than(point, &pivot));
            let (costlier, undecided) = (others.into_iter())
                .partition(|point| self.get_cost(point) >= self.get_cost(&pivot));
            sets.extend([smaller, costlier, undecided]);
            chosen.push(pivot);
        }
        chosen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the values of the best point and the number of rounds.
    fn search_grid(
        width: usize,
        is_passing: impl Fn(f64, f64) -> bool,
    ) -> (Option<Vec<f64>>, usize) {
        let create_axis = || Axis::new((1..=100).map(f64::from).collect(), 30.0, 40.0);
        let mut grid = SearchGrid::new(vec![create_axis(), create_axis()]);
        let mut round_count = 0;
        while let points @ [_, ..] = &grid.choose_points(width)[..] {
            assert!(points.len() <= width && points.iter().all_unique());
            round_count += 1;
            for point in points {
                let values = grid.get_values(point);
                grid.record_result(point.clone(), is_passing(values[0], values[1]));
            }
        }
        let best = grid.list_best_points();
        (
            best.first().map(|point| grid.get_values(point)),
            round_count,
        )
    }

    #[test]
    fn the_cheapest_point_is_found_inside_and_outside_the_first_range() {
        for expected in [[33.0, 37.0], [1.0, 35.0], [12.0, 90.0], [100.0, 100.0]] {
            for width in [1, 32] {
                let (best, _) = search_grid(width, |x, y| x >= expected[0] && y >= expected[1]);
                assert_eq!(best, Some(expected.to_vec()));
            }
        }
    }

    #[test]
    fn one_resource_can_replace_another() {
        let (best, _) = search_grid(4, |x, y| (x - 25.0).max(0.0) * (y - 28.0) >= 64.0);
        assert_eq!(best, Some(vec![33.0, 36.0]));
    }

    #[test]
    fn parallel_runs_save_rounds_and_a_search_without_an_answer_ends() {
        let is_passing = |x, y| x >= 33.0 && y >= 37.0;
        assert!(search_grid(32, is_passing).1 <= 3 && search_grid(1, is_passing).1 > 5);
        assert_eq!(search_grid(1, |_, _| false), (None, 4));
    }
}
