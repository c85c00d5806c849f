//! Takes back the signed changes that the cluster has not taken up.
//!
//! Any node may hold one, and bid for it later. So this puts a rival in force that changes nothing.

use anyhow::{Context, Result, bail, ensure};
use stillframe_cli::{Connection, certificate_of, say};
use stillframe_client::{Client, View};
use stillframe_config::{keys, read_roster_and_fate, replace_roster};
use stillframe_core::Roster;
use stillframe_core::crypto::encode;
use stillframe_core::handover::Fate;
use stillframe_core::lattice::Certificate;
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
    let (path, key_path) = (&operator.file.roster, operator.key_path());
    let _turn = operator.take_turn()?;
    let ((roster, fate), shown) = (read_roster_and_fate(path)?, path.display());
    let key = keys::read_secret(&key_path)?;
    let client = operator.client(connection, &roster).await?.with_proofs(true);
    let blank_after = |last: &Roster| last.follow(&[last.propose(Vec::new()).sign(&key)]);

    let view = scan(&client).await?;
    let number = number_at(view.round);
    // An earlier run may have ended before its change came into force.
    let resumed = (number.checked_sub(1).and_then(|last| roster.earlier(last)))
        .and_then(|last| blank_after(&last).ok())
        .filter(|blank| proof_of(&view, blank).is_ok());
    let mut in_force = resumed.or_else(|| roster.earlier(number)).with_context(|| {
        format!("{shown} is old: take roster {number}, which is in force, from any node's folder")
    })?;
    let mut certificate = proof_of(&view, &in_force).with_context(|| {
        format!(
            "the node's scan is not from roster {number} of {shown}: take the roster that is in \
             force from any node's folder"
        )
    })?;

    let blank = blank_after(&in_force).with_context(|| {
        format!("{} is not the operator key of roster {number}", key_path.display())
    })?;
    let is_ahead = roster.number() > number && roster.descends_from(&in_force);
    if is_ahead || Signed::after(&in_force, &key_path).check(&blank).is_err() {
        let advice = || format!("roster {} is NOT withdrawn, and {shown} was kept", number + 1);
        client
            .submit_roster(encode(&blank.changes()[number as usize]))
            .await
            .with_context(advice)?;
        let view = scan(&client).await.with_context(advice)?;
        certificate = proof_of(&view, &blank).with_context(advice)?;
        in_force = blank;
    }
    let proven = Fate { certificate: Some(certificate), ..Fate::default() };
    if in_force.digest() == roster.digest() {
        // Other commands would go on taking that change for pending.
        if fate.in_force() < number {
            replace_roster(path, &in_force, &proven)?;
        }
        bail!("roster {number} is in force, and nothing has been signed after it");
    }

    let number = in_force.number();
    // The file had no proof of these, so the operator may mean them too.
    let unproven = in_force.changes().iter().skip(fate.in_force() as usize).map(|it| &it.change);
    let kept: Vec<_> = unproven.filter(|it| !it.edits.is_empty()).map(|it| it.number).collect();
    replace_roster(path, &in_force, &proven)?;
    if connection.json {
        say!("{}", serde_json::json!({ "roster": number, "not_withdrawn": kept }));
    } else {
        for number in kept {
            say!(
                "Roster {number} had come into force already, and is NOT withdrawn. Only a new \
                 change can undo it."
            );
        }
        say!(
            "{shown} ends at roster {number}, which is in force and changes nothing. No withdrawn \
             change can come into force now. Replace every copy of the file that has one."
        );
    }
    Ok(())
}

async fn scan(client: &Client) -> Result<View> {
    client.scan().await.context("only a scan can show which roster is in force")
}

/// The view's certificate, if it is of `roster` and can be of no rival (H9).
fn proof_of(view: &View, roster: &Roster) -> Result<Certificate> {
    let certificate = certificate_of(view, roster)?;
    ensure!(certificate.ballot.names(roster), "the node is of an earlier release: upgrade it");
    Ok(certificate)
}
