//! Checks a saved ledger against the scans that were saved with it.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use stillframe_client::history::{Amounts, Ledger};
use stillframe_core::{NodeId, Roster};
use stillframe_reserve::Seen;
use stillframe_reserve::ledger::{Account, Balance, Key, replay};

use crate::display::escape;
use crate::history::{VIEW_PREFIX, view_name};

/// What the scans show of some accounts.
#[derive(Clone, Copy, Default)]
struct Shown {
    balance: Balance,
    /// The least and the most that a true ledger can have as undecided.
    undecided: (u64, u64),
    unproven: u64,
}

impl Shown {
    fn add(&mut self, account: &Account) {
        let (range, (least, most)) = (account.undecided(), self.undecided);
        self.balance.add(account.balance());
        self.unproven = self.unproven.saturating_add(account.unproven());
        self.undecided = (least.saturating_add(*range.start()), most.saturating_add(*range.end()));
    }

    /// Checks the amounts, and adds the marks that the scans show. No scan can take one away.
    fn check(&self, whom: &str, stated: &mut Amounts) -> Result<()> {
        let Self { balance, undecided: (least, most), unproven } = *self;
        // Release 0.5.0 saved that as kept, though no view shows its grant.
        if stated.kept.checked_sub(unproven) == Some(balance.kept) {
            (stated.kept, stated.claimed) = (balance.kept, stated.claimed.saturating_sub(unproven));
            stated.undecided = stated.undecided.saturating_add(unproven);
        }
        ensure!(
            (stated.claimed, stated.given_back, stated.kept)
                == (balance.claimed(), balance.given_back, balance.kept),
            "for {whom}, the folder's scans show {} given back and {} kept, and it says {} and {} of {}",
            balance.given_back,
            balance.kept,
            stated.given_back,
            stated.kept,
            stated.claimed
        );
        ensure!(
            (least..=most).contains(&stated.undecided),
            "for {whom}, the folder's scans show from {least} to {most} undecided, and it says {}",
            stated.undecided
        );
        stated.partial |= balance.is_partial;
        stated.doubtful |= balance.is_doubtful;
        Ok(())
    }
}

/// Works the ledger's amounts out again, from `scans` as [`replay`] takes them. Returns it with each
/// mark that it has anywhere, or that they show.
pub fn check<'a>(
    mut ledger: Ledger,
    scans: impl Iterator<Item = (&'a Seen, usize)>,
    roster: &Roster,
) -> Result<Ledger> {
    let pool = roster.pools().named(&ledger.pool).context("the roster lacks its pool")?.number;
    let is_in_range = |key: &Key| {
        key.pool == pool && key.period.checked_sub(ledger.from).is_some_and(|it| it < ledger.count)
    };
    let (mut all, mut sites) = (Shown::default(), BTreeMap::<NodeId, Shown>::new());
    for (key, account) in &replay(scans, is_in_range) {
        all.add(account);
        sites.entry(key.slot).or_default().add(account);
    }
    let mut sums = [0u64; 2];
    for site in &mut ledger.sites {
        let shown = sites.remove(&site.slot).unwrap_or_default();
        shown.check(&format!("site {}", site.slot), &mut site.amounts)?;
        let Amounts { claimed, undecided, partial, doubtful, .. } = site.amounts;
        sums = [sums[0].saturating_add(claimed), sums[1].saturating_add(undecided)];
        ledger.amounts.partial |= partial;
        ledger.amounts.doubtful |= doubtful;
    }
    all.check("all sites", &mut ledger.amounts)?;
    let is_whole = sums == [ledger.amounts.claimed, ledger.amounts.undecided];
    ensure!(is_whole, "it leaves a site out, or lists one twice");
    ledger.amounts.partial |= ledger.gaps.iter().any(|gap| gap.until.is_none());
    Ok(ledger)
}

/// Gives each scan the number of the ledger's set-backs before it, by the time in its file's name. Like all
/// times, those are the archive's word.
pub fn with_set_backs<'a>(
    ledger: &Ledger,
    scans: impl Iterator<Item = (&'a Seen, &'a Path)>,
) -> Vec<(&'a Seen, usize)> {
    let ends = ledger.gaps.iter().filter(|it| it.cause == "set_back").filter_map(|it| it.until);
    let (ends, mut count) = (Vec::from_iter(ends.map(view_name)), 0);
    Vec::from_iter(scans.map(|(seen, path)| {
        let name = path.file_name().and_then(|it| it.to_str());
        if let Some(name) = name.filter(|it| it.starts_with(VIEW_PREFIX)) {
            count = ends.iter().filter(|end| end.as_str() <= name).count();
        }
        (seen, count)
    }))
}

/// The slots of the sites that have a mark.
fn marked(ledger: &Ledger, has_mark: fn(&Amounts) -> bool) -> Vec<NodeId> {
    ledger.sites.iter().filter(|it| has_mark(&it.amounts)).map(|it| it.slot).collect()
}

pub fn to_json(ledger: &Ledger) -> Value {
    let Amounts { claimed, given_back, kept, undecided, partial, doubtful } = ledger.amounts;
    json!({
        "pool": ledger.pool, "from": ledger.from, "count": ledger.count, "claimed": claimed,
        "given_back": given_back, "kept": kept, "undecided": undecided,
        "partial": partial, "partial_sites": marked(ledger, |it| it.partial),
        "doubtful": doubtful, "doubtful_sites": marked(ledger, |it| it.doubtful),
    })
}

pub fn describe(ledger: &Ledger) -> String {
    let Ledger { pool, from, count, amounts, .. } = ledger;
    let Amounts { claimed, given_back, kept, undecided, partial, doubtful } = *amounts;
    let mut words = format!(
        "Pool {}, {count} period(s) from {from}: the scans show {claimed} claimed, {given_back} given \
         back and {kept} kept. They cannot show that no view was left out.\n",
        escape(pool)
    );
    if undecided > 0 {
        words += &format!(
            "  {undecided} more is undecided: it was asked for, and may have been granted.\n"
        );
    }
    let sites = |has_mark| match &marked(ledger, has_mark)[..] {
        [] => String::new(),
        slots => {
            format!(", at site(s) {}", Vec::from_iter(slots.iter().map(u32::to_string)).join(", "))
        }
    };
    if partial {
        words += &format!("  It is partial{}: the amounts may be wrong.\n", sites(|it| it.partial));
    }
    if doubtful {
        let sites = sites(|it| it.doubtful);
        words += &format!(
            "  It is doubtful{sites}: a site listed more than its rating, or was caught lying.\n"
        );
    }
    words
}
