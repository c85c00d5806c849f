//! `stillframe roster apply`: puts a plan in force step by step, as the sites come up.
//!
//! The roster file holds the whole signed plan before any of it is submitted. So a second run finds
//! nothing more to sign, and goes on where the first has stopped.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use stillframe_cli::{Connection, say};
use stillframe_client::{Error, Status};
use stillframe_config::read_roster;
use stillframe_core::Roster;

use super::{Operator, names, submit};
use crate::commands::{PEER_PORT_DEFAULT, port};

const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(id = "apply")]
pub struct Apply {
    /// A table of all voters' hosts, with the columns host, region, name and any labels
    pub hosts: PathBuf,
    /// A folder with the public.key of each new or re-keyed site, renamed HOST.key or HOST-PORT.key
    #[arg(long, value_name = "DIR")]
    pub keys: Option<PathBuf>,
    /// The peer port of a host's first node; its others count up from there
    #[arg(long, default_value_t = PEER_PORT_DEFAULT, value_parser = port())]
    pub peer_port: u16,
    /// Retire the voters that the table lacks
    #[arg(long)]
    pub retire: bool,
    /// How long one step may wait for sites to come up
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u32,
    #[command(flatten)]
    pub connection: Connection,
}

impl Apply {
    /// Submits each change of the file that is not in force yet.
    pub async fn carry_out(&self, operator: &Operator) -> Result<()> {
        let roster = read_roster(&operator.file.roster)?;
        let client = operator.client(&self.connection, &roster).await?;
        // The last is always submitted, which shows that the one in force is this file's.
        let first = (client.status().await?.roster + 1).min(roster.number()).max(1);
        for next in (first..=roster.number()).flat_map(|number| roster.earlier(number)) {
            let (number, began, mut said) = (next.number(), Instant::now(), String::new());
            while let Some(why) = attempt(operator, &self.connection, &next).await? {
                if began.elapsed() >= Duration::from_secs(self.wait.into()) {
                    bail!(
                        "Roster {number} still waits. {why} Run the same command again to go on."
                    );
                }
                if std::mem::replace(&mut said, why) != said {
                    say!("Roster {number} waits. {said}");
                }
                tokio::time::sleep(LOOK_EVERY).await;
            }
            say!(
                "Roster {number} of {} is in force, with {} voters.",
                roster.number(),
                next.voters().len()
            );
        }
        Ok(())
    }
}

/// Puts `next` in force, or says what may yet pass and keeps it out.
async fn attempt(
    operator: &Operator,
    connection: &Connection,
    next: &Roster,
) -> Result<Option<String>> {
    let submitted = async {
        let client = operator.client(connection, next).await?;
        match absentees(&client.status().await?, next) {
            None => submit::one(&operator.file.roster, next, &client).await.map(|_| None),
            why => Ok(why),
        }
    };
    submitted.await.or_else(|error| match error.downcast_ref() {
        None | Some(Error::Settings(_) | Error::Refused { status: 400..=499, .. }) => Err(error),
        Some(passing) => Ok(Some(passing.to_string())),
    })
}

/// Names the members that stay and cannot vote, if they have used up over half of the step's margin.
fn absentees(status: &Status, next: &Roster) -> Option<String> {
    let absent = Vec::from_iter(next.staying().iter().filter(|slot| !status.has_vote_of(*slot)));
    let margin = next.staying().len().saturating_sub(next.quorum());
    (status.roster < next.number() && absent.len() > margin.div_ceil(2)).then(|| {
        format!("{} site(s) do not vote yet: {}.", absent.len(), names::some_of(next, &absent))
    })
}
