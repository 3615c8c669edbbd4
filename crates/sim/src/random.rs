//! Draws for seeded scenarios.

use rand::Rng;
use rand::seq::IndexedRandom;

pub(crate) fn choose_value<T: Copy>(random: &mut impl Rng, choices: &[T]) -> T {
    *choices
        .choose(random)
        .expect("there is at least one choice")
}
