//! Block index, bookings, forecast and policies.
