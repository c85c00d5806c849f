//! Both ends of the connections between voters and the members that do not vote.
//!
//! A guest dials a voter's peer port, and knocks before its TLS handshake. The transport then hands the
//! socket to the voter's `gateway` thread, so no guest's byte is read where rounds or scans are served.
//! A follower has another knock, which leads to the `feeder` thread.

mod admission;
mod canvass;
mod crowd;
mod dial_pace;
mod doors;
mod feeder;
mod frames;
mod gateway;
mod guest;
mod last_seq;
mod link;
mod marks;
mod mischief;
mod old;
mod positions;
mod promotion;
mod roster_saver;
mod routes;
mod signpost;
mod start;
mod unpacker;

pub use self::admission::await_admission;
pub use crowd::{Answer, LightSite, start_crowd};
pub use feeder::FeederThread;
pub use gateway::{Door, GatewayThread};
pub use guest::{run_guest, run_guest_with};
pub use mischief::{FeedMeddler, Intruder, Meddler, intrude};
pub use old::OldGuests;
pub use positions::Positions;
