//! Divides this machine's GPUs and cores among the ranks of a local cluster's vLLM servers.

use std::num::NonZeroU16;
use std::ops::Range;

use anyhow::Context;

/// In GiB. Without it, each of vLLM's CPU engines takes most of the machine's memory.
const DEFAULT_CPU_CACHE_SPACE: &str = "2";
/// One core in this many is left to the nodes and to vLLM's API and scheduler processes.
const RESERVED_CORE_DIVISOR: usize = 8;

/// Returns the `NAME=VALUE` settings that give each rank of the engine `index` its own GPU, or its
/// own cores. `flags` are those of `vllm serve`.
pub(super) fn assign_devices(
    index: usize,
    engine_count: usize,
    flags: &[String],
) -> anyhow::Result<Vec<String>> {
    let rank_count = usize::from(parse_tensor_parallel_size(flags)?.get());
    let ranks = index * rank_count..(index + 1) * rank_count;
    let visible_gpus = std::env::var("CUDA_VISIBLE_DEVICES").ok();
    let gpus = select_gpus(visible_gpus.as_deref(), ranks.clone())?;
    let affinity = rustix::thread::sched_getaffinity(None)?;
    let cores = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core));
    let cores = select_cores(&cores.collect::<Vec<_>>(), ranks, engine_count * rank_count);
    let mut settings = vec![
        format!("CUDA_VISIBLE_DEVICES={gpus}"),
        format!("VLLM_CPU_OMP_THREADS_BIND={cores}"),
    ];
    let has_cache_size = std::env::var_os("VLLM_CPU_KVCACHE_SPACE").is_some()
        || flags
            .iter()
            .any(|flag| flag.starts_with("--kv-cache-memory"));
    if !has_cache_size {
        settings.push(format!("VLLM_CPU_KVCACHE_SPACE={DEFAULT_CPU_CACHE_SPACE}"));
    }
    Ok(settings)
}

/// As in vLLM, a value follows a space or `=`, `_` may replace `-`, and the last flag counts.
fn parse_tensor_parallel_size(flags: &[String]) -> anyhow::Result<NonZeroU16> {
    let words: Vec<_> = flags.iter().flat_map(|flag| flag.splitn(2, '=')).collect();
    let is_size_flag =
        |name: &str| name == "-tp" || name.replace('_', "-") == "--tensor-parallel-size";
    match words.array_windows().rfind(|[name, _]| is_size_flag(name)) {
        Some([name, value]) => value
            .parse()
            .with_context(|| format!("{name} is {value:?}, but must be a number of ranks")),
        None => Ok(NonZeroU16::MIN),
    }
}

/// Engines share a GPU only if `visible_gpus` has too few. The ranks of one engine cannot.
fn select_gpus(visible_gpus: Option<&str>, ranks: Range<usize>) -> anyhow::Result<String> {
    let Some(list) = visible_gpus else {
        return Ok(join_items(ranks, ","));
    };
    let gpus = list.split_terminator(',');
    anyhow::ensure!(
        list.is_empty() || gpus.clone().count() >= ranks.len(),
        "an engine has {} ranks, but CUDA_VISIBLE_DEVICES names only {list}",
        ranks.len()
    );
    Ok(join_items(
        gpus.cycle().take(ranks.end).skip(ranks.start),
        ",",
    ))
}

/// Ranks share a core only if there are fewer cores than ranks.
fn select_cores(cores: &[usize], ranks: Range<usize>, total_rank_count: usize) -> String {
    let cores = &cores[cores.len() / RESERVED_CORE_DIVISOR..];
    let core_count = (cores.len() / total_rank_count).max(1);
    let list_cores = |rank| {
        join_items(
            cores
                .iter()
                .cycle()
                .skip(rank * core_count)
                .take(core_count),
            ",",
        )
    };
    join_items(ranks.map(list_cores), "|")
}

fn join_items(items: impl Iterator<Item = impl ToString>, separator: &str) -> String {
    let texts: Vec<_> = items.map(|item| item.to_string()).collect();
    texts.join(separator)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tensor_parallel_size_is_read_as_vllm_reads_it() {
        let parse_flags = |text: &str| {
            let flags: Vec<_> = text.split(' ').map(String::from).collect();
            parse_tensor_parallel_size(&flags).map(NonZeroU16::get)
        };
        assert_eq!(parse_flags("--dtype float32").unwrap(), 1);
        for text in [
            "--tensor-parallel-size 2",
            "--tensor_parallel_size=2",
            "-tp 4 -tp=2 --enforce-eager",
        ] {
            assert_eq!(parse_flags(text).unwrap(), 2, "{text}");
        }
        assert!(
            parse_flags("-tp 0")
                .unwrap_err()
                .to_string()
                .starts_with("-tp is \"0\"")
        );
    }

    #[test]
    fn each_rank_gets_its_own_devices() {
        assert_eq!(select_gpus(None, 2..4).unwrap(), "2,3");
        assert_eq!(select_gpus(Some("4,5,7"), 2..4).unwrap(), "7,4");
        assert_eq!(select_gpus(Some(""), 2..4).unwrap(), "");
        select_gpus(Some("4"), 0..2).unwrap_err();
        assert_eq!(select_cores(&Vec::from_iter(0..9), 2..4, 4), "5,6|7,8");
        assert_eq!(select_cores(&[3, 5], 2..4, 4), "3|5");
    }
}
