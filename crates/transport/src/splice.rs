//! Zero-copy sends: `vmsplice` references the caller's pages from a pipe, and `splice` moves the
//! references to the socket. It saves the sender's copy and the allocation of socket buffers
//! (journal/bulk-transfer.md).
//!
//! The kernel reads the pages after the call has returned, so they must stay unchanged until the
//! peer confirms that it has read them.

use std::io::{self, IoSlice, PipeReader, PipeWriter};

use nix::fcntl::{FcntlArg, SpliceFFlags, fcntl, splice, vmsplice};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::io::Interest;
use tokio::net::TcpStream;

use crate::priority::yield_cpu_if_due;

const PIPE_BYTES: i32 = 1 << 20;
const MAX_IDLE_PIPES: usize = 32;

type Pipes = Vec<(PipeReader, PipeWriter)>;

/// A process id, and that process's empty pipes. One that a failed or cancelled send leaves filled is
/// closed instead.
static IDLE_PIPES: Mutex<(u32, Pipes)> = Mutex::new((0, Vec::new()));

/// A forked child shares the inherited pipes with its parent, and may inherit a held lock.
fn try_lock_idle_pipes() -> Option<MappedMutexGuard<'static, Pipes>> {
    let process_id = std::process::id();
    let mut guard = IDLE_PIPES.try_lock()?;
    if guard.0 != process_id {
        // The child may have closed the descriptors and reused their numbers.
        std::mem::forget(std::mem::replace(&mut *guard, (process_id, Vec::new())));
    }
    Some(MutexGuard::map(guard, |(_, pipes)| pipes))
}

fn take_pipe() -> io::Result<(PipeReader, PipeWriter)> {
    if let Some(pipe) = try_lock_idle_pipes().and_then(|mut pipes| pipes.pop()) {
        return Ok(pipe);
    }
    let pipe = io::pipe()?;
    fcntl(&pipe.1, FcntlArg::F_SETPIPE_SZ(PIPE_BYTES))?;
    Ok(pipe)
}

/// Sends `slices` and advances them. If `is_corked`, the last packet waits for more bytes. What the
/// kernel refuses to splice, for lack of pipes or permission, stays in `slices`.
pub(crate) async fn splice_slices(
    socket: &TcpStream,
    slices: &mut &mut [IoSlice<'_>],
    is_corked: bool,
) -> io::Result<()> {
    let Ok((reader, writer)) = take_pipe() else {
        return Ok(());
    };
    while !slices.is_empty()
        && let Ok(mut piped_bytes @ 1..) =
            vmsplice(&writer, slices, SpliceFFlags::SPLICE_F_NONBLOCK)
    {
        IoSlice::advance_slices(slices, piped_bytes);
        let mut flags = SpliceFFlags::SPLICE_F_NONBLOCK;
        flags.set(SpliceFFlags::SPLICE_F_MORE, is_corked || !slices.is_empty());
        while piped_bytes > 0 {
            yield_cpu_if_due();
            let send = || Ok(splice(&reader, None, socket, None, piped_bytes, flags)?);
            piped_bytes -= socket.async_io(Interest::WRITABLE, send).await?;
        }
    }
    if let Some(mut idle_pipes) = try_lock_idle_pipes()
        && idle_pipes.len() < MAX_IDLE_PIPES
    {
        idle_pipes.push((reader, writer));
    }
    Ok(())
}
