//! Authenticates nodes on loopback without certificates: they run as the same user. Another process
//! of that user could read the config file, and with it every API key. See sock_diag(7).

use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use bytes::{Buf, BufMut};
use socket2::{Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
// Offsets in a reply, which is `nlmsghdr`, and then `nlmsgerr` or `inet_diag_msg`.
const TYPE_OFFSET: usize = 4;
const ERROR_OFFSET: usize = 16;
const REMOTE_PORT_OFFSET: usize = 22;
const USER_OFFSET: usize = 80;
const INODE_OFFSET: usize = 84;

/// Fails unless `expected_user` owns the TCP socket at `address` that is connected to
/// `remote_address`, or without one, the listener at `address`.
pub(crate) fn check_socket_owner(
    address: SocketAddr,
    remote_address: Option<SocketAddr>,
    expected_user: u32,
) -> io::Result<()> {
    let remote_address = remote_address.unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into());
    let cause = match find_socket_owner(address, remote_address) {
        Ok(Some(user)) if user == expected_user => return Ok(()),
        Ok(None) => return Err(io::ErrorKind::ConnectionRefused.into()),
        Ok(Some(user)) => format!("{address} belongs to user {user}"),
        Err(error) => format!("the owner of {address} is unknown: {error}"),
    };
    let message = format!(
        "with security.api_keys and no security.certificate_directory, every node must run as user \
         {expected_user}, but {cause}"
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

fn find_socket_owner(address: SocketAddr, remote_address: SocketAddr) -> io::Result<Option<u32>> {
    let protocol = Some(libc::NETLINK_SOCK_DIAG.into());
    let mut socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol)?;
    // The kernel queues its reply before this call returns.
    socket.send(&encode_request(address, remote_address))?;
    let mut reply = [0; 1024];
    let byte_count = socket.read(&mut reply)?;
    let read_from = |offset: usize| &reply[offset.min(byte_count)..byte_count];
    if read_from(TYPE_OFFSET).try_get_u16_ne()? != SOCK_DIAG_BY_FAMILY {
        return match -read_from(ERROR_OFFSET).try_get_i32_ne()? {
            libc::ENOENT => Ok(None),
            code => Err(io::Error::from_raw_os_error(code)),
        };
    }
    // A closed socket has inode 0 and reports user 0. For a missing one, a listener is reported.
    let is_found = read_from(INODE_OFFSET).try_get_u32_ne()? != 0
        && read_from(REMOTE_PORT_OFFSET).try_get_u16()? == remote_address.port();
    Ok(is_found.then_some(read_from(USER_OFFSET).try_get_u32_ne()?))
}

fn encode_request(address: SocketAddr, remote_address: SocketAddr) -> Vec<u8> {
    let mut request = Vec::new();
    request.put_u32_ne(REQUEST_BYTES);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(libc::NLM_F_REQUEST as u16);
    // The sequence number and the port id.
    request.put_bytes(0, 8);
    let family = match address.ip().to_canonical() {
        IpAddr::V4(_) => libc::AF_INET,
        IpAddr::V6(_) => libc::AF_INET6,
    };
    request.put_slice(&[family as u8, libc::IPPROTO_TCP as u8, 0, 0]);
    // Every TCP state.
    request.put_u32_ne(u32::MAX);
    request.put_u16(address.port());
    request.put_u16(remote_address.port());
    for ip in [address.ip(), remote_address.ip()] {
        request.put_u128(match ip.to_canonical() {
            IpAddr::V4(ip) => u128::from(ip.to_bits()) << 96,
            IpAddr::V6(ip) => ip.to_bits(),
        });
    }
    // Any interface, and `INET_DIAG_NOCOOKIE`.
    request.put_u32_ne(0);
    request.put_u64_ne(u64::MAX);
    request
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_an_open_socket_of_the_expected_user_passes() {
        let user = rustix::process::geteuid().as_raw();
        let listener = TcpListener::bind("127.0.0.2:0").unwrap();
        let address = listener.local_addr().unwrap();
        let client = TcpStream::connect(address).unwrap();
        let sockets = [
            (address, None),
            (client.local_addr().unwrap(), Some(address)),
        ];
        for (address, remote_address) in sockets {
            check_socket_owner(address, remote_address, user).unwrap();
            let error = check_socket_owner(address, remote_address, user + 1).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
        }
        assert_eq!(find_socket_owner(address, address).unwrap(), None);
        drop(client);
        assert_eq!(find_socket_owner(sockets[1].0, address).unwrap(), None);
    }
}
