//! `stillframe verify`, given the saved answer to a bid or to its give-back.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use stillframe_client::Leg;
use stillframe_core::NodeId;
use stillframe_core::Roster;
use stillframe_reserve::{Deal, NamedLeg, Receipt, Remainder, Tallies};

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
    /// These two only warn. What `verify` says of them comes from the receipt's view.
    #[serde(default, rename = "partial")]
    _partial: bool,
    #[serde(default, rename = "unsure")]
    _unsure: bool,
    receipt: String,
}

/// The receipt, if it is for what the answer says. Nothing else of it is checked.
pub(crate) fn read(text: &str) -> Result<Receipt<Deal>> {
    let Saved { granted, kept, slot, id, legs, receipt, .. } = serde_json::from_str(text)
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
    let remainder = is_give_back.then(|| Remainder::shown(&seen, *slot, id)).flatten();
    // Release 0.5.0 signed 0 for a period that it had dropped, so what stays is read from the view.
    let legs = match &remainder {
        Some(rest) => Vec::from_iter(rest.legs.iter().filter_map(|it| {
            let pool = seen.roster.pools().numbered(it.pool)?;
            Some(Leg::new(&pool.terms.name, it.from, it.amounts.clone()))
        })),
        None => legs.iter().map(|it| Leg::new(&it.pool, it.from, it.amounts.clone())).collect(),
    };
    let (view, mut json) = super::view_of(&receipt.certificate, &seen);
    let (time, text) = (super::time_of(*time_ms), legs_text(&legs, &Default::default()));
    let what = match (remainder.as_ref().map(|it| it.is_partial), legs.is_empty()) {
        (None, _) => format!("granted {text}, with the id {id:?}"),
        (Some(false), true) => format!("cancelled the bid {id:?}"),
        (Some(false), false) => format!("gave back all of the bid {id:?} but {text}"),
        (Some(true), true) => format!("listed nothing of the bid {id:?}"),
        (Some(true), false) => format!("kept {text} of the bid {id:?}"),
    };
    let mut words = format!("Verified: site {slot} {what}, at {time} by its own clock.\n");
    if let Some(Remainder { is_partial, is_unsure, .. }) = remainder {
        if is_partial {
            words += "The site no longer listed some periods. This says NOTHING of what the bid held in those.\n";
        }
        if is_unsure {
            words += "What stays may never have been granted, or is in doubt.\n";
        }
        (json["partial"], json["unsure"]) = (is_partial.into(), is_unsure.into());
    }
    words += &view;
    let granted = receipt.act.legs(&seen.roster).filter(|_| !is_give_back);
    let tallies = granted.and_then(|legs| Tallies::of(&seen, *slot, &legs)).map(|it| it.0);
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
