//! What a change needs of the voters besides their votes, asked when it is about to take effect.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::StatusCode;
use futures_util::future::join_all;
use stillframe_core::members::Members;
use stillframe_core::roster::{Challenge, Edit};
use stillframe_core::{NodeId, Roster};
use tokio::time::{Instant, sleep, timeout_at};

use super::prospects::{LOOK_EVERY, STATUS_LAG};
use crate::app::App;
use crate::failure::Failure;

/// Enough for a lookup and a handshake on a slow link.
const CALL_MAX: Duration = Duration::from_secs(3);
const CALL_EVERY: Duration = Duration::from_millis(500);

/// H13: a voter stops at a version that it does not speak, so n−f must sign that they do. The
/// hidden ones meet only by way of public sites, so none of those is left behind unless over f stay.
pub(super) async fn check_speakers(
    app: &App,
    next: &Roster,
    deadline: Instant,
) -> Result<(), Failure> {
    let (handle, current, version) = (&app.handle, app.handle.roster(), next.wire_version());
    let mut edits = next.changes().last().into_iter().flat_map(|it| &it.change.edits);
    if !edits.any(|it| matches!(it, Edit::Version(_))) {
        return Ok(());
    }
    let (mut challenge, precedence) = (Challenge::default(), handle.precedence());
    getrandom::fill(&mut challenge).expect("the system has random numbers");
    let speaks = |id: NodeId| {
        let spoken = handle.word_of(id, STATUS_LAG).map(|word| word.health.versions);
        spoken.zip(handle.signature_of(id, challenge)).is_some_and(|(spoken, signature)| {
            spoken.contains(version)
                && current.are_versions_signed(challenge, spoken, id, &signature)
        })
    };
    let (mut behind, status) = (Vec::from_iter(next.voters().iter()), app.status().await?);
    let is_relay = |id: &NodeId| status.has_vote_of(*id) && !status.hidden.contains(id);
    loop {
        let relays = next.voters().iter().filter(|id| is_relay(id) && !behind.contains(id)).count();
        let needed = behind.iter().copied().find(is_relay).filter(|_| relays <= next.faults());
        if behind.len() <= next.faults() && needed.is_none() {
            return Ok(());
        }
        if Instant::now() + LOOK_EVERY >= deadline {
            let relay = needed.map(|id| format!(", among them the public site {}", next.title(id)));
            let message = format!(
                "Roster {} was not taken: {} voter(s) have not signed that they speak wire version \
                 {version}{}. Upgrade or start them, or withdraw the change.",
                next.number(),
                behind.len(),
                relay.unwrap_or_default()
            );
            return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "no_quorum", message));
        }
        handle.want_surveyed(behind.clone(), Some(challenge), Some(&precedence));
        // The driver asks them as it gives its status.
        handle.status().await?;
        sleep(LOOK_EVERY).await;
        behind.retain(|id| !speaks(*id));
    }
}

/// The voters whose address a change may have replaced.
fn moved(roster: &Roster) -> Members {
    let Some(first) = roster.earlier(0) else { return Members::default() };
    let mut addresses =
        BTreeMap::from_iter((0..).zip(first.listing().members.iter().map(|it| &it.address)));
    let edits = roster.changes().iter().flat_map(|it| &it.change.edits);
    let moved = edits.filter_map(|edit| match edit {
        Edit::Replace(slot, new) => {
            (addresses.insert(*slot, &new.address) != Some(&new.address)).then_some(*slot)
        }
        _ => None,
    });
    moved.filter(|slot| roster.voters().contains(*slot)).collect()
}

/// Those of `slots` whose key does not answer a call at its address in `roster`.
async fn absent(app: &App, roster: &Roster, slots: &Members, deadline: Instant) -> Members {
    let call = |slot: NodeId| {
        let site = roster.listing().members[usize::from(slot)].clone();
        timeout_at(deadline, app.handle.reaches(site))
    };
    let answers = join_all(Vec::from_iter(slots.iter().map(call))).await;
    slots.iter().zip(answers).filter(|(_, answer)| *answer != Ok(true)).map(|it| it.0).collect()
}

/// H4: a site that has been moved, but still runs at its old place, goes on voting by dialling out. So
/// only one site, or half of f, may be at an address where it takes no call.
pub(super) async fn check_moves(
    app: &App,
    next: &Roster,
    deadline: Instant,
) -> Result<(), Failure> {
    let current = app.handle.roster();
    let pairs = (0..).zip(current.listing().members.iter().zip(&next.listing().members));
    let moving = pairs.filter(|(_, (old, new))| old.address != new.address).map(|it| it.0);
    let mut moving = Members::from_iter(moving.filter(|slot| next.voters().contains(*slot)));
    if moving.is_empty() {
        return Ok(());
    }
    let (status, roster) = (app.status().await?, current.clone());
    status.hidden.iter().for_each(|slot| moving.remove(*slot));
    let is_public = |slot: &NodeId| !status.hidden.contains(slot);
    // A site at the wrong address soon passes for a hidden one, which needs public sites as its relays.
    let relays = next.staying().iter().filter(|it| is_public(it) && status.has_vote_of(*it));
    let has_relays = relays.count() > next.faults();
    // Checking keys takes too long for the thread that serves scans.
    let moved = tokio::task::spawn_blocking(move || moved(&roster)).await;
    let awaited =
        Members::from_iter(moved.expect("a panic ends the process").iter().filter(|it| {
            // Just after a change, the status may not have heard a site that runs.
            let may_run = status.has_vote_of(*it) || !current.staying().contains(*it);
            next.staying().contains(*it) && may_run && (is_public(it) || !has_relays)
        }));
    if awaited.is_empty() || moving.is_empty() {
        return Ok(());
    }
    // The other checks need time too.
    let now = Instant::now();
    let deadline = now + CALL_MAX.min(deadline.saturating_duration_since(now) / 2);
    loop {
        let (stranded, not_there, not_here) = tokio::join!(
            absent(app, next, &awaited, deadline),
            absent(app, next, &moving, deadline),
            absent(app, &current, &moving, deadline),
        );
        // It costs nothing to move a site that is dead.
        let runs = |slot: &NodeId| status.has_vote_of(*slot) || !not_here.contains(*slot);
        let further = not_there.iter().filter(runs).count();
        let is_too_many = further > 0 && stranded.len() + further > next.faults() / 2;
        let Some(slot) = stranded.iter().next().filter(|_| is_too_many) else { return Ok(()) };
        // A site may take its new port only as the change before this one reaches it.
        if Instant::now() + 2 * CALL_EVERY >= deadline {
            let message = format!(
                "Roster {} was not taken, for it moves a site while slot {} takes no call from this \
                 node at {}. Start that site there with the new roster.toml, or withdraw the change \
                 and move it back.",
                next.number(),
                next.title(slot),
                next.listing().members[usize::from(slot)].address
            );
            return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, "no_quorum", message));
        }
        sleep(CALL_EVERY).await;
    }
}
