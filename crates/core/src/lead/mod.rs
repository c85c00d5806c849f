//! Who speaks first. Nothing here can change an answer: it only decides how soon one comes.
//!
//! Voters follow one lead, which batches for everyone. A node whose needs stay unmet escalates: it
//! goes around its head, loses patience with the lead, pleads with every voter, and at last
//! proposes for itself.

mod asker;
mod follower;
mod greeting;
mod pace;
mod pleaders;
mod pleas;

pub(crate) use asker::Asker;
pub(crate) use follower::{Follower, Role};
pub(crate) use pleaders::Pleaders;
pub(crate) use pleas::Pleas;
