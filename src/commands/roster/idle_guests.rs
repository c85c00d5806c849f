//! Keeps the operator from stopping the last voters that an idle light site or observer knows.
//!
//! Nobody can dial a guest, and its one gateway may be dead or lying. So only time shows that it has followed.

use std::path::Path;
use std::time::Duration;

use stillframe_cli::{Connection, note, say};
use stillframe_core::{NodeId, Roster};

use super::signed::Signed;

/// An idle guest whose gateway has died silently polls within a minute, and must then find another voter.
const FOLLOW_WITHIN: Duration = Duration::from_secs(75);

/// Waits if a guest may be stranded, now that the changes from number `first` to `roster` are in force.
pub async fn await_them(roster: &Roster, first: u32, key_path: &Path, connection: &Connection) {
    // Earlier commands may only just have put theirs in force.
    let digests = Vec::from_iter(roster.digests().take(first as usize - 1));
    let is_recent = |it: &&_| Signed::after_digest(**it, key_path).is_younger_than(FOLLOW_WITHIN);
    let oldest = first - 1 - digests.iter().rev().take_while(is_recent).count() as u32;
    let mut held = (oldest..roster.number()).flat_map(|number| roster.earlier(number));
    if shuts_out_a_voter(roster, first) && held.any(|it| may_strand(&it, roster)) {
        let text = format!(
            "Waiting {} s for idle light sites and observers to follow. Keep the retired sites running.",
            FOLLOW_WITHIN.as_secs()
        );
        if connection.json {
            note!("{text}")
        } else {
            say!("{text}")
        }
        tokio::time::sleep(FOLLOW_WITHIN).await;
    }
}

/// Whether a key has lost its vote in roster `first` or later. Its node is then about to be stopped.
fn shuts_out_a_voter(roster: &Roster, first: u32) -> bool {
    roster.past().tenures.values().any(|it| (first..=roster.number()).contains(&it.end))
}

/// Whether a guest that is still under `before` may know no correct voter that stays.
fn may_strand(before: &Roster, after: &Roster) -> bool {
    let staying = before.voters().iter().filter(|id| stays(before, after, *id));
    before.guests().next().is_some() && staying.count() <= before.faults()
}

/// Whether `id` votes under both, with one key and address. Only then can a site that has `before` find it.
pub fn stays(before: &Roster, after: &Roster, id: NodeId) -> bool {
    let door = |roster: &Roster| {
        let member = roster.listing().members.get(usize::from(id))?;
        roster.voters().contains(id).then(|| (member.keys.signing, member.address.clone()))
    };
    door(before).is_some_and(|it| door(after) == Some(it))
}
