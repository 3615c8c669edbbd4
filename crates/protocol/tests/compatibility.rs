//! This build reads the frames of earlier and later builds with its protocol version.

mod samples;

use kvfleet_protocol::*;
use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;

fn decode_value<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, FrameError> {
    let mut frame = Vec::new();
    encode_frame(value, &mut frame).unwrap();
    decode_frame(&frame, MAX_FRAME_BYTES).map(|frame| frame.unwrap().0)
}

fn create_variant(name: &str) -> Value {
    let fields = vec![("list".into(), Value::Array(vec![1.into(), "x".into()]))];
    Value::Map(vec![(name.into(), Value::Map(fields))])
}

/// Adds a field to every struct in `value`. `Duration` and `Range` are not this crate's.
fn add_fields(value: &mut Value) {
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(add_fields),
        Value::Map(entries) => {
            entries
                .iter_mut()
                .for_each(|entry| add_fields(&mut entry.1));
            let key = (entries.first().and_then(|entry| entry.0.as_str())).unwrap_or_default();
            if key.starts_with(char::is_lowercase) && !["secs", "start"].contains(&key) {
                entries.insert(0, ("later_field".into(), create_variant("Later")));
            }
        }
        _ => {}
    }
}

fn check_unknown_fields<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(name: &str) {
    let mut changed_count = 0;
    for value in samples::generate_values::<T>(2000) {
        let original: Value = decode_value(&value).unwrap();
        let mut changed = original.clone();
        add_fields(&mut changed);
        changed_count += usize::from(changed != original);
        let expected = decode_value::<T>(&original).unwrap();
        assert_eq!(decode_value(&changed), Ok(expected));
    }
    assert!(changed_count > 0, "{name}");
}

#[test]
fn unknown_fields_are_skipped_at_every_depth() {
    check_unknown_fields::<Message>("control");
    check_unknown_fields::<SharedFetchFrame>("shared_fetch");
    check_unknown_fields::<ReplyFrame>("fetch_reply");
    check_unknown_fields::<PoolRequest>("pool_request");
    check_unknown_fields::<PoolQuery<Vec<PoolKey>>>("pool_query");
    check_unknown_fields::<PoolAnswer>("pool_answer");
}

/// Decodes the file `name`, which `UPDATE_SAMPLES=1` first fills with `frame_count` frames.
fn check_recorded_frames<T: Serialize + DeserializeOwned>(name: &str, frame_count: usize) {
    let directory = env!("CARGO_MANIFEST_DIR");
    let path = format!("{directory}/tests/samples/{name}-v{PROTOCOL_VERSION}.frames");
    if std::env::var_os("UPDATE_SAMPLES").is_some() {
        let mut bytes = Vec::new();
        for value in samples::generate_values::<T>(frame_count) {
            encode_frame(&value, &mut bytes).unwrap();
        }
        std::fs::write(&path, bytes).unwrap();
    }
    let bytes = std::fs::read(&path).unwrap();
    let mut input = &bytes[..];
    for index in 0..frame_count {
        let frame = decode_frame::<T>(input, MAX_FRAME_BYTES).unwrap_or_else(|error| {
            panic!("frame {index} of {path}: {error}; see CONTRIBUTING.md, Changing a message")
        });
        input = &input[frame.expect("the file holds whole frames").1..];
    }
}

#[test]
fn the_recorded_frames_of_this_protocol_version_decode() {
    check_recorded_frames::<Message>("control", 400);
    check_recorded_frames::<SharedFetchFrame>("shared_fetch", 20);
    check_recorded_frames::<ReplyFrame>("fetch_reply", 20);
    check_recorded_frames::<PoolRequest>("pool_request", 20);
    check_recorded_frames::<PoolQuery<Vec<PoolKey>>>("pool_query", 20);
    check_recorded_frames::<PoolAnswer>("pool_answer", 20);
}

#[test]
fn an_unknown_message_is_distinct_from_a_malformed_one() {
    let order = Value::Map(vec![("PoolOrder".into(), create_variant("Later"))]);
    for value in ["Later".into(), create_variant("Later"), order] {
        let error = decode_value::<Message>(&value).unwrap_err();
        assert!(
            matches!(error, FrameError::UnknownVariant { .. }),
            "{error}"
        );
    }
    let error = decode_value::<Message>(&create_variant("Ping")).unwrap_err();
    assert!(matches!(error, FrameError::Malformed(_)), "{error}");
}

#[test]
fn a_report_loses_only_its_unknown_elements_and_missing_fields_default() {
    let event = ExtentEvent::Truncated {
        tier: Tier::Dram,
        head: 7,
        block_count: 1,
    };
    let mut frame = Vec::new();
    encode_frame(&event, &mut frame).unwrap();
    let known = decode_frame(&frame, MAX_FRAME_BYTES).unwrap().unwrap().0;
    let report = Value::Map(vec![
        ("events".into(), vec![create_variant("Later"), known].into()),
        ("updates".into(), vec![create_variant("Later")].into()),
    ]);
    let expected = WorkerReport {
        events: vec![event],
        ..WorkerReport::default()
    };
    assert_eq!(decode_value(&report), Ok(expected));
}

#[test]
fn unknown_enum_values_have_fallbacks() {
    let value = "Later";
    assert_eq!(decode_value(&value), Ok(RefusalReason::PrefillOverload));
    assert_eq!(decode_value(&value), Ok(RejectionReason::WouldBeLate));
    assert_eq!(decode_value(&value), Ok(AbortReason::Expired));
    assert_eq!(decode_value(&value), Ok(FinishReason::Stop));
    assert_eq!(decode_value(&value), Ok(Retention::Home));
    assert_eq!(decode_value(&value), Ok(Tier::Ssd));
}
