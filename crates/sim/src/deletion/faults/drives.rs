//! The faults and changes of single drives.

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{Checker, Cluster, DetachedDrives, FaultEnd, Faults};
use crate::NodeIndex;
use crate::drives::{Drive, Drives};
use crate::random::choose_value;

#[derive(Clone, Copy, Debug)]
enum DriveAction {
    Fail,
    Detach,
    /// A detached drive returns to its worker, or moves to another.
    Attach,
    AddEmpty,
}

impl Faults {
    pub fn start_drive_fault(&mut self, cluster: &mut Cluster, checker: &mut Checker) {
        use DriveAction::*;
        let node = self.random.random_range(self.topology.get_workers());
        let action = choose_value(
            &mut self.random,
            &[Fail, Fail, Detach, Detach, Attach, Attach, Attach, AddEmpty],
        );
        tracing::debug!(time = cluster.now.as_secs_f64(), ?action, node);
        checker.counts.fault_count += 1;
        let drives = &mut cluster.get_node_mut(node).drives;
        match action {
            Fail => {
                drives.fail_drive(self.random.random());
                return self.schedule_end(cluster, FaultEnd::RepairDrives(node));
            }
            Detach => {
                let drives = Drives(Vec::from_iter(drives.0.pop()));
                checker
                    .detached_drives
                    .push(DetachedDrives { node, drives });
                self.replaced_workers.insert(node);
            }
            Attach => self.attach_drive(cluster, checker, node),
            AddEmpty => drives.0.push(Drive::default()),
        }
        self.kill_node(cluster, node);
        cluster
            .get_node_mut(node)
            .drives
            .0
            .shuffle(&mut self.random);
    }

    /// The checker follows a drive's copies only within one worker, and with one of them attached.
    fn attach_drive(&mut self, cluster: &mut Cluster, checker: &mut Checker, node: NodeIndex) {
        let is_attached = |drive: &Drive<_>| {
            (self.topology.get_workers())
                .flat_map(|node| &cluster.get_node(node).drives.0)
                .any(|other| other.history.origin == drive.history.origin)
        };
        let sources = (checker.detached_drives.iter_mut()).filter(|detached| {
            detached
                .drives
                .0
                .last()
                .is_some_and(|drive| !is_attached(drive))
        });
        let Some((source, drive)) = sources
            .choose(&mut self.random)
            .and_then(|detached| Some((detached.node, detached.drives.0.pop()?)))
        else {
            return;
        };
        if source != node {
            self.has_moved_drive = true;
            self.copies.clear();
            for detached in &mut checker.detached_drives {
                detached
                    .drives
                    .0
                    .retain(|other| other.history.origin != drive.history.origin);
            }
        }
        let mut drives = std::mem::take(&mut cluster.get_node_mut(node).drives);
        drives.0.push(drive);
        checker.attach_drives(cluster, DetachedDrives { node, drives });
        (checker.detached_drives).retain(|detached| !detached.drives.0.is_empty());
    }
}
