//! Who speaks first. Nothing here can change an answer: it only decides how soon one comes.
//!
//! Voters follow one lead, which batches for everyone. A node whose needs stay unmet escalates: it
//! goes around its head, loses patience with the lead, pleads with every voter, and at last
//! proposes for itself.
//!
//! Those steps are in `asker`, `follower`, `succession` and `pleas`. A head passes its row's needs on
//! in `row_asks`, and a voter takes others' part in `pleaders`. `pace` notices a slow lead, `neglect`
//! one that passes entries over, and `misdeeds` one that signs what it should not. `greeting` keeps
//! connections ready for the next. In `aside`, a lead on a slow link makes way.

mod aside;
mod asker;
mod follower;
mod greeting;
mod misdeeds;
mod neglect;
mod pace;
mod pleaders;
mod pleas;
mod row_asks;
mod succession;

pub(crate) use asker::Asker;
pub(crate) use follower::{Follower, Role};
pub(crate) use misdeeds::Misdeeds;
pub(crate) use pleaders::Pleaders;
pub(crate) use pleas::Pleas;
pub(crate) use row_asks::RowAsks;
