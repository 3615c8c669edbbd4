//! Seeded fuzzing of the frame decoder with every type that arrives from a socket.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::fmt::Debug;
use std::time::Duration;

use kvfleet_protocol::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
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
        // A huge varint, as a length or a duration.
        3 => drop(payload.splice(
            index..index,
            [vec![0xff; random.random_range(2..10)], vec![1]].concat(),
        )),
        _ => payload
            .get_mut(index)
            .into_iter()
            .for_each(|byte| *byte = random.random::<u8>() >> random.random_range(0..8)),
    }
}

/// Mutates a corpus that grows by each new input that decodes, and returns the encodings' first
/// bytes. No input may panic or allocate out of proportion, and what decodes must round-trip.
fn fuzz_decoder<T: Serialize + DeserializeOwned + Debug>(
    seeds: &[T],
    iteration_count: u32,
) -> Vec<u8> {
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
            LARGEST_ALLOCATION.get() <= 1024 + 256 * frame.len(),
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
    let mut first_bytes: Vec<_> = corpus.iter().map(|payload| payload[0]).collect();
    first_bytes.sort_unstable();
    first_bytes.dedup();
    first_bytes
}

#[test]
fn fuzz_control_messages() {
    // Zeros decode as empty collections and first variants, which gives a seed for each variant
    // without naming its fields.
    let find_seed = |variant: u8| {
        (0..400u32).find_map(|zero_count| {
            let frame = [
                &(zero_count + 1).to_le_bytes()[..],
                &[variant],
                &vec![0; zero_count as usize],
            ]
            .concat();
            Some(decode_frame::<Message>(&frame, MAX_FRAME_BYTES).ok()??.0)
        })
    };
    let seeds: Vec<_> = (0..128).filter_map(find_seed).collect();
    assert!(seeds.iter().any(|seed| matches!(seed, Message::Reserve(_))));
    assert!(seeds.iter().any(|seed| matches!(seed, Message::Report(_))));
    assert!(fuzz_decoder(&seeds, 300_000).len() >= seeds.len());
}

#[test]
fn fuzz_data_frames() {
    let chain: Chain = [BlockKey([7; 16]); 3].into();
    fuzz_decoder(
        &[DataRequest {
            is_last: true,
            request: FetchRequest {
                chain,
                blocks: 1..3,
                due_after: Some(Duration::from_millis(5)),
            },
        }],
        50_000,
    );
    let reply = ReplyFrame::Blocks {
        first_index: 2,
        lengths: vec![512; 4],
        tier: Tier::Ssd,
        needs_confirmation: true,
    };
    assert!(fuzz_decoder(&[reply], 50_000).starts_with(&[0, 1, 2]));
    let keys = vec![PoolKey([1; 16]); 2];
    fuzz_decoder(
        &[PoolRequest::Put {
            keys: keys.clone(),
            lengths: vec![9, 1 << 20],
        }],
        50_000,
    );
    fuzz_decoder(
        &[PoolQuery::Place {
            chain: keys,
            blocks: 0..2,
            byte_count: 99,
        }],
        50_000,
    );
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
        (too_large(MAX_FRAME_BYTES + 4, MAX_FRAME_BYTES), vec![9])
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
