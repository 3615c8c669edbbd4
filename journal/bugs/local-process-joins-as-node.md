# Without certificates, any local process could read every tenant's blocks (K17, first half)

The documentation recorded it.

Trigger: a cluster with API keys and no certificates, and a gateway that another user starts without the config file. On 0.3.0 it joined
and became healthy. Now the scheduler refuses it and names both users.

Cause: without TLS, every peer counted as a node.

Fix: with keys and no certificates, nodes listen only on loopback, so each side asks the kernel (`sock_diag`) who owns the other socket. The dialer
checks too, because any user can take the port of a stopped node. A closed socket reports user 0, so it must have an inode.
A process of the same user still passes; it can read the keys and the SSD tier anyway.

Rejected without a trial: a proof derived from the keys, which nodes of 0.3.0 do not send and which differs during a reload; and requiring certificates
with keys, which ends a documented setup.

Tests: `with_keys_and_no_certificates_a_process_of_another_user_is_no_node`, which fails without the check, and `socket_owner::tests`.
Cost: one netlink query for each such handshake. The protocol is unchanged. Nodes of different users, and kernels without `CONFIG_INET_DIAG`, need certificates.
