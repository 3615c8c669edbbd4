//! Seeded fuzzing of the frame decoder with every type that arrives from a socket.

mod samples;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::fmt::Debug;

use kvfleet_protocol::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use samples::generate_values;
use serde::Serialize;
use serde::de::DeserializeOwned;

thread_local! {
    static LARGEST_ALLOCATION: Cell<usize> = const { Cell::new(0) };
}

struct RecordingAllocator;

// SAFETY: every call is passed on to the system allocator unchanged.
unsafe impl GlobalAlloc for RecordingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION.set(LARGEST_ALLOCATION.get().max(layout.size()));
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: RecordingAllocator = RecordingAllocator;

fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let mut frame = Vec::new();
    encode_frame(value, &mut frame).unwrap();
    frame
}

fn mutate_payload(random: &mut StdRng, payload: &mut Vec<u8>) {
    let index = random.random_range(0..=payload.len());
    match random.random_range(0..5) {
        0 => payload.truncate(index),
        1 => payload.insert(index, random.random()),
        2 => payload.extend((0..random.random_range(0..40)).map(|_| random.random_range(0..3u8))),
        // The marker of a string, array or map with a 32-bit length, and a huge length.
        3 => {
            let marker = *[0xc6, 0xdb, 0xdd, 0xdf].choose(random).unwrap();
            payload.splice(index..index, [marker, 0x7f, 0xff, 0xff, 0xff]);
        }
        _ => payload
            .get_mut(index)
            .into_iter()
            .for_each(|byte| *byte = random.random::<u8>() >> random.random_range(0..3)),
    }
}

/// Mutates a corpus that grows by each new input that decodes. No input may panic or allocate out
/// of proportion, and what decodes must round-trip.
fn fuzz_decoder<T: Serialize + DeserializeOwned + Debug>(seeds: &[T], iteration_count: u32) {
    /// What serde reserves at most for a declared length.
    const MAX_PREALLOCATION_BYTES: usize = 1 << 20;
    let mut random = StdRng::seed_from_u64(1);
    let mut corpus: Vec<_> = seeds
        .iter()
        .map(|seed| encode(seed)[4..].to_vec())
        .collect();
    for _ in 0..iteration_count {
        let mut payload = corpus.choose(&mut random).unwrap().clone();
        (0..random.random_range(1..4)).for_each(|_| mutate_payload(&mut random, &mut payload));
        let frame = [&(payload.len() as u32).to_le_bytes()[..], &payload].concat();
        LARGEST_ALLOCATION.set(0);
        let result = decode_frame::<T>(&frame, MAX_FRAME_BYTES);
        assert!(
            LARGEST_ALLOCATION.get() <= MAX_PREALLOCATION_BYTES + 256 * frame.len(),
            "{frame:?}"
        );
        let Ok(decoded) = result else { continue };
        let (value, byte_count) = decoded.expect("the frame is complete");
        assert_eq!(byte_count, frame.len());
        let encoded = encode(&value);
        assert_eq!(
            encode(
                &decode_frame::<T>(&encoded, MAX_FRAME_BYTES)
                    .unwrap()
                    .unwrap()
                    .0
            ),
            encoded
        );
        let cut = random.random_range(0..frame.len());
        assert!(matches!(
            decode_frame::<T>(&frame[..cut], MAX_FRAME_BYTES),
            Ok(None)
        ));
        if !corpus
            .iter()
            .any(|known| known.len() == payload.len() && known[0] == payload[0])
        {
            corpus.push(payload);
        }
    }
    assert!(corpus.len() > seeds.len(), "no mutated input decoded");
}

#[test]
fn fuzz_control_messages() {
    fuzz_decoder(&generate_values::<Message>(500), 200_000);
    let report = WorkerReport {
        updates: generate_values(10),
        events: generate_values(10),
        ..WorkerReport::default()
    };
    fuzz_decoder(&[report], 10_000);
}

#[test]
fn fuzz_data_frames() {
    fuzz_decoder(&generate_values::<SharedFetchFrame>(100), 30_000);
    fuzz_decoder(&generate_values::<ReplyFrame>(20), 30_000);
    fuzz_decoder(&generate_values::<PoolRequest>(20), 30_000);
    fuzz_decoder(&generate_values::<PoolQuery<Vec<PoolKey>>>(20), 30_000);
    fuzz_decoder(&generate_values::<PoolAnswer>(20), 30_000);
}

#[test]
fn limits_apply_before_the_payload_arrives() {
    let too_large = |byte_count, max_bytes| FrameError::TooLarge {
        byte_count,
        max_bytes,
    };
    assert_eq!(
        decode_frame::<Message>(&11u32.to_le_bytes(), 10),
        Err(too_large(11, 10))
    );
    let mut output = vec![9];
    let error = encode_frame(&"x".repeat(MAX_FRAME_BYTES), &mut output).unwrap_err();
    assert_eq!(
        (error, output),
        (too_large(MAX_FRAME_BYTES + 13, MAX_FRAME_BYTES), vec![9])
    );
}

#[test]
fn the_preamble_names_a_mismatch() {
    let mut preamble = Vec::new();
    encode_preamble(&mut preamble);
    assert_eq!(decode_preamble(&preamble), Ok(true));
    assert!((0..PREAMBLE_BYTES).all(|length| decode_preamble(&preamble[..length]) == Ok(false)));
    assert_eq!(
        decode_preamble(b"KVFL\0\0\0\0"),
        Err(FrameError::VersionMismatch(0))
    );
    assert_eq!(
        decode_preamble(&[22, 3, 1, 0]),
        Err(FrameError::UnexpectedTls)
    );
    assert_eq!(
        decode_preamble(b"POST"),
        Err(FrameError::UnknownProtocol(*b"POST"))
    );
}

#[test]
fn pool_keys_depend_on_the_tenant_and_every_earlier_key() {
    let derive = |tenant, keys: [&str; 2]| {
        derive_pool_chain(tenant, &keys.map(|key| PoolKey::from_bytes(key.as_bytes())))
    };
    let chain = derive("first", ["a", "b"]);
    assert_eq!(chain[0], derive("first", ["a", "c"])[0]);
    assert_ne!(chain[1], derive("first", ["c", "b"])[1]);
    assert_ne!(chain[1], derive("first", ["ab", ""])[1]);
    assert!(
        derive("second", ["a", "b"])
            .iter()
            .all(|key| !chain.contains(key))
    );
}
