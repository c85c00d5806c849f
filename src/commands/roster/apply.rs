//! `stillframe roster apply`: puts a plan in force step by step, as the sites come up.
//!
//! The roster file holds the whole signed plan before any of it is submitted. So a second run finds
//! nothing more to sign, and goes on where the first has stopped.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use stillframe_cli::{Connection, say};
use stillframe_client::{Client, Error, Status};
use stillframe_config::{keys, read_roster};
use stillframe_core::roster::Edit;
use stillframe_core::{NodeId, Roster};

use super::idle_guests::{self, stays};
use super::roles::unseated_by;
use super::signed::Signed;
use super::{Operator, names, submit};
use crate::commands::port;

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(id = "apply")]
pub struct Apply {
    /// A table of all voters' and followers' hosts, with the columns host, region, role, name and any labels
    pub hosts: PathBuf,
    /// A folder with the public.key of each new or re-keyed site, renamed HOST.key or HOST-PORT.key
    #[arg(long, value_name = "DIR")]
    pub keys: Option<PathBuf>,
    /// The peer port of a host's first node; its others count up from there [default: a site's
    /// present port, or 11400 on a new host]
    #[arg(long, value_parser = port())]
    pub peer_port: Option<u16>,
    /// Retire the voters that the table lacks, and the followers too if it has roles
    #[arg(long)]
    pub retire: bool,
    /// How long one step may wait for sites to come up
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u32,
    #[command(flatten)]
    pub connection: Connection,
    /// The node's slot, and the voters that answered it just before the plan was made. A dry run has none.
    #[arg(skip)]
    fleet: OnceLock<(NodeId, Option<Vec<NodeId>>)>,
}

impl Apply {
    /// It asks the voters afresh, since a status takes seconds to miss one.
    pub async fn survey(&self, client: &Client, status: &Status) {
        let sites = client.signed_fleet(keys::random()).await.into_iter().flat_map(|it| it.sites);
        let live =
            Vec::from_iter(sites.flat_map(|site| site.own_word?.signature.map(|_| site.slot)));
        // A node that hears no quorum may be cut off itself, and knows of no death.
        self.fleet.get_or_init(|| (status.slot, Some(live).filter(|it| it.len() >= status.quorum)));
    }

    /// The voters that have just answered, if the node hears a quorum.
    pub fn live(&self) -> Option<&[NodeId]> {
        self.fleet.get()?.1.as_deref()
    }

    /// Dead sites leave first, since they only raise the quorum. The node that takes the steps leaves last.
    pub fn order(&self, roster: &Roster, edits: &mut [Edit]) -> Result<()> {
        let Some((asked, live)) = self.fleet.get() else { return Ok(()) };
        ensure!(
            live.is_some() || !edits.iter().any(|it| unseated_by(roster, it).is_some()),
            "nothing was changed: the node hears no quorum, so it cannot tell which sites are dead. \
             Run the same command again once it serves"
        );
        let is_dead = |slot| live.as_ref().is_some_and(|it| !it.contains(&slot));
        edits.sort_by_key(|edit| match edit {
            _ if unseated_by(roster, edit) == Some(*asked) => 2,
            Edit::Replace(slot, new) if slot == asked && roster.keys(*slot) != Some(&new.keys) => 2,
            _ if unseated_by(roster, edit).is_some_and(is_dead) => 0,
            _ => 1,
        });
        Ok(())
    }

    /// Submits each change of the file that is not in force yet, and waits for the sites that they bring.
    pub async fn carry_out(&self, operator: &Operator) -> Result<()> {
        let roster = read_roster(&operator.file.roster)?;
        let client = operator.client(&self.connection, &roster).await?;
        // The last is always submitted, which shows that the one in force is this file's.
        let (last, status) = (roster.number(), client.status().await?);
        let first = (status.roster + 1).min(last).max(1);
        let own_keys = roster.earlier(status.roster).and_then(|it| it.keys(status.slot).cloned());
        let has_left = |it: &Roster| {
            !it.voters().contains(status.slot) || it.keys(status.slot) != own_keys.as_ref()
        };
        for next in (first..=last).flat_map(|number| roster.earlier(number)) {
            let number = next.number();
            ensure!(
                number <= status.roster || !next.previous().is_some_and(has_left),
                "that node votes no more, or has lost its key: run the same command with --node \
                 at a site that stays"
            );
            let step = async || attempt(operator, &self.connection, &next, &roster).await;
            if let Some(why) = self.persist(number, step).await? {
                bail!(
                    "Roster {number} still waits. {why} Run the same command again to go on, or \
                     first `stillframe roster withdraw`, to plan afresh."
                );
            }
            say!("Roster {number} of {last} is in force, with {} voters.", next.voters().len());
        }
        // An earlier run may have carried out the plan's first steps.
        let is_step = |it| Signed::after_digest(it, &operator.key_path()).leads_to(&roster);
        let planned_from = roster.digests().take(first as usize).position(is_step);
        let Some(before) = roster.earlier(planned_from.map_or(first - 1, |it| it as u32)) else {
            return Ok(());
        };
        idle_guests::await_them(
            &roster,
            first,
            &status.hidden,
            &operator.key_path(),
            &self.connection,
        )
        .await;
        if has_left(&roster) {
            say!(
                "That node has left, so ask another's `stillframe status` whether all sites vote."
            );
            return Ok(());
        }
        let newcomers = async || {
            let status = operator.client(&self.connection, &roster).await?.status().await?;
            let brought = roster.voters().iter().filter(|id| !stays(&before, &roster, *id));
            let absent = Vec::from_iter(brought.filter(|id| !status.has_vote_of(*id)));
            Ok((!absent.is_empty()).then(|| do_not_vote(&roster, &absent)))
        };
        if let Some(why) = self.persist(last, newcomers).await? {
            bail!("The last step is in force, but {why} Start them.");
        }
        Ok(())
    }

    /// Repeats `step` while it names something that may yet pass. Returns what is left after `--wait`.
    async fn persist(
        &self,
        number: u32,
        step: impl AsyncFn() -> Result<Option<String>>,
    ) -> Result<Option<String>> {
        let (began, mut said) = (Instant::now(), String::new());
        while let Some(why) = step().await.or_else(if_passing)? {
            if began.elapsed() >= Duration::from_secs(self.wait.into()) {
                return Ok(Some(why));
            }
            if std::mem::replace(&mut said, why) != said {
                say!("Roster {number} waits. {said}");
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(None)
    }
}

fn if_passing(error: anyhow::Error) -> Result<Option<String>> {
    match error.downcast_ref() {
        None | Some(Error::Settings(_) | Error::Refused { status: 400..=499, .. }) => Err(error),
        Some(passing) => Ok(Some(passing.to_string())),
    }
}

/// Puts `next` in force, or says what may yet pass and keeps it out. The plan ends at `last`.
async fn attempt(
    operator: &Operator,
    connection: &Connection,
    next: &Roster,
    last: &Roster,
) -> Result<Option<String>> {
    let client = operator.client(connection, next).await?;
    match absentees(&client.status().await?, next, last) {
        None => submit::one(operator, next, &client, Default::default()).await.map(|_| None),
        why => Ok(why),
    }
}

fn do_not_vote(roster: &Roster, absent: &[NodeId]) -> String {
    format!("{} site(s) do not vote yet: {}.", absent.len(), names::some_of(roster, absent))
}

/// Names the members that stay and cannot vote, if they have used up over half of the step's margin.
/// It waits for none that `last` drops.
fn absentees(status: &Status, next: &Roster, last: &Roster) -> Option<String> {
    let awaited = next.staying().iter().filter(|slot| last.voters().contains(*slot));
    let absent = Vec::from_iter(awaited.filter(|slot| !status.has_vote_of(*slot)));
    let would_strand = would_strand(status, next, &absent);
    let margin = next.staying().len().saturating_sub(next.quorum());
    (status.roster < next.number() && (would_strand || absent.len() > margin.div_ceil(2)))
        .then(|| do_not_vote(next, &absent))
}

/// Whether `next` replaces the last running voters that one of the `absent` may know. A site that waits
/// to join knocks only at the voters of its own file, which can be of any roster before its arrival.
fn would_strand(status: &Status, next: &Roster, absent: &[NodeId]) -> bool {
    let Some(current) = next.previous() else { return false };
    let arrival = |id: NodeId| current.arrival_of(current.keys(id)?);
    let oldest = |stays: bool| {
        let live = current.voters().iter().filter(|id| status.has_vote_of(*id));
        live.filter(|id| next.staying().contains(*id) == stays).flat_map(arrival).min()
    };
    oldest(false).is_some_and(|leaving| {
        oldest(true).is_none_or(|staying| staying > leaving)
            && absent.iter().any(|id| arrival(*id) > Some(leaving))
    })
}
