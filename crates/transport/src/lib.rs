//! Connections, authentication and block transfer.
