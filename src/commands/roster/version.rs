//! `stillframe roster version`: asks the voters whether they speak a wire version, before it is signed (H13).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use stillframe_cli::{Connection, say};
use stillframe_client::Client;
use stillframe_client::fleet::Site;
use stillframe_config::keys;
use stillframe_core::roster::{Challenge, FIRST_WIRE_VERSION, Versions};
use stillframe_core::{NodeId, Roster};

use super::names;

/// A node waits 4 s for answers, and keeps one that comes later for the next request.
const REQUESTS_MAX: usize = 2;

#[derive(Clone, clap::Args)]
#[group(id = "switch")]
pub struct Switch {
    /// The wire version to put in force. `stillframe --version` says which ones a program speaks
    #[arg(id = "wire", value_name = "VERSION")]
    pub version: u16,
    /// Switch though this many voters are silent or cannot speak it. Each counts among the f until it
    /// is upgraded [default: a tenth of f]
    #[arg(long, value_name = "COUNT")]
    leave_behind: Option<usize>,
    /// Switch though some light sites or observers cannot follow. Their scans fail until they are upgraded
    #[arg(long)]
    leave_guests: bool,
    #[command(flatten)]
    pub connection: Connection,
}

impl Switch {
    /// The switch that undoes this one. Unless this one `is_recent`, sites may have gone over to the earlier
    /// release, so it leaves no voter behind, and no guest that is known.
    pub fn undoing(&self, is_recent: bool) -> Self {
        Self {
            version: self.version + 1,
            leave_behind: Some(if is_recent { usize::MAX } else { 0 }),
            leave_guests: is_recent,
            connection: self.connection.clone(),
        }
    }

    pub async fn ask_voters(&self, roster: &Roster, client: &Client) -> Result<()> {
        let old = ask_voters(roster, self.version, self.leave_behind, client).await?;
        if self.version <= FIRST_WIRE_VERSION || old.is_empty() {
            return Ok(());
        }
        say!("These guests cannot follow it, says a voter: {}.", names::some_of(roster, &old));
        ensure!(
            self.leave_guests,
            "{} guest(s) would be left behind, and their scans would fail: upgrade them first, or \
             give --leave-guests. Nothing was changed",
            old.len()
        );
        Ok(())
    }
}

/// Succeeds if enough voters of `roster` have just signed that they speak `version`. Returns the guests
/// that they say cannot follow version 9.
pub async fn ask_voters(
    roster: &Roster,
    version: u16,
    leave_behind: Option<usize>,
    client: &Client,
) -> Result<Vec<NodeId>> {
    let (words, old_guests) = survey(roster, client).await?;
    let voters = roster.voters().len();
    let mut behind = BTreeMap::<_, Vec<_>>::new();
    for voter in roster.voters().iter() {
        let why = match words.get(&voter) {
            Some(versions) if versions.contains(version) => continue,
            Some(versions) => format!("Speak only {versions}"),
            None => "Gave no signed answer".into(),
        };
        behind.entry(why).or_default().push(voter);
    }
    let (count, faults) = (behind.values().map(Vec::len).sum::<usize>(), roster.faults());
    say!(
        "{} of {voters} voters have signed that they speak wire version {version}.",
        voters - count
    );
    for (why, voters) in behind {
        say!("  {why}: {}.", names::some_of(roster, &voters));
    }
    ensure!(
        count <= faults,
        "{count} voters would be left behind, and the fleet tolerates {faults}: upgrade or start \
             them first. Nothing was changed"
    );
    ensure!(
        count <= leave_behind.unwrap_or(faults / 10),
        "{count} voter(s) would be left behind: upgrade or start them first, or give \
             --leave-behind {count}, after which only {} more may fail or lie. Nothing was changed",
        faults - count
    );
    Ok(old_guests)
}

/// The guests that the voters of `roster` say cannot follow version 9.
pub async fn old_guests(roster: &Roster, client: &Client) -> Result<Vec<NodeId>> {
    Ok(survey(roster, client).await?.1)
}

/// The versions that voters have just signed that they speak, and their old guests.
async fn survey(
    roster: &Roster,
    client: &Client,
) -> Result<(BTreeMap<NodeId, Versions>, Vec<NodeId>)> {
    let challenge = keys::random();
    let (mut words, mut old_guests) = (BTreeMap::new(), BTreeSet::new());
    for _ in 0..REQUESTS_MAX {
        let fleet = client.signed_fleet(challenge).await.context("nothing was changed")?;
        words.extend(fleet.sites.iter().flat_map(|site| word_of(site, roster, challenge)));
        old_guests.extend(fleet.sites.into_iter().flat_map(|site| site.old_guests));
        if words.len() == roster.voters().len() {
            break;
        }
    }
    let old_guests = old_guests.into_iter().map(|number| roster.id_of(number));
    Ok((words, old_guests.filter(|id| roster.guest(*id).is_some()).collect()))
}

/// The node that was asked may lie, so only the voter's own signature counts.
fn word_of(site: &Site, roster: &Roster, challenge: Challenge) -> Option<(NodeId, Versions)> {
    let word = site.own_word.as_ref()?;
    let ([oldest, newest], signature) = (word.wire_versions, word.signature.as_ref()?);
    let (versions, signature) = (Versions { oldest, newest }, FromHex::from_hex(signature).ok()?);
    roster
        .are_versions_signed(challenge, versions, site.slot, &signature)
        .then_some((site.slot, versions))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_voters_own_answer_to_this_challenge_counts() {
        let (roster, keys) = Roster::stand_in(4, 1);
        let (asked, earlier, spoken) = ([1; 16], [2; 16], Versions { oldest: 8, newest: 9 });
        let shown = |slot: NodeId, newest: u16, challenge| {
            let word = json!({
                "lag": 0, "round_trip_ms": 0, "paused_percent": 0, "catching_up": false, "version": "",
                "wire_versions": [8, newest],
                "signature": hex::encode(roster.sign_versions(challenge, spoken, &keys[1])),
            });
            let site = json!({"slot": slot, "address": "", "region": "", "state": "voting", "own_word": word});
            word_of(&serde_json::from_value(site).unwrap(), &roster, asked)
        };
        assert_eq!(shown(1, 9, asked), Some((1, spoken)));
        for (slot, newest, challenge) in
            [(1, 9, earlier), (1, 10, asked), (2, 9, asked), (9, 9, asked)]
        {
            assert_eq!(shown(slot, newest, challenge), None);
        }
    }
}
