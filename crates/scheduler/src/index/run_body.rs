//! The storage of a run's fingerprints and holders.

use smallvec::SmallVec;

use super::run::Holder;
use crate::prefetch::prefetch_value;

/// Most runs have one holder, so only the others pay for a list.
pub(super) enum RunBody {
    /// `holder` is [`Holder::VACANT`] until it is set, and after it is removed.
    Single {
        fingerprints: Box<[u32]>,
        holder: Holder,
    },
    Shared(Box<SharedBody>),
}

pub(super) struct SharedBody {
    fingerprints: Box<[u32]>,
    holders: SmallVec<[Holder; 3]>,
}

impl Default for RunBody {
    fn default() -> Self {
        Self::Single {
            fingerprints: Box::default(),
            holder: Holder::VACANT,
        }
    }
}

impl RunBody {
    /// Starts loading what the other methods read, apart from the fingerprints.
    #[inline]
    pub fn prefetch(&self) {
        if let Self::Shared(shared) = self {
            prefetch_value(&**shared);
        }
    }

    #[inline]
    pub fn get_fingerprints(&self) -> &[u32] {
        match self {
            Self::Single { fingerprints, .. } => fingerprints,
            Self::Shared(shared) => &shared.fingerprints,
        }
    }

    /// Keeps the first `kept_count` fingerprints, followed by `appended`.
    pub fn replace_fingerprints(&mut self, kept_count: usize, appended: &[u32]) {
        let fingerprints = match self {
            Self::Single { fingerprints, .. } => fingerprints,
            Self::Shared(shared) => &mut shared.fingerprints,
        };
        let mut edited = std::mem::take(fingerprints).into_vec();
        edited.truncate(kept_count);
        edited.reserve_exact(appended.len());
        edited.extend_from_slice(appended);
        *fingerprints = edited.into();
    }

    #[inline]
    pub fn get_holders(&self) -> &[Holder] {
        match self {
            Self::Single { holder, .. } if *holder == Holder::VACANT => &[],
            Self::Single { holder, .. } => std::slice::from_ref(holder),
            Self::Shared(shared) => &shared.holders,
        }
    }

    #[inline]
    pub fn replace_holder(&mut self, position: usize, new_holder: Holder) {
        match self {
            Self::Single { holder, .. } => *holder = new_holder,
            Self::Shared(shared) => shared.holders[position] = new_holder,
        }
    }

    pub fn insert_holder(&mut self, position: usize, new_holder: Holder) {
        match self {
            Self::Single { holder, .. } if *holder == Holder::VACANT => *holder = new_holder,
            Self::Single {
                fingerprints,
                holder,
            } => {
                let mut holders = SmallVec::from_slice(&[*holder]);
                holders.insert(position, new_holder);
                *self = Self::Shared(Box::new(SharedBody {
                    fingerprints: std::mem::take(fingerprints),
                    holders,
                }));
            }
            Self::Shared(shared) => shared.holders.insert(position, new_holder),
        }
    }

    pub fn remove_holder(&mut self, position: usize) {
        match self {
            Self::Single { holder, .. } => *holder = Holder::VACANT,
            Self::Shared(shared) => drop(shared.holders.remove(position)),
        }
    }

    pub fn retain_holders(&mut self, mut is_kept: impl FnMut(Holder) -> bool) {
        match self {
            Self::Single { holder, .. } if *holder == Holder::VACANT || is_kept(*holder) => {}
            Self::Single { holder, .. } => *holder = Holder::VACANT,
            Self::Shared(shared) => shared.holders.retain(|holder| is_kept(*holder)),
        }
    }

    /// Returns the memory of removed holders.
    pub fn shrink_holders(&mut self) {
        let Self::Shared(shared) = self else {
            return;
        };
        let holders = &mut shared.holders;
        if let [holder] = holders[..] {
            *self = Self::Single {
                fingerprints: std::mem::take(&mut shared.fingerprints),
                holder,
            };
        } else if holders.spilled() && holders.len() * 2 <= holders.capacity() / 2 + 2 {
            holders.shrink_to_fit();
        }
    }
}
