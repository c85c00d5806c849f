//! Compares the periods that a change frees of doubt, or in which it lowers a limit, with what the fleet has sold.

use std::sync::Arc;

use anyhow::{Result, bail};
use stillframe_cli::{Saved, note, say};
use stillframe_client::Client;
use stillframe_client::history::Time;
use stillframe_core::roster::Edit;
use stillframe_core::roster::pools::{Pool, PoolEdit};
use stillframe_core::{NodeId, Roster, Snapshot};
use stillframe_reserve::{Objection, Seen, Usage, objection, oversold};

use crate::commands::pools::{is_cut, period_text};

/// A report names no more ranges of periods than this.
const NAMED_MAX: usize = 20;

/// C5: refuses the last change of `next` if a scan speaks against its `--free-from`, or against an old
/// pool's first `--calendar` or `--open-until`.
pub async fn check_word(next: &Roster, client: &Client, is_first_try: bool) -> Result<()> {
    let outcome = match is_first_try {
        true => "was not submitted",
        false => "may come into force by an earlier try. It was not sent again",
    };
    let mut edits = next.changes().last().into_iter().flat_map(|it| &it.change.edits);
    let has_word = edits
        .any(|it| matches!(it, Edit::Pool(PoolEdit::FreeFrom { .. } | PoolEdit::Calendar { .. })));
    let Some(current) = next.earlier(next.number() - 1) else { return Ok(()) };
    let mut pools = current.pools().all().iter().zip(next.pools().all());
    if !has_word && !pools.any(|(was, it)| was.open_until.is_none() && it.open_until.is_some()) {
        return Ok(());
    }
    let saved = match scan_under(&current, next, client).await {
        Ok(Some(saved)) => saved,
        // The change is in force already.
        Ok(None) => return Ok(()),
        Err(error) => bail!(
            "roster {} {outcome}, for its periods could not be compared with the fleet's \
             sales. Try again, or if you are sure of it, run `stillframe roster submit \
             --trust-free-from`. The scan failed: {error:#}",
            next.number()
        ),
    };
    let Some(seen) = Seen::of(current.into(), &saved.snapshot, None) else { return Ok(()) };
    // The same hour could be sold again under its new number.
    for (was, pool) in seen.roster.pools().all().iter().zip(next.pools().all()) {
        let Some(calendar) = pool.calendar.filter(|_| was.calendar.is_none()) else { continue };
        let now = *calendar.on_sale(Time::now().0 / 1000).start();
        let sold = Usage::of(&seen, was, 0).periods.map(|it| *it.end());
        if let Some(sold) = sold.filter(|sold| sold.abs_diff(now) > now / 50) {
            bail!(
                "roster {} {outcome}: pool {} has sales in period {sold}, and by that calendar the \
                 present one is {now}. Run `stillframe roster withdraw`, and give the length by which \
                 its periods count from 1970, or make a new pool. If all those sales are over, run \
                 `stillframe roster submit --trust-free-from`",
                next.number(),
                pool.terms.name
            );
        }
    }
    for pool in next.pools().all() {
        if let Some(objection) = objection(&seen, pool, Time::now().0 / 1000) {
            bail!(
                "roster {} {outcome}: {}. To sign another, first run `stillframe roster withdraw`. If \
                 you are sure of yours, run `stillframe roster submit --trust-free-from`",
                next.number(),
                explain(objection, pool, next)
            );
        }
    }
    Ok(())
}

/// Why the `--free-from`, or the first `--open-until` of a `pool` that has one, is not taken.
pub fn explain(
    Objection { free, sale, earliest }: Objection,
    pool: &Pool,
    roster: &Roster,
) -> String {
    let name = &pool.terms.name;
    let [given, wanted] = [free, earliest].map(|period| match pool.open_until {
        Some(_) => format!("--open-until {}", period.saturating_sub(1)),
        None => format!("--free-from {name}={period}"),
    });
    let why = match (sale, pool.calendar) {
        (None, None) => {
            return format!(
                "{given} cannot be checked, for no other site lists a claim on pool {name}"
            );
        }
        (Some((slot, sold)), calendar) if calendar.is_none() || earliest - 1 == sold => {
            format!("slot {} has a claim on period {sold}", roster.title(slot))
        }
        _ => format!("its calendar has period {} on sale", earliest - 1),
    };
    format!(
        "{given} looks too early for pool {name}, for {why}. Later ones may have been sold too, and \
         their claims erased, so give {wanted} or more"
    )
}

/// A checked scan of all slots, unless the fleet is under another roster than `current`.
async fn scan_under(current: &Roster, newest: &Roster, client: &Client) -> Result<Option<Saved>> {
    // The operator's pass shows only slots that are asked for. A choice of all is the whole view.
    let all = client.clone().with_slots((0..current.slots() as NodeId).collect());
    let mut view = all.with_proofs(true).scan().await?;
    let Some(proof) = view.proof.as_mut().filter(|it| it.roster == current.number()) else {
        return Ok(None);
    };
    (view.chosen, proof.path) = (None, None);
    Saved::check(view, newest).map(Some)
}

/// Says which periods are oversold in each pool that has a lower limit than under `before`. The `roster`
/// is in force, so no grant can be added to them.
pub async fn report_oversold(
    before: &Roster,
    roster: &Roster,
    client: impl AsyncFn() -> Option<Client>,
) {
    let pools = before.pools().all().iter().zip(roster.pools().all());
    let cut = Vec::from_iter(pools.filter(|(was, pool)| is_cut(was, pool)));
    if cut.is_empty() {
        return;
    }
    let seen = async { seen_under(roster, &client().await?).await };
    let Some((seen, _)) = seen.await else {
        return note!(
            "warning: the sales could not be read. `stillframe pools NAME` shows what is oversold"
        );
    };
    for (was, pool) in cut {
        let mut over = oversold(&seen, pool);
        over.retain(|(period, _)| pool.limit_in(*period) < was.limit_in(*period));
        let name = &pool.terms.name;
        if over.is_empty() {
            say!("Pool {name}: the lower limit has room for all that is sold.");
            continue;
        }
        say!("Pool {name}: {} period(s) are now OVERSOLD, until sites give some back:", over.len());
        let ranges = over.chunk_by(|a, b| a.0 + 1 == b.0 && a.1 == b.1);
        for range in ranges.clone().take(NAMED_MAX) {
            let [first, last] =
                [range[0], range[range.len() - 1]].map(|it| period_text(pool, it.0));
            match range.len() {
                1 => say!("  period {first}, by {}", range[0].1),
                _ => say!("  periods {first} to {last}, by {}", range[0].1),
            }
        }
        if ranges.count() > NAMED_MAX {
            say!("  `stillframe pools {name} --from {}` shows the rest", over[0].0);
        }
    }
}

/// The claims in a checked scan under `roster`, and its view.
pub async fn seen_under(roster: &Roster, client: &Client) -> Option<(Seen, Arc<Snapshot>)> {
    let snapshot = scan_under(roster, roster, client).await.ok()??.snapshot;
    Some((Seen::of(roster.follow(&[]).ok()?.into(), &snapshot, None)?, snapshot))
}
