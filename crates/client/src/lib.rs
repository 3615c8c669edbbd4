//! Completion client and pool client.
