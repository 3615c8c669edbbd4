//! A client process reads one phase from each line of its input, and answers with a value count.

use std::process::Stdio;

use anyhow::{Context, Result};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use super::workload::{Phase, Workload, WorkloadClient};

pub struct ClientProcess {
    pub process_id: u32,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
    _child: Child,
}

impl ClientProcess {
    pub fn spawn(workload: &Workload) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .args([
                "bench-pool",
                "--client-process",
                &serde_json::to_string(workload)?,
            ])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .context("cannot start a client process")?;
        Ok(Self {
            process_id: child.id().expect("the child has not been awaited"),
            input: child.stdin.take().expect("stdin is piped"),
            output: BufReader::new(child.stdout.take().expect("stdout is piped")).lines(),
            _child: child,
        })
    }

    /// Returns the number of values that the phase transferred.
    pub async fn run_phase(&mut self, phase: Phase) -> Result<u64> {
        self.input
            .write_all(format!("{}\n", serde_json::to_string(&phase)?).as_bytes())
            .await?;
        let line = self.output.next_line().await?;
        Ok(line
            .with_context(|| format!("a client process failed in the phase {phase:?}"))?
            .parse()?)
    }
}

/// The client process's side. It ends when its input does.
pub fn serve_phases(workload: &Workload) -> Result<()> {
    let mut client = WorkloadClient::connect(workload)?;
    for line in std::io::stdin().lines() {
        let batch_count = client.run_phase(serde_json::from_str(&line?)?)?;
        println!("{}", batch_count * workload.batch_size);
    }
    Ok(())
}
