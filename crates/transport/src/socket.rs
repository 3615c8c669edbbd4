//! TCP sockets and their options.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpListener, TcpStream};

/// The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// The kernel drops a connection that stays unacknowledged for this long. Retransmissions
/// back off to 0.2, 0.6, 1.4 and 3.0 s, so this bounds the wait after a partition heals to 1.1 s.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_millis(2500);
/// A lost packet that no other follows is sent again after this time, instead of Linux's 200 ms. It
/// exceeds the 40 ms by which a peer may delay its acknowledgement.
const MIN_RETRANSMISSION_MICROSECONDS: i32 = 45_000;
/// The socket option for that time, from Linux 6.15.
const TCP_RTO_MIN_US: i32 = 45;

fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    socket.set_tcp_nodelay(true)?;
    // On a network, congestion control is the operator's choice. Loopback has no congestion, and
    // BBR's pacing there costs a third of the throughput. Every user may select Reno.
    if address.ip().to_canonical().is_loopback() {
        let _ = socket.set_tcp_congestion(b"reno");
    }
    Ok(socket)
}

/// Listens with `SO_REUSEADDR`, so that a restarted node gets its address back. Accepted sockets
/// inherit `TCP_NODELAY`.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    TcpListener::from_std(socket.into())
}

/// Makes `accept` wait for a connection's first bytes, which saves a wake-up for each.
pub(crate) fn defer_accept(listener: &TcpListener) -> io::Result<()> {
    const TIMEOUT_SECONDS: i32 = 5;
    set_option(
        listener,
        libc::IPPROTO_TCP,
        libc::TCP_DEFER_ACCEPT,
        TIMEOUT_SECONDS,
    )
}

/// Starts to connect, from `source_ip` if it has the family of `address`. The first write waits
/// for the connection and reports its failure.
pub(crate) fn connect_socket(
    source_ip: Option<IpAddr>,
    address: SocketAddr,
) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    if let Some(ip) = source_ip.filter(|ip| ip.is_ipv4() == address.is_ipv4()) {
        // Without it, bind would reserve a port for all destinations, and ports would run out.
        set_option(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
        socket.bind(&SocketAddr::new(ip, 0).into())?;
    }
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => TcpStream::from_std(socket.into()),
    }
}

/// Makes the kernel repair a loss soon, and end the connection when the peer's machine is
/// unreachable or has rebooted.
pub(crate) fn enable_failure_detection(
    stream: &TcpStream,
    keepalive_interval: Duration,
) -> io::Result<()> {
    let socket = SockRef::from(stream);
    let _ = set_option(
        stream,
        libc::IPPROTO_TCP,
        TCP_RTO_MIN_US,
        MIN_RETRANSMISSION_MICROSECONDS,
    );
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    let keepalive = TcpKeepalive::new()
        .with_time(keepalive_interval)
        .with_interval(keepalive_interval);
    socket.set_tcp_keepalive(&keepalive)
}

/// Sets an integer option that `socket2` does not expose.
pub(crate) fn set_option(socket: &impl AsFd, level: i32, name: i32, value: i32) -> io::Result<()> {
    // SAFETY: the descriptor is open, and the pointer and the length describe `value`.
    let result = unsafe {
        libc::setsockopt(
            socket.as_fd().as_raw_fd(),
            level,
            name,
            (&raw const value).cast(),
            size_of_val(&value) as libc::socklen_t,
        )
    };
    match result {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
