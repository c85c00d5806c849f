//! `stillframe verify`, given the saved answer to a reservation.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;
use stillframe_core::Roster;
use stillframe_reserve::{Grant, Receipt, Tally};

use crate::reserve::holder;
use crate::verify::decode;

/// No later time can be written as a date.
const YEAR_10000_MS: u64 = 253_402_300_800_000;

/// Whether the text is the answer to a reservation, and not a scan.
pub(crate) fn is_one(text: &str) -> bool {
    #[derive(Deserialize)]
    struct Answer {
        #[serde(rename = "granted")]
        _granted: IgnoredAny,
    }
    serde_json::from_str::<Answer>(text).is_ok()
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

/// Checks the receipt, and says what its site saw, in words and as JSON.
pub(crate) fn explain(text: &str, roster: &Roster) -> Result<(String, serde_json::Value)> {
    let Saved { granted, slot, pool, period, amount, id, receipt } = serde_json::from_str(text)
        .context("it is not a grant with its receipt and nothing else")?;
    let receipt: Receipt = decode(&receipt).context("its receipt is damaged")?;
    let time_ms = receipt.grant.time_ms;
    ensure!(
        granted
            && receipt.grant
                == Grant { slot, pool: pool.clone(), period, amount, id: id.clone(), time_ms },
        "its text is not what the site signed"
    );
    let seen = receipt.check(roster)?;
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
        "roster": number,
    });
    Ok((words, json))
}
