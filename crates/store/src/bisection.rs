//! Bisection over real numbers.

use std::ops::Range;

/// Returns about the least value in `range` that `is_sufficient`, which must hold for all greater ones.
pub(crate) fn find_least_value(mut range: Range<f64>, is_sufficient: impl Fn(f64) -> bool) -> f64 {
    for _ in 0..24 {
        let middle = range.start.midpoint(range.end);
        match is_sufficient(middle) {
            true => range.end = middle,
            false => range.start = middle,
        }
    }
    range.end
}
