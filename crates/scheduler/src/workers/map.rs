//! A record for each of some workers.

use std::ops::{Index, IndexMut};

use crate::WorkerIndex;
use crate::prefetch::prefetch_element;

/// An array by [`WorkerIndex`]. Indexing panics for a worker that has no record.
pub struct WorkerMap<T>(Vec<Option<T>>);

impl<T> Default for WorkerMap<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> WorkerMap<T> {
    pub fn insert(&mut self, worker: WorkerIndex, value: T) -> Option<T> {
        if self.0.len() <= worker as usize {
            self.0.resize_with(worker as usize + 1, || None);
        }
        self.0[worker as usize].replace(value)
    }

    pub fn remove(&mut self, worker: WorkerIndex) -> Option<T> {
        self.0.get_mut(worker as usize)?.take()
    }

    pub fn get(&self, worker: WorkerIndex) -> Option<&T> {
        self.0.get(worker as usize)?.as_ref()
    }

    pub fn get_mut(&mut self, worker: WorkerIndex) -> Option<&mut T> {
        self.0.get_mut(worker as usize)?.as_mut()
    }

    pub fn prefetch_record(&self, worker: WorkerIndex) {
        prefetch_element(&self.0, worker as usize);
    }

    /// Returns a number that exceeds the index of every record.
    pub fn get_index_limit(&self) -> WorkerIndex {
        self.0.len() as WorkerIndex
    }
}

impl<T> Index<WorkerIndex> for WorkerMap<T> {
    type Output = T;

    fn index(&self, worker: WorkerIndex) -> &T {
        self.get(worker).expect("the worker has a record")
    }
}

impl<T> IndexMut<WorkerIndex> for WorkerMap<T> {
    fn index_mut(&mut self, worker: WorkerIndex) -> &mut T {
        self.get_mut(worker).expect("the worker has a record")
    }
}
