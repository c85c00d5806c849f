//! Lies between guests and their gateways. Each changes what a correct one of those sends.

mod gateway;
mod guest;

pub use gateway::{GatewayLie, LyingGateway};
pub use guest::GuestLie;
