//! Lies between guests and their gateways. Each changes what a correct one of those sends.

mod feed;
mod follower;
mod gateway;
mod guest;
mod plot;

pub use feed::FeedLie;
pub use follower::{Connection, FollowerLie, HostileFollower};
pub use gateway::{GatewayLie, LyingGateway};
pub use guest::GuestLie;
pub use plot::{FeedCast, FeedChoice};

/// `message` with a few bytes changed, if it still decodes.
fn garbled<T: borsh::BorshSerialize + borsh::BorshDeserialize>(
    rng: &mut fastrand::Rng,
    message: T,
) -> T {
    let mut bytes = stillframe_core::crypto::encode(&message);
    crate::mutate(rng, &mut bytes);
    borsh::from_slice(&bytes).unwrap_or(message)
}
