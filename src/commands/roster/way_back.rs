//! H13: the way back to wire version 8 is open only if release 0.4.1 would neither miscount nor erase a claim.
//!
//! That release takes a list of version 9, and a value's pointer to its annex, for a garbled list. As a reader it then
//! counts the site at its present rating, or for nothing if the key has been replaced or retired. As a writer it
//! saves the pointer over the list. Only the site can write its claims anew, and only once version 8 is in force.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use stillframe_cli::say;
use stillframe_client::Client;
use stillframe_core::{NodeId, Roster, Snapshot};
use stillframe_reserve::{Seen, last_sold};

use super::idle_guests::FOLLOW_WITHIN;
use super::{names, sales};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Why a slot keeps the fleet from going back.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Obstacle {
    Retired,
    /// They do not fit the old list. No rating covers them, since any later change could lower or end that.
    Bids,
    /// Its site writes its claims anew, if it runs.
    Unconverted,
}

impl Obstacle {
    fn of(slot: NodeId, seen: &Seen, snapshot: &Snapshot) -> Option<Self> {
        let (roster, (_, body)) = (&seen.roster, snapshot.claims(slot));
        let points = snapshot.claims_cell(slot) != snapshot.view.newest_cell(slot);
        if !points && !seen.needs_version_9(slot) {
            return None;
        }
        let pools = || roster.pools().of(slot);
        if !roster.owners().contains(slot) {
            return pools().any(|it| last_sold(body, it.number).is_some()).then_some(Self::Retired);
        }
        Some(if seen.outgrows_version_8(slot) { Self::Bids } else { Self::Unconverted })
    }

    fn explain(self, roster: &Roster, slots: &[NodeId]) -> String {
        let (count, sites) = (slots.len(), names::some_of(roster, slots));
        match self {
            Self::Retired => format!(
                "{count} retired slot(s) show claims that release 0.4.1 would count for nothing, and no \
                 site can write them anew: {sites}. So this fleet cannot go back"
            ),
            Self::Bids => format!(
                "{count} site(s) hold bids that wire version 8 cannot list: {sites}. Release 0.4.1 could \
                 count too little for those. Have them give back what `stillframe bids` lists"
            ),
            Self::Unconverted => format!(
                "{count} site(s) have not written their claims as wire version 8 lists them: {sites}. \
                 Release 0.4.1 could erase those. Start each on this release, and run the command again"
            ),
        }
    }
}

/// The slots that have each obstacle, by a scan under `roster`.
async fn obstacles(roster: &Roster, client: &Client) -> Result<BTreeMap<Obstacle, Vec<NodeId>>> {
    let mut found = BTreeMap::<_, Vec<_>>::new();
    if roster.pools().all().is_empty() {
        return Ok(found);
    }
    let (seen, snapshot) = sales::seen_under(roster, client)
        .await
        .context("the sites' claims could not be read. Submit any pending change first")?;
    for slot in 0..roster.slots() as NodeId {
        if let Some(obstacle) = Obstacle::of(slot, &seen, &snapshot) {
            found.entry(obstacle).or_default().push(slot);
        }
    }
    Ok(found)
}

/// Refuses for any obstacle that would outlast the switch. `roster` is in force.
pub async fn check(roster: &Roster, client: &Client) -> Result<()> {
    let found = obstacles(roster, client).await.context("nothing was changed")?;
    match found.first_key_value().filter(|(it, _)| **it != Obstacle::Unconverted) {
        Some((it, slots)) => bail!("nothing was changed: {}", it.explain(roster, slots)),
        None => Ok(()),
    }
}

/// Waits for as long as the sites go on converting their claims, now that `roster` has put version 8 in force.
/// Returns why release 0.4.1 must not run, if any obstacle is left.
pub async fn await_conversion(roster: &Roster, client: &Client) -> Result<Option<String>> {
    let (mut fewest, mut until) = (usize::MAX, Instant::now() + FOLLOW_WITHIN);
    loop {
        match obstacles(roster, client).await {
            Ok(found) => {
                let Some((obstacle, slots)) = found.first_key_value() else { return Ok(None) };
                if slots.len() < fewest {
                    if fewest == usize::MAX {
                        say!("Waiting for {} site(s) to write their claims anew.", slots.len());
                    }
                    (fewest, until) = (slots.len(), Instant::now() + FOLLOW_WITHIN);
                }
                if *obstacle != Obstacle::Unconverted || Instant::now() >= until {
                    return Ok(Some(obstacle.explain(roster, slots)));
                }
            }
            Err(error) if Instant::now() >= until => return Err(error),
            Err(_) => {}
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
