//! What each site has claimed, given back and kept, worked out from a series of views.
//!
//! Sites forget what was given back and drop old periods, once they need the room. So an [`Account`] remembers
//! what earlier views showed. All of it is the site's own word (C7), which a quorum has certified.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_kernel::NodeId;

use crate::bid::Tag;
use crate::claims::{CLAIMS_A_PERIOD_MAX, Claims};
use crate::legs::sum;
use crate::{Amount, Bid, Name, Period, Place, Seen, Stage};

/// The caller's name for a view.
pub type ViewName = u64;

/// An account merges the claims that its site no longer lists once it has more than this many.
const LINES_MAX: usize = 4 * CLAIMS_A_PERIOD_MAX;

/// Names an [`Account`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub pool: u16,
    pub period: Period,
    pub slot: NodeId,
}

fn listers(earlier: Option<&Seen>, seen: &Seen) -> BTreeSet<NodeId> {
    earlier.into_iter().chain([seen]).flat_map(Seen::listers).collect()
}

/// The accounts for which `seen` shows something else than `earlier`, or anything if there is none.
/// Those include all that a site lists when its key is caught lying.
pub fn changed(earlier: Option<&Seen>, seen: &Seen) -> BTreeSet<Key> {
    let mut keys = BTreeSet::new();
    for slot in listers(earlier, seen) {
        let (old, Some(new)) = (earlier.and_then(|it| it.listed(slot)), seen.listed(slot)) else {
            continue;
        };
        let was_believed = earlier.is_some_and(|it| it.claims(slot).is_some());
        let is_caught = was_believed && seen.claims(slot).is_none();
        if !is_caught && old.is_some_and(|old| std::ptr::eq(old, new)) {
            continue;
        }
        let (pools, none) = (seen.roster.pools(), Claims::default());
        let is_in = |pool| pools.numbered(pool).is_some_and(|it| it.highest_rating(slot) > 0);
        let old = old.unwrap_or(&none);
        let places = [(old, new), (new, old)]
            .into_iter()
            .flat_map(|(one, other)| only_in(one, if is_caught { &none } else { other }));
        keys.extend(places.filter(|it| is_in(it.0)).map(|(pool, period)| Key {
            pool,
            period,
            slot,
        }));
    }
    keys
}

/// Some periods of one site, in which the ledger may lack a claim or a give-back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Miss {
    pub pool: u16,
    pub slot: NodeId,
    pub periods: RangeInclusive<Period>,
}

/// Where sites have forgotten what neither `earlier` nor `seen` shows. A list of wire version 8 does not say
/// that. So `after_gap`, all its periods count, if it has changed and may have lacked room.
pub fn missed(earlier: Option<&Seen>, seen: &Seen, after_gap: bool) -> Vec<Miss> {
    let (mut misses, none) = (Vec::new(), Claims::default());
    for slot in listers(earlier, seen) {
        let old = earlier.and_then(|it| it.listed(slot)).unwrap_or(&none);
        let Some(new) = seen.listed(slot).filter(|new| !std::ptr::eq(old, *new)) else { continue };
        let is_unsure = after_gap
            && (earlier.into_iter().chain([seen]).any(|it| it.is_crowded_under_version_8(slot))
                || !seen.needs_version_9(slot) && old.dropped != new.dropped);
        for pool in seen.roster.pools().of(slot).map(|it| it.number) {
            let spans = |claims: &Claims| claims.dropped.get(&pool).cloned().unwrap_or_default().0;
            let mut ranges = Vec::from_iter(new.forgotten.since(old.forgotten.turns));
            if is_unsure {
                let dropped = spans(new).into_iter().filter(|it| !spans(old).contains(it));
                let listed = old.periods(pool).chain(new.periods(pool)).map(|it| (it, it));
                ranges.extend(listed.chain(dropped).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))));
            }
            // The site could change nothing in the past that it had dropped by then.
            let lowest = old.periods(pool).min().unwrap_or(Period::MAX);
            let past = spans(old).first().map(|it| it.0..it.1.saturating_add(1).min(lowest));
            let clip =
                |first| past.clone().filter(|it| it.contains(&first)).map_or(first, |it| it.end);
            let ranges = ranges.into_iter().map(|(first, last)| clip(first)..=last);
            misses.extend(ranges.filter(|it| !it.is_empty()).map(|periods| Miss {
                pool,
                slot,
                periods,
            }));
        }
    }
    misses
}

/// The places of the claims that `other` lacks, or has otherwise.
fn only_in<'a>(claims: &'a Claims, other: &'a Claims) -> impl Iterator<Item = Place> + 'a {
    let differs = |(name, bid): &(&Name, &Bid)| {
        other.bids.get(name).is_none_or(|it| (it.stage, &it.legs) != (bid.stage, &bid.legs))
            || bid.first.is_some() && other.bids[name].first != bid.first
    };
    let listed = claims.bids.iter().filter(differs).flat_map(|(_, bid)| bid.legs.places());
    let merged = claims.merged.iter().filter(|(place, it)| other.merged.get(place) != Some(it));
    listed.map(|(place, _)| place).chain(merged.map(|(place, _)| *place))
}

/// Whether any site still lists the period.
pub fn is_listed(seen: &Seen, pool: u16, period: Period) -> bool {
    let mut lists = seen.listers().filter_map(|slot| seen.listed(slot));
    let place = (pool, period);
    lists.any(|claims| claims.merged.contains_key(&place) || claims.at(place).next().is_some())
}

/// Whether the site has dropped the period, so that no later view changes its account.
pub fn is_closed(seen: &Seen, key: Key) -> bool {
    seen.listed(key.slot).is_some_and(|it| it.has_dropped((key.pool, key.period)))
}

/// What a view shows of one bid in one period.
struct Claim {
    tag: Tag,
    stage: Stage,
    amount: Amount,
    /// What it held before it was given back, if its site still says.
    first: Option<Amount>,
}

/// One claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Line {
    tag: Tag,
    /// The most that it was seen to hold, and a view that shows that.
    claimed: (Amount, ViewName),
    /// What it holds since its site marked it as granted or given back, and a view that shows that.
    kept: Option<(Amount, ViewName)>,
    /// When it was first seen, its site had forgotten what it held before it was given back.
    was_missed: bool,
    /// Its site will not withdraw it, so it leaves the list only by being merged or forgotten.
    is_final: bool,
    is_listed: bool,
}

impl Line {
    fn of(claim: &Claim, view: ViewName) -> Self {
        let (tag, was_missed) =
            (claim.tag, claim.stage == Stage::GivenBack && claim.first.is_none());
        let claimed = (claim.amount, view);
        Self { tag, claimed, kept: None, was_missed, is_final: false, is_listed: true }
    }

    fn observe(&mut self, claim: &Claim, view: ViewName) {
        (self.is_listed, self.is_final) = (true, claim.stage.since().is_none());
        let is_decided = matches!(claim.stage, Stage::Granted | Stage::GivenBack);
        // A refused id may be tried again with another amount, between two views.
        let amount = claim.first.unwrap_or(claim.amount);
        let is_whole = claim.stage != Stage::GivenBack || claim.first.is_some();
        if self.kept.is_none() && is_whole || amount > self.claimed.0 {
            self.claimed = (amount, view);
        }
        // A disaster can undo a give-back, which its caller still keeps to.
        if is_decided && self.kept.is_none_or(|(kept, _)| claim.amount < kept) {
            self.kept = Some((claim.amount, view));
        }
    }

    fn held(&self) -> Amount {
        self.kept.unwrap_or(self.claimed).0
    }
}

/// One site's claims on one period of one pool. Archives store this encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    lines: Vec<Line>,
    /// The sum of the claims that the site has merged, and a view that shows it.
    merged: Option<(Amount, ViewName)>,
    /// What had been given back of the lines that were merged here.
    merged_given_back: Amount,
    is_doubtful: bool,
}

/// The totals of some accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    pub given_back: Amount,
    pub kept: Amount,
    /// Claims that are not marked as granted or given back. Any of them may have been granted.
    pub undecided: Amount,
    /// A site forgot or merged some claim before any view showed it, so `given_back` may be too low.
    /// A [`Miss`] says that too.
    pub is_partial: bool,
    /// A site has listed more than its rating, or its key was caught lying.
    pub is_doubtful: bool,
}

impl Balance {
    pub fn claimed(&self) -> Amount {
        sum([self.kept, self.given_back])
    }

    pub fn add(&mut self, other: Self) {
        self.given_back = sum([self.given_back, other.given_back]);
        self.kept = sum([self.kept, other.kept]);
        self.undecided = sum([self.undecided, other.undecided]);
        self.is_partial |= other.is_partial;
        self.is_doubtful |= other.is_doubtful;
    }
}

impl Account {
    /// Takes in what `seen` shows. `follows` is false if a disaster came between it and the last view,
    /// so that a claim which is gone may be lost, and not refused.
    pub fn observe(&mut self, key: Key, seen: &Seen, view: ViewName, follows: bool) {
        let Some(claims) = seen.listed(key.slot) else { return };
        let place = (key.pool, key.period);
        if claims.has_dropped(place) {
            return;
        }
        let merged = claims.merged.get(&place).map_or(0, |it| it.amount);
        let listed = Vec::from_iter(claims.at(place).map(|(name, bid, amount)| {
            let first = bid.first.as_ref().and_then(|legs| legs.at(place));
            Claim { tag: name.tag, stage: bid.stage, amount, first }
        }));
        self.lines.retain_mut(|line| {
            // A site may forget a claim that holds nothing, and its id then makes a new one.
            let is_reused = |it: &Claim| {
                follows && line.held() == 0 && it.amount > 0 && it.stage != Stage::Unsure
            };
            let stays = listed.iter().any(|it| it.tag == line.tag && !is_reused(it));
            let has_left = line.is_listed && !stays;
            line.is_listed &= !has_left;
            !(has_left && follows && !line.is_final && line.kept.is_none())
        });
        for claim in &listed {
            let is_same = |it: &Line| it.tag == claim.tag && (it.is_listed || it.held() > 0);
            let at = self.lines.iter().position(is_same).unwrap_or_else(|| {
                self.lines.push(Line::of(claim, view));
                self.lines.len() - 1
            });
            self.lines[at].observe(claim, view);
        }
        if merged > self.merged.unwrap_or_default().0 {
            self.merged = Some((merged, view));
        }
        if self.lines.len() > LINES_MAX {
            let given_back = self.balance().given_back;
            self.lines.retain(|line| line.is_listed);
            self.merged_given_back = 0;
            self.merged_given_back = given_back.saturating_sub(self.balance().given_back);
        }
        let pool = seen.roster.pools().numbered(key.pool);
        let rating = pool.map_or(0, |it| it.highest_rating(key.slot));
        self.is_doubtful |= seen.claims(key.slot).is_none() || self.balance().kept > rating;
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.merged.is_none()
    }

    pub fn balance(&self) -> Balance {
        let unlisted = sum(self.lines.iter().filter(|it| !it.is_listed).map(Line::held));
        let unseen = self.merged.unwrap_or_default().0.saturating_sub(unlisted);
        let mut all = Balance {
            given_back: self.merged_given_back,
            kept: unseen,
            undecided: 0,
            is_partial: unseen > 0,
            is_doubtful: self.is_doubtful,
        };
        for Line { claimed: (claimed, _), kept, was_missed, .. } in &self.lines {
            all.add(match *kept {
                Some((kept, _)) => {
                    let given_back = claimed.saturating_sub(kept);
                    Balance { given_back, kept, is_partial: *was_missed, ..Balance::default() }
                }
                None => Balance { undecided: *claimed, ..Balance::default() },
            });
        }
        all
    }

    /// The views from which its balance can be worked out again.
    pub fn proofs(&self) -> BTreeSet<ViewName> {
        let lines = self.lines.iter().flat_map(|line| line.kept.into_iter().chain([line.claimed]));
        lines.chain(self.merged).map(|(_, view)| view).collect()
    }
}

#[cfg(test)]
mod tests;
