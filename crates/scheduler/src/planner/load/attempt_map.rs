//! A map for the attempts of one worker.

use kvfleet_protocol::AttemptId;

use crate::table::hash_identifier;

/// Dense entries, found through one byte of each key's hash. A usual batch has all of those in one
/// cache line, and both the bytes and the entry can be prefetched.
#[derive(Clone, Debug)]
pub struct AttemptMap<T> {
    tags: Vec<u8>,
    entries: Vec<(AttemptId, T)>,
}

impl<T> Default for AttemptMap<T> {
    fn default() -> Self {
        Self {
            tags: Vec::new(),
            entries: Vec::new(),
        }
    }
}

fn compute_tag(attempt: AttemptId) -> u8 {
    hash_identifier(attempt) as u8
}

impl<T> AttemptMap<T> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.entries.iter_mut().map(|(_, value)| value)
    }

    pub fn contains_key(&self, attempt: AttemptId) -> bool {
        self.find_position(attempt).is_some()
    }

    pub fn get_mut(&mut self, attempt: AttemptId) -> Option<&mut T> {
        let position = self.find_position(attempt)?;
        Some(&mut self.entries[position].1)
    }

    /// Returns the replaced value.
    pub fn insert(&mut self, attempt: AttemptId, value: T) -> Option<T> {
        let replaced = self.remove(attempt);
        self.tags.push(compute_tag(attempt));
        self.entries.push((attempt, value));
        replaced
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<T> {
        let position = self.find_position(attempt)?;
        self.tags.swap_remove(position);
        Some(self.entries.swap_remove(position).1)
    }

    fn find_position(&self, attempt: AttemptId) -> Option<usize> {
        memchr::memchr_iter(compute_tag(attempt), &self.tags)
            .find(|&position| self.entries[position].0 == attempt)
    }
}
