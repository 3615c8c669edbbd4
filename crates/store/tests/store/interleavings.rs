//! Model-checks pins against eviction.
//!
//! As in a worker, one thread owns the store. Reader threads hold pinned payloads and SSD jobs, and
//! return them through a channel, while the owner inserts enough to evict both tiers and reuse
//! every slot. Shuttle explores every interleaving.

use kvfleet_protocol::{Block, BlockKey, BlockOwner, Retention, Tier, Timestamp};
use kvfleet_store::{Insertion, MemoryDisk, Pin, ReservedBytes, SsdRead, Store};
use shuttle::sync::{Arc, Mutex, mpsc};
use shuttle::thread;

use crate::support::*;

enum Release {
    Pin(Pin),
    Read(SsdRead, u32),
}

struct Owner {
    store: Store<Block>,
    disk: Arc<Mutex<MemoryDisk<Block>>>,
}

impl Owner {
    fn insert_and_demote(&mut self, now: Timestamp, chain: &[BlockKey]) {
        let (payloads, mut reserved) = (create_blocks(chain), ReservedBytes::default());
        self.store
            .insert(
                now,
                Insertion {
                    chain,
                    first_index: 0,
                    payloads: &payloads,
                    owner: Some(BlockOwner::default()),
                    retention: Retention::Home,
                },
                &mut reserved,
            )
            .unwrap();
        if let Some(job) = self.store.begin_demotion(now, 2, true) {
            self.disk.lock().unwrap().write(&job).unwrap();
            self.store.finish_demotion(now, job, true);
        }
    }

    fn apply_release(&mut self, release: Release) {
        match release {
            Release::Pin(pin) => self.store.unpin(Timestamp::ZERO, pin),
            Release::Read(job, verified_count) => self
                .store
                .finish_ssd_read(job, vec![true; verified_count as usize]),
        }
    }
}

fn race_readers_with_eviction() {
    let [ssd_chain, dram_chain, new_chains @ ..] =
        [1, 2, 3, 4].map(|seed| extend_chain(&[], seed, 2));
    let disk = Arc::new(Mutex::new(MemoryDisk::default()));
    let store = Store::new(create_options(4, 4), Default::default());
    let mut owner = Owner {
        store,
        disk: disk.clone(),
    };
    owner.insert_and_demote(Timestamp::ZERO, &ssd_chain);
    let mut owner = Owner {
        store: Store::new(create_options(4, 4), disk.lock().unwrap().recover()),
        ..owner
    };
    insert_chain(
        &mut owner.store,
        Timestamp::ZERO,
        &dram_chain,
        create_surplus(0),
    );

    let (sender, receiver) = mpsc::channel();
    let mut pin = Pin::default();
    owner
        .store
        .pin(Timestamp::ZERO, &dram_chain, 0..2, &mut pin);
    let payloads = owner.store.get_blocks(&dram_chain, 0..2);
    let pin_sender = sender.clone();
    thread::spawn(move || {
        assert!(
            payloads.iter().all(|payload| !payload.bytes.is_unique()),
            "evicted while pinned"
        );
        pin_sender.send(Release::Pin(pin)).unwrap();
    });
    let job = owner
        .store
        .begin_ssd_read(Timestamp::ZERO, &ssd_chain, 0..2)
        .unwrap();
    let expected = create_blocks(&ssd_chain);
    thread::spawn(move || {
        assert_eq!(
            Vec::from_iter(disk.lock().unwrap().read(&job).into_iter().flatten()),
            expected,
            "overwritten while pinned"
        );
        sender.send(Release::Read(job, 2)).unwrap();
    });

    for (seconds, chain) in (1..).zip(&new_chains) {
        if let Ok(release) = receiver.try_recv() {
            owner.apply_release(release);
        }
        owner.insert_and_demote(convert_seconds(seconds), chain);
    }
    receiver
        .iter()
        .for_each(|release| owner.apply_release(release));
    for seed in 5..7 {
        insert_chain(
            &mut owner.store,
            convert_seconds(seed),
            &extend_chain(&[], seed, 2),
            Retention::Home,
        );
    }
    assert_eq!(locate_tier(&owner.store, &dram_chain, Tier::Dram), []);
    assert_eq!(owner.store.get_pin_count(), 0);
    assert_eq!(owner.store.get_counters().pin_violation_count, 0);
}

#[test]
fn pinned_blocks_survive_every_interleaving_with_eviction() {
    shuttle::check_dfs(race_readers_with_eviction, None);
}
