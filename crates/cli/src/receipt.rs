//! `stillframe verify`, given the saved answer to a reservation.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use stillframe_core::Roster;
use stillframe_core::lattice::Ballot;
use stillframe_reserve::{Grant, Receipt, Seen, Tally};

use crate::reserve::holder;
use crate::verify::{decode, load};

/// No later time can be written as a date.
const YEAR_10000_MS: u64 = 253_402_300_800_000;

/// `None` unless the text is the answer to a reservation.
pub(crate) fn is_granted(text: &str) -> Option<bool> {
    #[derive(Deserialize)]
    struct Answer {
        granted: serde_json::Value,
    }
    serde_json::from_str::<Answer>(text).ok().map(|it| it.granted != false)
}

/// Every key that a grant has. Any other would be text that nobody signed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Saved {
    granted: bool,
    slot: u16,
    pool: String,
    #[serde(deserialize_with = "stillframe_client::pools::period::deserialize_saved")]
    period: u64,
    amount: u64,
    id: String,
    receipt: String,
}

/// The receipt in a grant, if it is for what the grant says. Nothing else of it is checked.
fn read(text: &str) -> Result<Receipt> {
    let Saved { granted, slot, pool, period, amount, id, receipt } = serde_json::from_str(text)
        .context("it is not a grant with its receipt and nothing else")?;
    let receipt: Receipt = decode(&receipt).context("its receipt is damaged")?;
    let time_ms = receipt.grant.time_ms;
    ensure!(
        granted && receipt.grant == Grant { slot, pool, period, amount, id, time_ms },
        "its text is not what the site signed"
    );
    Ok(receipt)
}

/// That of the view on which the grant in the file was made.
pub(crate) fn ballot_in(path: &Path) -> Result<Ballot> {
    let receipt = read(&encoding_rs::UTF_8.decode(&load(path)?).0);
    Ok(receipt.with_context(|| format!("cannot use {}", path.display()))?.certificate.ballot)
}

/// The grant's receipt, and what its site saw.
pub(crate) fn check(text: &str, roster: &Roster) -> Result<(Receipt, Seen)> {
    let receipt = read(text)?;
    let seen = receipt.check(roster)?;
    Ok((receipt, seen))
}

/// Checks the receipt, and says what its site saw, in words and as JSON.
pub(crate) fn explain(text: &str, roster: &Roster) -> Result<(String, serde_json::Value)> {
    let (receipt, seen) = check(text, roster)?;
    let Grant { slot, pool, period, amount, id, time_ms } = receipt.grant;
    let tally =
        Tally::of(&seen, seen.roster.pools().named(&pool).context("it names no pool")?, period);
    let (signers, quorum) = (receipt.certificate.votes.signers.len(), seen.roster.quorum());
    let (cluster, number) = (hex::encode(roster.listing().cluster), seen.roster.number());
    let (round, limit, taken) = (seen.round, tally.limit, tally.taken());
    let holders = Vec::from_iter(tally.counts.iter().filter(|it| it.amount() > 0));

    let time = match time_ms < YEAR_10000_MS {
        true => humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms))
            .to_string(),
        false => format!("{time_ms} ms after 1970"),
    };
    let mut words = format!(
        "Verified: site {slot} granted {amount} of pool {pool} for period {period}, with the id {id:?}, \
         at {time} by its own clock.\n\
         It saw a view of round {round}, which {signers} members signed. A quorum is {quorum}.\n\
         In that view {taken} of the limit of {limit} were taken, this claim included:\n"
    );
    words.extend(holders.iter().map(|it| holder(it.slot, it.amount(), it.basis.code())));
    words += &format!("Cluster {cluster}, roster number {number}.\n");
    let sites = holders.iter().map(
        |it| serde_json::json!({"slot": it.slot, "amount": it.amount(), "basis": it.basis.code()}),
    );
    let json = serde_json::json!({
        "verified": true, "slot": slot, "pool": pool, "period": period, "amount": amount, "id": id,
        "time_ms": time_ms, "round": round, "signers": signers, "quorum": quorum, "limit": limit,
        "taken": taken, "had_room": true, "sites": Vec::from_iter(sites), "cluster": cluster,
        "roster": number, "weight": receipt.certificate.ballot.weight.to_string(),
    });
    Ok((words, json))
}
