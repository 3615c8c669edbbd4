//! Fuzzes recovery with mutated files.
//!
//! Random bytes fail a record's checksum, so most mutations are sealed with a valid one, to reach
//! the code that links records into extents.

use std::fs;

use kvfleet_store::SnapshotCursor;
use proptest::prelude::*;
use proptest::sample::Index;
use twox_hash::XxHash3_64;

use crate::disk::{DATA_FILE_NAME, RECORD_FILE_NAME, Tiers};
use crate::operations::CHAINS;
use crate::support::*;

const RECORD_BYTES: usize = 96;
const FIELDS: [std::ops::Range<usize>; 11] = [
    0..16,
    16..24,
    24..32,
    32..40,
    40..44,
    44..48,
    48..52,
    52..56,
    56..80,
    88..96,
    0..80,
];

#[derive(Clone, Debug)]
enum Mutation {
    CopyField {
        source: Index,
        field: Index,
    },
    FillField {
        field: Index,
        value: u8,
    },
    SetByte {
        offset: Index,
        value: u8,
        is_sealed: bool,
    },
}

fn generate_mutation() -> impl Strategy<Value = Mutation> {
    prop_oneof![
        any::<(Index, Index)>().prop_map(|(source, field)| Mutation::CopyField { source, field }),
        (any::<Index>(), prop_oneof![Just(0), Just(0xFF)])
            .prop_map(|(field, value)| Mutation::FillField { field, value }),
        any::<(Index, u8, bool)>().prop_map(|(offset, value, is_sealed)| Mutation::SetByte {
            offset,
            value,
            is_sealed
        }),
    ]
}

fn mutate_record(records: &mut [[u8; RECORD_BYTES]], slot: usize, mutation: Mutation) {
    let mut record = records[slot];
    match mutation {
        Mutation::CopyField { source, field } => {
            let field = field.get(&FIELDS);
            record[field.clone()].copy_from_slice(&source.get(records)[field.clone()]);
        }
        Mutation::FillField { field, value } => record[field.get(&FIELDS).clone()].fill(value),
        Mutation::SetByte { offset, value, .. } => *offset.get_mut(&mut record) = value,
    }
    if !matches!(
        mutation,
        Mutation::SetByte {
            is_sealed: false,
            ..
        }
    ) {
        let layout = [2, BLOCK_BYTES, slot as u64].map(u64::to_le_bytes);
        let seed = XxHash3_64::oneshot(layout.as_flattened());
        let checksum = XxHash3_64::oneshot_with_seed(seed, &record[..80]);
        record[80..88].copy_from_slice(&checksum.to_le_bytes());
    }
    records[slot] = record;
}

proptest! {
    #![proptest_config(create_proptest_config(300))]

    #[test]
    fn mutated_files_never_panic_or_serve_a_wrong_block(
        mutations in prop::collection::vec((any::<Index>(), generate_mutation()), 1..40),
        truncation in prop::option::weighted(0.2, (any::<bool>(), any::<Index>())),
    ) {
        let directory = tempfile::tempdir().unwrap();
        let options = create_options(20, 64);
        let mut tiers = Tiers::open(directory.path(), options);
        CHAINS.iter().for_each(|chain| tiers.write_chain(chain));
        drop(tiers);

        let record_path = directory.path().join(RECORD_FILE_NAME);
        let mut bytes = fs::read(&record_path).unwrap();
        let (records, _) = bytes.as_chunks_mut();
        for (slot, mutation) in mutations {
            mutate_record(records, slot.index(records.len()), mutation);
        }
        fs::write(record_path, bytes).unwrap();
        if let Some((is_data_file, length)) = truncation {
            let path = directory.path().join(if is_data_file { DATA_FILE_NAME } else { RECORD_FILE_NAME });
            let bytes = fs::read(&path).unwrap();
            fs::write(path, &bytes[..length.index(bytes.len())]).unwrap();
        }

        let mut tiers = Tiers::open(directory.path(), options);
        prop_assert!(tiers.store.read_snapshot(&mut SnapshotCursor::default(), u32::MAX, &mut Vec::new()));
        for chain in CHAINS.iter() {
            tiers.read_chain(chain);
            tiers.write_chain(chain);
            prop_assert_eq!(tiers.store.get_blocks(chain, 0..chain.len() as u32), create_blocks(chain));
            tiers.store.take_events();
            tiers.purge();
        }
        prop_assert!(tiers.store.get_digest().ssd.block_count <= 64);
        prop_assert_eq!(tiers.store.get_pin_count(), 0);
    }
}
