//! Parses the numbers in command-line flags.

/// Parses a command-line share, as `0.05` or `5%`.
pub fn parse_share(text: &str) -> Result<f64, String> {
    let (number, divisor) = text
        .strip_suffix('%')
        .map_or((text, 1.0), |number| (number, 100.0));
    let share = number.parse().ok().map(|number: f64| number / divisor);
    share
        .filter(|share| (0.0..=1.0).contains(share))
        .ok_or_else(|| format!("{text:?} is not a share from 0 to 1 or 0% to 100%"))
}

pub(crate) fn parse_non_negative(text: &str) -> Result<f64, String> {
    let value = text
        .parse()
        .ok()
        .filter(|value| (0.0..=1e6).contains(value));
    value.ok_or_else(|| format!("{text:?} is not a number from 0 to 1000000"))
}

pub(crate) fn parse_positive(text: &str) -> Result<f64, String> {
    let value = parse_non_negative(text).ok().filter(|&value| value >= 1e-6);
    value.ok_or_else(|| format!("{text:?} is not a number from 0.000001 to 1000000"))
}
