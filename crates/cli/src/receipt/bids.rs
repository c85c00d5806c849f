//! `stillframe verify`, given the saved answer to a bid or to its give-back.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use stillframe_client::Leg;
use stillframe_core::NodeId;
use stillframe_core::Roster;
use stillframe_reserve::{Deal, NamedLeg, Receipt, Tallies};

use crate::bids::legs_text;
use crate::verify::decode;

/// Every key that either answer has. Any other would be text that nobody signed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Saved {
    granted: Option<bool>,
    kept: Option<u64>,
    slot: NodeId,
    id: String,
    legs: Vec<Leg>,
    receipt: String,
}

/// The receipt, if it is for what the answer says. Nothing else of it is checked.
pub(crate) fn read(text: &str) -> Result<Receipt<Deal>> {
    let Saved { granted, kept, slot, id, legs, receipt } = serde_json::from_str(text)
        .context("it is not a grant or a give-back, with its receipt and nothing else")?;
    let receipt: Receipt<Deal> = decode(&receipt).context("its receipt is damaged")?;
    let Deal { is_give_back, time_ms, .. } = receipt.act;
    let total = legs.iter().flat_map(|leg| &leg.amounts).fold(0, |sum, it| it.saturating_add(sum));
    let legs = legs.into_iter().map(|Leg { pool, from, amounts }| NamedLeg { pool, from, amounts });
    let head = if is_give_back { (None, Some(total)) } else { (Some(true), None) };
    ensure!(
        (granted, kept) == head
            && receipt.act == Deal { slot, id, is_give_back, legs: legs.collect(), time_ms },
        "its text is not what the site signed"
    );
    Ok(receipt)
}

/// Checks the receipt, and says what its site saw, in words and as JSON.
pub(super) fn explain(text: &str, roster: &Roster) -> Result<(String, serde_json::Value)> {
    let receipt = read(text)?;
    let seen = receipt.check(roster)?;
    let Deal { slot, id, is_give_back, legs, time_ms } = &receipt.act;
    let legs =
        Vec::from_iter(legs.iter().map(|it| Leg::new(&it.pool, it.from, it.amounts.clone())));
    let (view, mut json) = super::view_of(&receipt.certificate, &seen);
    let (time, text) = (super::time_of(*time_ms), legs_text(&legs, &Default::default()));
    let mut words = match is_give_back {
        true if legs.is_empty() => format!("Verified: site {slot} cancelled the bid {id:?}"),
        true => format!("Verified: site {slot} gave back all of the bid {id:?} but {text}"),
        false => format!("Verified: site {slot} granted {text}, with the id {id:?}"),
    };
    words += &format!(", at {time} by its own clock.\n{view}");
    let granted = receipt.act.legs(&seen.roster).filter(|_| !is_give_back);
    let tallies = granted.and_then(|legs| Tallies::of(&seen, &legs)).map(|it| it.0);
    if let Some(tally) = tallies.iter().flatten().min_by_key(|it| it.free()) {
        let pool = seen.roster.pools().numbered(tally.place.0).context("it names no pool")?;
        let (pool, period, taken, limit) =
            (&pool.terms.name, tally.place.1, tally.taken(), tally.limit);
        words += &format!(
            "That view had room in every period. Pool {pool} had the least in period {period}: {taken} \
             of the limit of {limit} were taken, this bid included.\n"
        );
        json["had_room"] = true.into();
    }
    words += &super::origin(&seen);
    for (key, value) in [
        ("slot", (*slot).into()),
        ("id", id.as_str().into()),
        ("given_back", (*is_give_back).into()),
        ("legs", serde_json::to_value(legs)?),
        ("time_ms", (*time_ms).into()),
    ] {
        json[key] = value;
    }
    Ok((words, json))
}
