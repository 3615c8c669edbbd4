//! A `kvfleet up` cluster for integration tests.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::libc;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_kvfleet");

pub struct TestCluster {
    pub up: Child,
    pub state_directory: TempDir,
    /// The contents of `cluster.json`.
    pub manifest: Value,
    pub reserved_sockets: Vec<Socket>,
}

pub fn spawn_up(state_directory: &TempDir, flags: &[&str]) -> Child {
    let mut command = Command::new(BINARY);
    command
        .args(["up", "--port", "0", "--state-dir"])
        .arg(state_directory.path())
        .args(flags);
    command.stdout(Stdio::null()).spawn().unwrap()
}

impl TestCluster {
    pub fn start(flags: &[&str]) -> Self {
        let state_directory = TempDir::new().unwrap();
        Self::from_process(spawn_up(&state_directory, flags), state_directory)
    }

    /// Waits until the cluster of the process `up` can serve.
    pub fn from_process(up: Child, state_directory: TempDir) -> Self {
        let mut cluster = Self {
            up,
            state_directory,
            manifest: Value::Null,
            reserved_sockets: Vec::new(),
        };
        cluster.wait_for_manifest();
        cluster
    }

    /// Stops the cluster, and runs `up` again in its state directory.
    pub fn restart(&mut self, flags: &[&str]) {
        self.stop();
        self.up = spawn_up(&self.state_directory, flags);
        self.wait_for_manifest();
    }

    fn wait_for_manifest(&mut self) {
        self.manifest = wait_until("cluster.json exists", || {
            assert_eq!(self.up.try_wait().unwrap(), None, "`up` exited");
            self.read_manifest()
        });
    }

    pub fn read_manifest(&self) -> Option<Value> {
        let text = std::fs::read(self.state_directory.path().join("cluster.json")).ok()?;
        Some(serde_json::from_slice(&text).unwrap())
    }

    pub fn get_gateway_url(&self, index: usize) -> &str {
        self.manifest["gateway_urls"][index].as_str().unwrap()
    }

    pub fn get_process(&self, name: &str) -> &Value {
        let processes = self.manifest["processes"].as_array().unwrap();
        processes
            .iter()
            .find(|process| process["name"] == name)
            .unwrap()
    }

    pub fn send_signal(&self, name: &str, signal: Signal) {
        let pid = self.get_process(name)["pid"].as_i64().unwrap();
        signal_process(pid as u32, signal);
    }

    pub fn stop(&mut self) -> std::process::ExitStatus {
        self.copy_reservations();
        let status = self.terminate_up();
        self.reserve_addresses();
        status
    }

    fn terminate_up(&mut self) -> std::process::ExitStatus {
        if self.up.try_wait().unwrap().is_none() {
            kill(Pid::from_raw(self.up.id() as i32), Signal::SIGTERM).unwrap();
        }
        self.up.wait().unwrap()
    }

    fn list_addresses(&self) -> Vec<SocketAddr> {
        let list_entries = |key| self.manifest[key].as_array().into_iter().flatten();
        let urls = list_entries("processes")
            .flat_map(|process| [&process["address"], &process["admin_url"]])
            .chain(list_entries("gateway_urls"));
        urls.map(|url| url.as_str().unwrap().rsplit('/').next().unwrap())
            .map(|text| text.parse().unwrap())
            .collect()
    }

    /// The reservations of `up` end with it. A parallel test could then get a node's port as an
    /// ephemeral one, and the node could not restart. A copy of each socket leaves no such interval.
    fn copy_reservations(&mut self) {
        if self.up.try_wait().unwrap().is_some() {
            return;
        }
        let addresses = self.list_addresses();
        let sockets = copy_sockets(self.up.id()).into_iter().map(Socket::from);
        self.reserved_sockets.extend(sockets.filter(|socket| {
            let address = socket.local_addr().ok().and_then(|any| any.as_socket());
            address.is_some_and(|address| addresses.contains(&address))
        }));
    }

    /// Reserves the addresses whose sockets could not be copied, as after the exit of `up`.
    fn reserve_addresses(&mut self) {
        let reserved_addresses = Vec::from_iter(
            (self.reserved_sockets.iter())
                .filter_map(|socket| socket.local_addr().ok()?.as_socket()),
        );
        for address in self.list_addresses() {
            let socket = Socket::new(Domain::for_address(address), Type::STREAM, None).unwrap();
            socket.set_reuse_address(true).unwrap();
            // This fails for a node that the test has restarted, which holds its address itself.
            if !reserved_addresses.contains(&address) && socket.bind(&address.into()).is_ok() {
                self.reserved_sockets.push(socket);
            }
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.terminate_up();
    }
}

/// Returns a copy of each socket of the process `pid`, or none if the kernel does not permit that.
fn copy_sockets(pid: u32) -> Vec<OwnedFd> {
    // SAFETY: a result that is not negative is a new descriptor, which nothing else owns.
    let take_result =
        |result| (result >= 0).then(|| unsafe { OwnedFd::from_raw_fd(result as i32) });
    // SAFETY: the call takes only integers.
    let Some(process) = take_result(unsafe { libc::syscall(libc::SYS_pidfd_open, pid, 0) }) else {
        return Vec::new();
    };
    let entries = std::fs::read_dir(format!("/proc/{pid}/fd"))
        .into_iter()
        .flatten();
    let copy_entry = |entry: std::fs::DirEntry| {
        entry
            .path()
            .read_link()
            .ok()?
            .to_str()?
            .strip_prefix("socket:")?;
        let number: i32 = entry.file_name().to_str()?.parse().ok()?;
        // SAFETY: the call takes only integers.
        take_result(unsafe { libc::syscall(libc::SYS_pidfd_getfd, process.as_raw_fd(), number, 0) })
    };
    entries.flatten().filter_map(copy_entry).collect()
}

/// After SIGSTOP, a process runs until one of its threads handles the signal, so this waits for all of them.
pub fn signal_process(pid: u32, signal: Signal) {
    kill(Pid::from_raw(pid as i32), signal).unwrap();
    if signal == Signal::SIGSTOP {
        wait_until("every thread has stopped", || {
            let mut tasks = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap();
            tasks.try_for_each(|task| {
                let status = std::fs::read_to_string(task.ok()?.path().join("status")).ok()?;
                status.contains("State:\tT").then_some(())
            })
        });
    }
}

/// Polls `get_value` until it returns a value, for at most a minute.
pub fn wait_until<T>(condition: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timeout while waiting until {condition}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub struct KillOnDrop(pub Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}
