//! Every sequence of up to three decoders, and random longer ones, from the start of a text.

use super::*;

const WORDS: [&str; 12] = [
    "▁", "▁▁", "▁b", "▁b▁c", " ", "Ġ", "Ġb", "##", "##b", ".", "</w>", "b</w>",
];

fn list_decoders() -> Vec<Value> {
    vec![
        json!({"type": "ByteFallback"}),
        json!({"type": "ByteLevel", "add_prefix_space": true, "trim_offsets": true}),
        json!({"type": "Fuse"}),
        json!({"type": "Replace", "pattern": {"String": "▁"}, "content": " "}),
        json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": "always"}),
        json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": "never"}),
        json!({"type": "Strip", "content": " ", "start": 1, "stop": 0}),
        json!({"type": "Strip", "content": " ", "start": 2, "stop": 0}),
        json!({"type": "WordPiece", "prefix": "##", "cleanup": true}),
        json!({"type": "BPEDecoder", "suffix": "</w>"}),
    ]
}

fn list_sequences(random: &mut impl Rng) -> Vec<Vec<Value>> {
    let decoders = list_decoders();
    let mut sequences = Vec::new();
    for length in 1..=3 {
        sequences.extend((0..decoders.len().pow(length)).map(|number| {
            let indices =
                (0..length).map(|digit| number / decoders.len().pow(digit) % decoders.len());
            indices.map(|index| decoders[index].clone()).collect()
        }));
    }
    sequences.extend((0..100).map(|_| decoders.choose_multiple(random, 5).cloned().collect()));
    sequences
}

/// Removes the pieces whose text the library's own `DecodeStream` cannot give either.
fn remove_unstreamable_pieces(fixture: &mut Fixture, members: &[Value]) {
    // It maps `Ġ` only if the whole text, however long, consists of byte symbols.
    let has_byte_level_after_fuse = (members.iter())
        .skip_while(|member| member["type"] != "Fuse")
        .any(|member| member["type"] == "ByteLevel");
    let mut pieces = std::mem::take(&mut fixture.pieces);
    pieces.retain(|piece| {
        let text = fixture.decode_reference(&[&[fixture.first_id], &piece[..]].concat());
        let token = fixture.reference.id_to_token(piece[0]).unwrap();
        // After a decoder that joins tokens, `ByteFallback` applies only until a second token follows.
        !(text.contains("<0x")
            || text.contains('\u{FFFD}')
            || has_byte_level_after_fuse && token.contains('Ġ'))
    });
    fixture.pieces = pieces;
}

#[test]
fn every_sequence_of_decoders_gives_the_librarys_text() {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(1);
    let mut differences = Vec::new();
    for members in list_sequences(random) {
        let decoder = json!({"type": "Sequence", "decoders": members});
        let mut fixture = create_fixture(decoder.clone(), &WORDS);
        fixture
            .pieces
            .extend(fixture.reference.token_to_id("<0x20>").map(|id| vec![id]));
        remove_unstreamable_pieces(&mut fixture, &members);
        let mut checked_count = 0;
        for special_count in [1, 1, 1, 2, 9, 20] {
            let mut ids = vec![0; special_count];
            let mut prefixes = vec![(special_count, String::new())];
            for _ in 0..6 {
                let extended_ids = [&ids[..], fixture.pieces.choose(random).unwrap()].concat();
                // The library's `BPEDecoder` panics without a token.
                if extended_ids.iter().all(|&id| id == 0) {
                    continue;
                }
                let text = fixture.decode_reference(&extended_ids);
                // No stream can follow a decoder that changes earlier text, or makes it invalid.
                if text.starts_with(&prefixes.last().unwrap().1) && !text.contains('\u{FFFD}') {
                    ids = extended_ids;
                    prefixes.push((ids.len(), text));
                }
            }
            let (_, text) = prefixes.pop().unwrap();
            for (split, prefix) in prefixes {
                let engine = *[EngineKind::Simulated, EngineKind::Vllm]
                    .choose(random)
                    .unwrap();
                let actual = fixture.decode_answer(engine, &ids, split);
                let expected = &text[prefix.len()..];
                if actual != expected {
                    differences.push(format!(
                        "{decoder}: {ids:?} at {split}: {actual:?}, expected {expected:?}"
                    ));
                }
                checked_count += 1;
            }
        }
        assert!(checked_count >= 18, "{decoder}: {checked_count} cases");
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn metaspace_drops_every_marker_of_the_first_token_and_no_space_byte() {
    let decoders = list_decoders();
    let decoder = json!({"type": "Sequence", "decoders": [decoders[0], decoders[4]]});
    let fixture = create_fixture(decoder, &WORDS);
    for (token, expected) in [("▁▁", ""), ("<0x20>", " ")] {
        let ids = [0, fixture.reference.token_to_id(token).unwrap()];
        assert_eq!(fixture.decode_answer(EngineKind::Vllm, &ids, 1), expected);
    }
}

#[test]
#[should_panic(expected = "a Strip decoder with stop = 1 is not supported")]
fn a_decoder_that_strips_the_end_is_refused() {
    let strip = json!({"type": "Strip", "content": " ", "start": 1, "stop": 1});
    create_fixture(
        json!({"type": "Sequence", "decoders": [{"type": "Fuse"}, strip]}),
        &["b"],
    );
}
