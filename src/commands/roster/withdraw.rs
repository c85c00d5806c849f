//! Takes back the signed changes that the cluster has not taken up.

use anyhow::{Context, Result, ensure};
use stillframe_cli::Connection;
use stillframe_config::{read_roster, replace_roster};
use stillframe_core::roster::number_at;

use super::Operator;
use super::signed::Signed;

#[derive(clap::Args)]
#[group(id = "withdraw")]
pub struct Args {
    #[command(flatten)]
    operator: Operator,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { operator, connection }: &Args) -> Result<()> {
    let path = &operator.file.roster;
    let (roster, shown) = (read_roster(path)?, path.display());
    // H1: those who answer a scan have not closed, and they are a quorum. A change that is still
    // being chosen (H5) goes unseen, and may yet win.
    let scanned = connection.client()?.with_proofs(true).scan().await;
    let view = scanned.context("only a scan can show that no change is under way")?;
    let number = number_at(view.round);
    let in_force = roster.earlier(number).with_context(|| {
        format!("{shown} is old: take roster {number}, which is in force, from any node's folder")
    })?;
    stillframe_cli::signers_of(&view, &in_force)
        .with_context(|| format!("the node's scan is not from roster {number} of {shown}"))?;

    let mut was_signed = false;
    for earlier in (number..=roster.number()).flat_map(|number| roster.earlier(number)) {
        was_signed |= Signed::after(&earlier, &operator.key_path()).forget()?;
    }
    ensure!(
        was_signed || number < roster.number(),
        "roster {number} is in force, and nothing has been signed after it"
    );
    replace_roster(path, &in_force)?;
    if connection.json {
        println!("{}", serde_json::json!({ "roster": number }));
    } else {
        println!("{shown} ends at roster {number}, which is in force. Delete any later copies.");
    }
    Ok(())
}
