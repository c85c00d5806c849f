//! H18: gives a running follower a sound log at its promotion, so that it never counts among the f. If another voter fails
//! in the change, the new roster may need its vote even for a first certificate.
//!
//! All of this is only for a process that has had a scan under an earlier roster, since no earlier process can then have voted.

use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use stillframe_config::Folder;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::Certificate;
use stillframe_core::{NodeId, Roster};

use super::admission::knock_until_shown;
use super::link::Dialler;
use super::signpost::Signpost;
use crate::{provision, roster_file};

/// Waits until a voter dials this follower under a later roster than `known`, and that is shown to have begun.
/// Returns it if it is the next, makes the holder of `key` a voter, and has no certificate yet.
pub(super) async fn await_uncertified(
    known: Arc<Roster>,
    key: [u8; 32],
    signpost: Signpost,
    dialler: Rc<Dialler>,
) -> Arc<Roster> {
    signpost.dialled_past(known.number()).await;
    let is_later = |it: &Roster| it.number() > known.number();
    let (next, proof) = knock_until_shown(&known, &is_later, (&dialler.tls, &dialler.routes)).await;
    let number = known.number() + 1;
    if proof.is_some() || next.number() != number || next.last_vote_by(&key, number) != Some(number)
    {
        // The feed brings the certificate.
        return std::future::pending().await;
    }
    next.into()
}

/// Writes the log, if `later` is in force and has made slot `me` a voter since the roster with the number `known`.
pub(super) fn write_log(
    folder: &Folder,
    keys: &SecretKeys,
    me: NodeId,
    known: u32,
    later: &Roster,
) {
    // A restart can begin while the last roster still answers scans.
    let first = later.votes_since(me).filter(|_| later.restarted_by(later.number()) <= Some(known));
    if let Some(first) = first.and_then(|it| later.earlier(it))
        && let Err(error) = provision::begin_promotion(folder, keys, &first)
    {
        tracing::warn!("cannot begin a log, so this site must catch up before it votes: {error:#}");
    }
}

/// Makes the folder a voter's under `next`, which has no certificate yet. `proof` is that of the roster before.
pub(super) fn prepare(
    folder: &Folder,
    keys: &SecretKeys,
    next: &Roster,
    proof: Option<&Certificate>,
) -> Result<()> {
    provision::begin_promotion(folder, keys, next)?;
    roster_file::save(folder, next, proof)?;
    folder.note_begun(next)
}
