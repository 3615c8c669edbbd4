//! Open-loop load over HTTP.
//!
//! [`run_load`] spreads a job over child processes, because one process cannot hold a large
//! fleet's open streams, and so that the caller's own work never delays the schedule. A child
//! reads its job from standard input and writes one JSON record for each request.

mod corpus;
mod generator;
mod job;
mod verifier;

use std::io::{BufRead, Write};
use std::process::Stdio;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio_util::codec::{FramedRead, LinesCodec};
use tokio_util::sync::CancellationToken;

use crate::{FleetMonitor, FleetObservations, RequestRecord};
pub use corpus::Corpus;
pub use generator::generate_load;
pub use job::{LoadJob, Shard};

/// The arguments with which the current executable must call [`run_generator_process`].
const GENERATOR_ARGUMENTS: [&str; 2] = ["bench", "--generator-process"];
const VERIFIER_THREAD_COUNT: usize = 4;
const VERIFIER_NICENESS: i32 = 10;

/// The main function of a child process. It exits when its parent closes standard input.
pub fn run_generator_process() -> anyhow::Result<()> {
    let mut line = String::new();
    std::io::stdin().lock().read_line(&mut line)?;
    let job: LoadJob = serde_json::from_str(&line).context("invalid load job")?;
    std::thread::spawn(|| {
        let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        std::process::exit(1);
    });
    let write_record = |record: RequestRecord| {
        let mut line = serde_json::to_vec(&record).expect("a record is plain data");
        line.push(b'\n');
        // A failure means that the parent has exited, which the thread above handles.
        let _ = std::io::stdout().write_all(&line);
    };
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(VERIFIER_THREAD_COUNT)
        // Verification is not timed, so it yields to whatever is. Linux applies this to one thread.
        .on_thread_start(|| _ = rustix::process::nice(VERIFIER_NICENESS))
        .build()?
        .block_on(generate_load(&job, write_record))
}

async fn spawn_generator(job: &LoadJob) -> anyhow::Result<Child> {
    let mut child = Command::new(std::env::current_exe()?)
        .args(GENERATOR_ARGUMENTS)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("cannot start a load generator process")?;
    let line = serde_json::to_string(job)? + "\n";
    child
        .stdin
        .as_mut()
        .context("no standard input")?
        .write_all(line.as_bytes())
        .await?;
    Ok(child)
}

/// Runs `job` to its end with a progress bar, and passes each request's record to
/// `handle_record`. Dropping the future stops the load.
pub async fn run_load(
    job: &LoadJob,
    monitor: Option<&FleetMonitor>,
    handle_record: impl FnMut(RequestRecord),
) -> anyhow::Result<FleetObservations> {
    let mut children = Vec::new();
    for shard in job.shard.split_shard(job.process_count) {
        children.push(
            spawn_generator(&LoadJob {
                shard,
                ..job.clone()
            })
            .await?,
        );
    }
    let generator_pids: Vec<u32> = children.iter().filter_map(Child::id).collect();
    let finished = CancellationToken::new();
    let collect = async {
        let _guard = finished.drop_guard_ref();
        collect_records(children, job, handle_record).await
    };
    let observe = async {
        match monitor {
            Some(monitor) => monitor.observe_run(job, &generator_pids, &finished).await,
            None => Ok(FleetObservations::default()),
        }
    };
    Ok(tokio::try_join!(collect, observe)?.1)
}

async fn collect_records(
    children: Vec<Child>,
    job: &LoadJob,
    mut handle_record: impl FnMut(RequestRecord),
) -> anyhow::Result<()> {
    let style =
        ProgressStyle::with_template("{elapsed:>4} [{bar:30}] {pos}/{len} requests ended, {msg}")?;
    let expected_count = job.request_count;
    let progress = ProgressBar::new(expected_count)
        .with_style(style.progress_chars("=> "))
        .with_finish(ProgressFinish::AndClear);
    let streams = children.into_iter().filter_map(|mut child| {
        let lines = FramedRead::new(child.stdout.take()?, LinesCodec::new())
            .map_ok(Some)
            .map_err(anyhow::Error::from);
        let exit = async move {
            // `wait` would close standard input, which tells the child to abort.
            let _input = child.stdin.take();
            let status = child.wait().await?;
            ensure!(
                status.success(),
                "a load generator process failed ({status})"
            );
            Ok(None)
        };
        Some(lines.chain(futures::stream::once(exit)).boxed())
    });
    let mut lines = futures::stream::select_all(streams);
    let (mut record_count, mut good_count) = (0, 0u64);
    while let Some(line) = lines.try_next().await? {
        let Some(line) = line else { continue };
        let record: RequestRecord = serde_json::from_str(&line)?;
        record_count += 1;
        good_count += u64::from(record.find_missed_target(&job.plan).is_none());
        progress.set_position(record_count);
        if !progress.is_hidden() {
            progress.set_message(format!("{good_count} good"));
        }
        handle_record(record);
    }
    ensure!(
        record_count == expected_count,
        "the load generators recorded {record_count} of {expected_count} requests"
    );
    Ok(())
}
