//! The feed: how a voter, or a follower, pushes views to followers. `journal/followers.md` has the design.
//!
//! A **subscription** is one stream of views, each as its difference from the last. A view usually leaves as a
//! **draft**, when its cut arrives, and its certificate follows. So a follower already holds the view that
//! the voters name in its polls (F1). A view for which a link has no room is skipped, and never queued.
//!
//! | Module | Job |
//! |---|---|
//! | `tray` | what the node or the follower leaves for its feeder, and takes from it |
//! | `difference`, `stream` | a view as changed cells, and those cells as views again |
//! | `subscription`, `window` | which view a subscriber gets next, and when its link has room |
//! | `referrals` | which subscribers are asked to move below others |
//! | `rations` | what all guests' entries and views together can cost a feeder |
//! | `shares` | whose polls a voter makes first |
//! | `gateway` | the polls, entries and news of the roster, for which a follower needs a voter |
//! | `feeder` | the wiring, and each connection's limits |

mod difference;
mod feeder;
mod gateway;
mod rations;
mod referrals;
mod shares;
mod stream;
mod subscription;
mod tray;
mod window;

pub use feeder::Feeder;
pub(crate) use gateway::POLLS_MAX;
pub(crate) use shares::SHARE_COSTS;
pub(crate) use stream::{Received, Room, Stream, bytes_of};
pub(crate) use tray::{SharedTray, draft_of};
