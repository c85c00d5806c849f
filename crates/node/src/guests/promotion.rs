//! H18: makes a follower a voter with a sound log at its promotion, so that it never counts among the f. If another
//! voter fails in the change, the new roster may need its vote even for a first certificate.

use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use stillframe_config::Folder;
use stillframe_core::Roster;
use stillframe_core::crypto::SecretKeys;
use stillframe_core::lattice::Certificate;

use super::admission::knock_until_shown;
use super::link::Dialler;
use super::signpost::Signpost;
use crate::roster_file;
use crate::unvoted::Unvoted;

/// Waits for a sign that voters are past `known`, and then until a later roster is shown to have begun.
/// Returns it if it makes the holder of `key` a voter, and has no certificate yet.
pub(super) async fn await_uncertified(
    known: Arc<Roster>,
    key: [u8; 32],
    signpost: Signpost,
    dialler: Rc<Dialler>,
) -> Arc<Roster> {
    signpost.await_past(known.number()).await;
    let is_later = |it: &Roster| it.number() > known.number();
    let (later, proof) =
        knock_until_shown(&known, &is_later, (&dialler.tls, &dialler.routes)).await;
    let number = later.number();
    let votes = later.last_vote_by(&key, number) == Some(number);
    // The feed brings a certificate, and a restart promotes only with `begin`.
    if proof.is_some() || !votes || later.restarted_by(number) > Some(known.number()) {
        return std::future::pending().await;
    }
    later.into()
}

/// Makes the folder a voter's under `later`, which has begun. `proof` is of that roster or an earlier one.
pub(super) fn prepare(
    folder: &Folder,
    keys: &SecretKeys,
    unvoted: Option<Unvoted>,
    later: &Roster,
    proof: Option<&Certificate>,
) -> Result<()> {
    unvoted.map_or(Ok(()), |it| it.begin_log(folder, keys, later))?;
    let save = |folder: &Folder| roster_file::save(folder, later, proof);
    save(folder).or_else(|error| save(&folder.annex()).map_err(|_| error))?;
    folder.note_begun(later)
}
