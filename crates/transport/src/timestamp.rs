//! Reads that report how long their bytes waited in the socket.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{MaybeUninitSlice, MsgHdrMut, SockRef};
use tokio::io::{Interest, ReadBuf};
use tokio::net::TcpStream;

/// A lower age is not worth the system call that checks it for reordering.
const MIN_CHECKED_AGE: Duration = Duration::from_millis(2);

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

/// Measures how long the bytes of one socket were readable before they were read.
///
/// A segment behind a lost one keeps the timestamp of its arrival, but becomes readable only with
/// the retransmission. The age of such bytes is the time since the socket last got data in order.
#[derive(Default)]
pub struct ReceiveClock {
    out_of_order_count: u32,
    /// Bytes that arrived before this time may have been out of order.
    reordered_at: Option<Instant>,
}

impl ReceiveClock {
    /// Reads into `buffer`, and returns the time since the last of those bytes became readable.
    /// It is zero if the kernel has no timestamp for them.
    pub fn poll_read_with_age(
        &mut self,
        stream: &TcpStream,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<Duration>> {
        let age = loop {
            ready!(stream.poll_read_ready(context))?;
            match stream.try_io(Interest::READABLE, || read_with_age(stream, buffer)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => break result?,
            }
        };
        if age < MIN_CHECKED_AGE {
            return Poll::Ready(Ok(age));
        }
        let info = get_tcp_info(stream)?;
        let data_age = Duration::from_millis(info.tcpi_last_data_recv.into());
        Poll::Ready(Ok(self.correct_age(
            Instant::now(),
            age,
            info.tcpi_rcv_ooopack,
            data_age,
        )))
    }

    fn correct_age(
        &mut self,
        now: Instant,
        age: Duration,
        out_of_order_count: u32,
        data_age: Duration,
    ) -> Duration {
        if std::mem::replace(&mut self.out_of_order_count, out_of_order_count) != out_of_order_count
        {
            self.reordered_at = Some(now);
        }
        match self.reordered_at {
            Some(reordered_at) if now - reordered_at <= age => age.min(data_age),
            _ => age,
        }
    }
}

/// Returns the time since the kernel has last received data on `socket`. Fails if the peer has closed it.
pub fn measure_request_age(socket: &impl AsRawFd) -> io::Result<Duration> {
    const TCP_ESTABLISHED: u8 = 1;
    let info = get_tcp_info(socket)?;
    match info.tcpi_state {
        TCP_ESTABLISHED => Ok(Duration::from_millis(info.tcpi_last_data_recv.into())),
        _ => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}

fn get_tcp_info(stream: &impl AsRawFd) -> io::Result<libc::tcp_info> {
    let mut info = MaybeUninit::<libc::tcp_info>::zeroed();
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the pointer and `length` describe `info`, which consists of integers.
    unsafe {
        let (descriptor, pointer) = (stream.as_raw_fd(), info.as_mut_ptr().cast());
        match libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &mut length,
        ) {
            0 => Ok(info.assume_init()),
            _ => Err(io::Error::last_os_error()),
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

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn only_bytes_that_may_have_waited_for_a_retransmission_get_a_lower_age() {
        let (mut clock, start) = (ReceiveClock::default(), Instant::now());
        for (now, age, out_of_order_count, data_age, expected) in [
            (0, 30, 0, 1, 30),
            // The gap is still open, and then the bytes behind it are read.
            (100, 3, 5, 3, 3),
            (140, 43, 5, 0, 0),
            // They also wait for the reader.
            (160, 62, 5, 20, 20),
            // Later bytes were in order.
            (200, 30, 5, 1, 30),
        ] {
            let [now, age, data_age] = [now, age, data_age].map(Duration::from_millis);
            let actual = clock.correct_age(start + now, age, out_of_order_count, data_age);
            assert_eq!(actual.as_millis(), expected, "at {now:?}");
        }
    }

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
            let read = poll_fn(|context| {
                ReceiveClock::default().poll_read_with_age(&server, context, &mut buffer)
            });
            let age = read.await.unwrap();
            assert_eq!(buffer.filled(), b"abc");
            if !age.is_zero() {
                let max_age = sent_at.elapsed() + Duration::from_micros(1);
                return assert!((WAIT..=max_age).contains(&age), "{age:?}");
            }
        }
        panic!("no read had a timestamp");
    }

    #[tokio::test]
    async fn the_wait_for_a_retransmission_is_not_part_of_the_age() {
        use socket2::SockFilter;
        // The resolution of `tcpi_last_data_recv` at the lowest tick rate.
        const KERNEL_TICK: Duration = Duration::from_millis(10);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        enable_receive_timestamps(&listener).unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        client.set_nodelay(true).unwrap();
        let (server, _) = listener.accept().await.unwrap();
        // `ld len; jgt #500; ret #0; ret #-1`, which drops the first segment below.
        let filter = [
            SockFilter::new(0x80, 0, 0, 0),
            SockFilter::new(0x25, 0, 1, 500),
            SockFilter::new(0x06, 0, 0, 0),
            SockFilter::new(0x06, 0, 0, u32::MAX),
        ];
        SockRef::from(&server).attach_filter(&filter).unwrap();
        client.write_all(&[0; 1000]).await.unwrap();
        tokio::time::sleep(2 * KERNEL_TICK).await;
        client.write_all(&[1]).await.unwrap();
        tokio::time::sleep(10 * KERNEL_TICK).await;
        let healed_at = Instant::now();
        SockRef::from(&server).detach_filter().unwrap();
        let (mut clock, mut bytes) = (ReceiveClock::default(), [0; 1001]);
        let mut buffer = ReadBuf::new(&mut bytes);
        while buffer.remaining() > 0 {
            let read = poll_fn(|context| clock.poll_read_with_age(&server, context, &mut buffer));
            let age = read.await.unwrap();
            assert!(age <= healed_at.elapsed() + KERNEL_TICK, "{age:?}");
        }
    }
}
