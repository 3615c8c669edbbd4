//! Divides the new sessions of one served name among its ready versions.

use smallvec::SmallVec;

#[derive(Clone, Copy, Debug)]
pub struct VersionInput {
    pub fixed_share: Option<f64>,
    /// Of its prefill and its decode pool.
    pub capacities: [f64; 2],
    /// When it last gained workers, in seconds.
    pub grown_at: f64,
    /// It has recently lost a worker, and gained none since.
    pub is_shrinking: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct VersionShare {
    pub fraction: f64,
    pub is_fixed: bool,
    /// Sessions that must leave another version move to this one.
    pub is_destination: bool,
    /// It shrinks in a rollout that follows the capacities, so its sessions may have to move.
    pub is_retiring: bool,
}

fn find_max_index<K: PartialOrd>(count: usize, get_key: impl Fn(usize) -> K) -> Option<usize> {
    (0..count).reduce(|best, index| {
        if get_key(index) >= get_key(best) {
            index
        } else {
            best
        }
    })
}

/// If every version has a fixed share, and those sum to less than 1, removes that of the version with
/// the largest share, then capacity, then age. It takes the rest, so that a canary keeps its limit.
fn assign_remainder(versions: &mut [VersionInput]) {
    let total: Option<f64> = versions.iter().map(|version| version.fixed_share).sum();
    let get_rank = |index: usize| {
        let version = &versions[index];
        (
            version.fixed_share,
            version.capacities[0].round(),
            -version.grown_at,
        )
    };
    if total.is_some_and(|total| total > 0.0 && total < 1.0)
        && let Some(index) = find_max_index(versions.len(), get_rank)
    {
        versions[index].fixed_share = None;
    }
}

/// Versions without a fixed share divide the rest by the capacity of their scarcer pools.
pub fn compute_shares(
    inputs: impl IntoIterator<Item = VersionInput>,
) -> SmallVec<[VersionShare; 2]> {
    let mut versions = SmallVec::<[_; 2]>::from_iter(inputs);
    assign_remainder(&mut versions);
    let unfixed = versions
        .iter()
        .filter(|version| version.fixed_share.is_none());
    let totals: [f64; 2] = [0, 1].map(|pool| {
        unfixed
            .clone()
            .map(|version| version.capacities[pool])
            .sum()
    });
    let get_capacity = |version: &VersionInput| {
        (version.capacities[0] / totals[0]).min(version.capacities[1] / totals[1])
    };
    let total_capacity: f64 = unfixed.map(get_capacity).sum();
    let fixed_total: f64 = versions
        .iter()
        .filter_map(|version| version.fixed_share)
        .sum();
    let weights = SmallVec::<[_; 2]>::from_iter(versions.iter().map(|version| {
        version.fixed_share.unwrap_or_else(|| {
            (1.0 - fixed_total).max(0.0) * get_capacity(version) / total_capacity
        })
    }));
    let total_weight: f64 = weights.iter().sum();
    let destination = find_max_index(versions.len(), |index| {
        (
            weights[index] > 0.0,
            versions[index].fixed_share.is_none(),
            versions[index].grown_at,
        )
    });
    SmallVec::from_iter((0..versions.len()).map(|index| VersionShare {
        fraction: match total_weight > 0.0 {
            true => weights[index] / total_weight,
            false => 1.0 / versions.len() as f64,
        },
        is_fixed: versions[index].fixed_share.is_some(),
        is_destination: destination == Some(index),
        is_retiring: versions[index].is_shrinking
            && destination.is_some_and(|destination| {
                destination != index
                    && [destination, index]
                        .iter()
                        .all(|&index| versions[index].fixed_share.is_none())
            }),
    }))
}

/// Returns whether the loads divide the new sessions of a busy model, as in a rollout or a rollback.
pub fn is_routed_by_load(versions: &[VersionInput]) -> bool {
    let has_no_limit =
        |version: &&VersionInput| version.fixed_share.is_none_or(|share| share == 0.0);
    versions.iter().filter(has_no_limit).count() > 1
}
