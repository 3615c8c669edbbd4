use kvfleet_model::*;
use kvfleet_protocol::{
    BlockClass, BlockOwner, CachePolicy, FinishReason, Namespace, OutputLimits,
};
use serde::Deserialize;

#[derive(Deserialize)]
struct Vector {
    block_tokens: u32,
    bytes_per_token: u32,
    vocab_size: u32,
    mean_output_tokens: u32,
    prompt_length: u32,
    max_tokens: u32,
    ignore_eos: bool,
    output: Vec<u32>,
    finish_reason: FinishReason,
}

fn build_tokens(token_count: u32, vocab_size: u32) -> Vec<u32> {
    (0..token_count)
        .map(|index| (index * 7919 + 13) % vocab_size)
        .collect()
}

#[test]
fn generation_matches_the_vectors() {
    let vectors: Vec<Vector> = serde_json::from_str(include_str!("vectors.json")).unwrap();
    assert_eq!(vectors.len(), 8);
    for vector in vectors {
        let model = ModelConfig {
            block_tokens: vector.block_tokens,
            bytes_per_token: vector.bytes_per_token,
            vocab_size: vector.vocab_size,
            mean_output_tokens: vector.mean_output_tokens,
            ..ModelConfig::default()
        };
        let limits = OutputLimits {
            max_tokens: vector.max_tokens,
            min_tokens: 0,
            ignore_eos: vector.ignore_eos,
        };
        let tokens = build_tokens(vector.prompt_length, vector.vocab_size);
        let answer = generate_reference(&tokens, limits, &model);
        assert_eq!(answer, (vector.output, vector.finish_reason));
    }
}

#[test]
fn an_answer_continues_from_every_output_index() {
    let model = ModelConfig {
        block_tokens: 16,
        mean_output_tokens: 10,
        ..ModelConfig::default()
    };
    let limits = OutputLimits {
        max_tokens: 200,
        min_tokens: 50,
        ignore_eos: false,
    };
    let tokens = build_tokens(40, model.vocab_size);
    let (expected, finish_reason) = generate_reference(&tokens, limits, &model);
    assert!(expected.len() >= 50);
    let prompt = build_prompt(Namespace::default(), &tokens, 16);
    for index in 0..expected.len() {
        let resumed = extend_prompt(&prompt, &expected[..index], 16);
        let limits = limits.subtract_tokens(index as u32);
        let answer = generate_answer(&resumed, limits, &model, |seed| derive_digest(seed, 64));
        assert_eq!(answer, (expected[index..].to_vec(), finish_reason));
    }
}

fn create_version(version: &str) -> ModelConfig {
    ModelConfig {
        version: Some(version.to_owned()),
        ..ModelConfig::default()
    }
}

#[test]
fn any_mix_of_two_versions_gives_another_answer() {
    let models = [ModelConfig::default(), create_version("v2")];
    let limits = OutputLimits {
        max_tokens: 4,
        min_tokens: 0,
        ignore_eos: true,
    };
    // Without a full block, only the decode worker's version counts.
    for (token_count, expected_count) in [(10, 2), (1000, 4)] {
        let prompt = build_prompt(Default::default(), &build_tokens(token_count, 50_000), 512);
        let mut answers = std::collections::BTreeSet::new();
        for prefill in &models {
            for decode in &models {
                answers.insert(
                    generate_answer(&prompt, limits, decode, |seed| {
                        prefill.derive_block_digest(seed)
                    })
                    .0,
                );
            }
        }
        assert_eq!(answers.len(), expected_count);
    }
}

#[test]
fn keys_differ_by_model_geometry_tenant_and_salt() {
    let model = ModelConfig::default();
    let renamed = ModelConfig {
        name: "other".to_owned(),
        ..model.clone()
    };
    let resized = ModelConfig {
        bytes_per_token: 8,
        ..model.clone()
    };
    let retrained = ModelConfig {
        fingerprint: "0123".to_owned(),
        ..model.clone()
    };
    // Release 0.3.0 gave it the namespace of `retrained`.
    let served_by_vllm = ModelConfig {
        engine: kvfleet_model::EngineKind::Vllm,
        ..retrained.clone()
    };
    let replaced_at_start = ModelConfig {
        weights_digest: Some("4567".to_owned()),
        ..served_by_vllm.clone()
    };
    let [first_version, second_version] = ["0123", "4567"].map(create_version);
    let namespaces = [
        derive_namespace(&first_version, "ab", None),
        derive_namespace(&second_version, "ab", None),
        derive_namespace(&replaced_at_start, "ab", None),
        derive_namespace(&served_by_vllm, "ab", None),
        derive_namespace(&retrained, "ab", None),
        derive_namespace(&model, "ab", None),
        derive_namespace(&model, "ab", Some("")),
        derive_namespace(&model, "a", Some("b")),
        derive_namespace(&model, "", Some("ab")),
        derive_namespace(&renamed, "ab", None),
        derive_namespace(&resized, "ab", None),
    ];
    let tokens = build_tokens(512, model.vocab_size);
    let keys: std::collections::BTreeSet<_> = namespaces
        .iter()
        .map(|&namespace| build_prompt(namespace, &tokens, 512).chain[0])
        .collect();
    assert_eq!(keys.len(), namespaces.len());
}

#[test]
fn block_classes_outlast_an_epoch_and_an_extension() {
    use BlockClass::*;
    let create_prompt = |token_count, is_memory_only, request_nonce| {
        let mut prompt = build_prompt(Namespace::default(), &vec![1; token_count], 16);
        prompt.cache_policy = CachePolicy {
            is_memory_only,
            max_cached_tokens: Some(47),
        };
        prompt.bind_cache_policy(request_nonce, 16);
        prompt.set_owner(BlockOwner {
            epoch: u64::MAX,
            ..BlockOwner::default()
        });
        prompt
    };
    for (is_memory_only, class) in [(false, Persistent), (true, MemoryOnly)] {
        let prompt = create_prompt(70, is_memory_only, 1);
        let classes = Vec::from_iter(prompt.chain.iter().map(|key| key.get_class()));
        assert_eq!(classes, [class, class, Transient, Transient]);
        assert_eq!(
            extend_prompt(&create_prompt(47, is_memory_only, 1), &[1; 23], 16),
            prompt
        );
        let other = create_prompt(70, is_memory_only, 2);
        assert_eq!(other.chain[1], prompt.chain[1]);
        assert_ne!(other.chain[2], prompt.chain[2]);
    }
}
