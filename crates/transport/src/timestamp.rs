//! Reads that report how long their bytes waited in the socket.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::task::{Context, Poll, ready};
use std::time::{Duration, UNIX_EPOCH};

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{MaybeUninitSlice, MsgHdrMut, SockRef};
use tokio::io::{Interest, ReadBuf};
use tokio::net::TcpStream;

/// The control data of a socket whose only such option is `SO_TIMESTAMP`.
#[repr(C)]
struct TimestampMessage {
    header: libc::cmsghdr,
    time: libc::timeval,
}

/// Makes the kernel record when each segment arrives. Connections inherit this from a listener.
pub fn enable_receive_timestamps(socket: &impl AsFd) -> io::Result<()> {
    Ok(setsockopt(socket, sockopt::ReceiveTimestamp, &true)?)
}

/// Reads into `buffer`, and returns the time since the last of those bytes reached this machine.
/// It is zero if the kernel has no timestamp for them.
pub fn poll_read_with_age(
    stream: &TcpStream,
    context: &mut Context<'_>,
    buffer: &mut ReadBuf<'_>,
) -> Poll<io::Result<Duration>> {
    loop {
        ready!(stream.poll_read_ready(context))?;
        match stream.try_io(Interest::READABLE, || read_with_age(stream, buffer)) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

/// `nix` parses control messages, but needs an initialized buffer, which costs a pass over it.
fn read_with_age(stream: &TcpStream, buffer: &mut ReadBuf<'_>) -> io::Result<Duration> {
    let mut control = MaybeUninit::<TimestampMessage>::zeroed();
    // SAFETY: the slice covers `control`, and the kernel writes only initialized bytes to it and
    // to `buffer`, of which it fills `byte_count`. `control` consists of integers.
    let TimestampMessage { header, time } = unsafe {
        let control_bytes =
            std::slice::from_raw_parts_mut(control.as_mut_ptr().cast(), size_of_val(&control));
        let mut slices = [MaybeUninitSlice::new(buffer.unfilled_mut())];
        let mut message = MsgHdrMut::new()
            .with_buffers(&mut slices)
            .with_control(control_bytes);
        let byte_count = SockRef::from(stream).recvmsg(&mut message, 0)?;
        buffer.assume_init(byte_count);
        buffer.advance(byte_count);
        control.assume_init()
    };
    if (header.cmsg_level, header.cmsg_type) != (libc::SOL_SOCKET, libc::SCM_TIMESTAMP) {
        return Ok(Duration::ZERO);
    }
    let received_at = UNIX_EPOCH + Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    Ok(received_at.elapsed().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Instant;

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn the_age_is_the_time_that_bytes_waited_in_an_accepted_socket() {
        const WAIT: Duration = Duration::from_millis(20);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        enable_receive_timestamps(&listener).unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let (server, _) = listener.accept().await.unwrap();
        // The kernel starts to record timestamps some time after the first socket asks for them.
        for _ in 0..500 {
            let sent_at = Instant::now();
            client.write_all(b"abc").await.unwrap();
            server.peek(&mut [0]).await.unwrap();
            tokio::time::sleep(WAIT).await;
            let mut bytes = [MaybeUninit::uninit(); 8];
            let mut buffer = ReadBuf::uninit(&mut bytes);
            let read = poll_fn(|context| poll_read_with_age(&server, context, &mut buffer));
            let age = read.await.unwrap();
            assert_eq!(buffer.filled(), b"abc");
            if !age.is_zero() {
                let max_age = sent_at.elapsed() + Duration::from_micros(1);
                return assert!((WAIT..=max_age).contains(&age), "{age:?}");
            }
        }
        panic!("no read had a timestamp");
    }
}
