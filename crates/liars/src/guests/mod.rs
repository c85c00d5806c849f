//! Lies between guests and their gateways. Each changes what a correct one of those sends.

mod gateway;
mod guest;

pub use gateway::{GatewayLie, LyingGateway};
pub use guest::GuestLie;

/// `message` with a few bytes changed, if it still decodes.
fn garbled<T: borsh::BorshSerialize + borsh::BorshDeserialize>(
    rng: &mut fastrand::Rng,
    message: T,
) -> T {
    let mut bytes = stillframe_core::crypto::encode(&message);
    crate::mutate(rng, &mut bytes);
    borsh::from_slice(&bytes).unwrap_or(message)
}
