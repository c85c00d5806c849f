//! One site's claims on one period of one pool, as the views so far have shown them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Key, ViewName};
use crate::bid::Tag;
use crate::claims::Claims;
use crate::held::Held;
use crate::legs::sum;
use crate::{Amount, Name, Place, Seen, Stage};

/// So many claims keep their lines after they have left the list, since a disaster
/// may put them back. Of the others only sums stay, so an account grows only with its site's list.
pub(super) const UNLISTED_MAX: usize = 16;

/// What a view shows of one bid in one period.
struct Claim {
    tag: Tag,
    stage: Stage,
    amount: Amount,
    /// What it held before it was given back, if its site still says.
    first: Option<Amount>,
    /// It stays on the list when the period is dropped, with a 0 there. A reservation does not.
    outlives_period: bool,
    /// The list itself does not say whether its 0 is an amount.
    is_unknown: bool,
    /// Its site says that it was granted. What stays of one that was given back may never have been.
    is_granted: bool,
    /// It was given back in a list of wire version 8, which does not say whether it was granted. Nothing stays of
    /// one that is undecided, so it was, unless a process had taken it over.
    is_granted_unless_unsure: bool,
    /// Its site may have forgotten some claim on the period, whose id is then free for a new one.
    may_reuse_id: bool,
    /// Its site says that no caller has been told of a grant.
    is_untold: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Standing {
    /// It has been merged or forgotten.
    Unlisted,
    Listed,
    /// Its site has dropped the period, so a 0 that its bid shows there is no amount. That holds also
    /// under a new key, whose list no longer says what was dropped.
    Closed,
    /// It went in a disaster, so its caller may claim it again.
    Lost,
    /// It is listed with an amount that had been given back whole, since a disaster has undone that.
    Restored,
}

/// One claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Line {
    tag: Tag,
    /// The most that it was seen to hold, and a view that shows that.
    claimed: (Amount, ViewName),
    /// What it holds since its site marked it as granted or given back, and a view that shows that.
    kept: Option<(Amount, ViewName)>,
    /// When it was first seen, its site had forgotten what it held before it was given back. Or its id
    /// may have made another claim since.
    was_missed: bool,
    /// Its site will not withdraw it, so it leaves the list only by being merged or forgotten.
    is_final: bool,
    standing: Standing,
    /// A view that shows it as granted. Without one, what it holds is undecided.
    granted: Option<ViewName>,
}

impl Line {
    fn of(claim: &Claim, view: ViewName) -> Self {
        let (tag, was_missed) =
            (claim.tag, claim.stage == Stage::GivenBack && claim.first.is_none());
        let (claimed, standing) = ((claim.amount, view), Standing::Listed);
        Self { tag, claimed, kept: None, was_missed, is_final: false, standing, granted: None }
    }

    fn observe(&mut self, claim: &Claim, view: ViewName) {
        let is_blank = match self.standing {
            Standing::Listed | Standing::Restored => false,
            Standing::Closed => claim.amount == 0 && claim.outlives_period,
            Standing::Unlisted | Standing::Lost => claim.is_unknown,
        };
        if is_blank {
            return;
        }
        // A later view is no proof that it was listed before it was merged, nor one that has no amount for it.
        let keeps_proof = self.is_final || claim.is_unknown;
        let is_granted = claim.is_granted || claim.is_granted_unless_unsure && !self.is_final;
        (self.standing, self.is_final) = (Standing::Listed, claim.stage.since().is_none());
        self.granted = self.granted.or(is_granted.then_some(view));
        let is_decided = matches!(claim.stage, Stage::Granted | Stage::GivenBack);
        // A refused id may be tried again with another amount, between two views.
        let amount = claim.first.unwrap_or(claim.amount);
        let is_whole = claim.stage != Stage::GivenBack || claim.first.is_some();
        let is_news = amount != self.claimed.0 || !keeps_proof;
        if self.kept.is_none() && is_whole && is_news || amount > self.claimed.0 {
            self.claimed = (amount, view);
        }
        // A disaster can undo a give-back, which its caller still keeps to.
        if is_decided && self.kept.is_none_or(|(kept, _)| claim.amount < kept) {
            self.kept = Some((claim.amount, view));
        }
        // It may as well be a new claim, whose id was forgotten and used again unseen.
        if self.is_exceeded_by(claim) {
            (self.standing, self.was_missed) = (Standing::Restored, true);
        }
    }

    /// Whether it holds nothing, and yet the claim holds something, or first held another amount.
    fn is_exceeded_by(&self, claim: &Claim) -> bool {
        let has_other_first = claim.first.is_some_and(|it| it > 0 && it != self.claimed.0);
        self.held() == 0 && (claim.amount > 0 || has_other_first && self.kept.is_some())
    }

    fn is_listed(&self) -> bool {
        !matches!(self.standing, Standing::Unlisted | Standing::Lost)
    }

    fn held(&self) -> Amount {
        self.kept.unwrap_or(self.claimed).0
    }

    fn balance(&self) -> Balance {
        match self.kept {
            Some((kept, _)) => {
                let given_back = self.claimed.0.saturating_sub(kept);
                let (kept, undecided) = if self.granted.is_some() { (kept, 0) } else { (0, kept) };
                Balance {
                    given_back,
                    kept,
                    undecided,
                    is_partial: self.was_missed,
                    ..Balance::default()
                }
            }
            None => Balance { undecided: self.claimed.0, ..Balance::default() },
        }
    }

    fn proofs(&self) -> impl Iterator<Item = ViewName> + use<> {
        self.kept.into_iter().chain([self.claimed]).map(|(_, view)| view).chain(self.granted)
    }
}

/// The totals of some accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balance {
    pub given_back: Amount,
    pub kept: Amount,
    /// Claims that are not marked as granted or given back. Any of them may have been granted.
    pub undecided: Amount,
    /// A site forgot or merged some claim before any view showed it, so `given_back` may be too low.
    /// A [`Miss`](super::Miss) says that too.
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

/// One site's claims on one period of one pool. An archive's index stores this encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub(super) lines: Vec<Line>,
    /// The sums of the claims that have no line any more.
    settled: Option<Balance>,
    /// What the site has merged of claims that no view showed, and a view that shows that.
    unseen: Option<(Amount, ViewName)>,
    /// The view that shows why a bid's 0 is no amount.
    closed: Option<ViewName>,
    /// The last view that it was shown.
    last: Option<ViewName>,
    /// The sum of the claims that left the list undecided, or at least of those that wait. Release 0.5.0 called
    /// those undecided.
    withdrawn: Amount,
    is_doubtful: bool,
}

#[derive(BorshDeserialize)]
struct ReleasedLine {
    tag: Tag,
    claimed: (Amount, ViewName),
    kept: Option<(Amount, ViewName)>,
    was_missed: bool,
    is_final: bool,
    is_listed: bool,
}

impl From<ReleasedLine> for Line {
    fn from(
        ReleasedLine { tag, claimed, kept, was_missed, is_final, is_listed }: ReleasedLine,
    ) -> Self {
        let standing = if is_listed { Standing::Listed } else { Standing::Unlisted };
        Self { tag, claimed, kept, was_missed, is_final, standing, granted: kept.map(|it| it.1) }
    }
}

/// An account as the index of release 0.5.0 has it.
#[derive(BorshDeserialize)]
pub struct ReleasedAccount {
    lines: Vec<ReleasedLine>,
    merged: Option<(Amount, ViewName)>,
    merged_given_back: Amount,
    is_doubtful: bool,
}

impl From<ReleasedAccount> for Account {
    /// It is partial, since that release could take a dropped period for a give-back.
    fn from(
        ReleasedAccount { lines, merged, merged_given_back, is_doubtful }: ReleasedAccount,
    ) -> Self {
        let settled =
            Balance { given_back: merged_given_back, is_partial: true, ..Balance::default() };
        let lines = lines.into_iter().map(Line::from).collect();
        let mut account = Self { lines, settled: Some(settled), is_doubtful, ..Self::default() };
        let (merged, view) = merged.unwrap_or_default();
        account.note_merged(merged, view, |it| !it.is_listed());
        account
    }
}

impl Account {
    /// Takes in what `seen` shows, whose name is `view`. `follows` is false if a disaster came since the view `before`,
    /// so that a claim which is gone may be lost, and not refused.
    ///
    /// Returns more views that prove it, which [`Account::proofs`] will not list.
    pub fn observe(
        &mut self,
        key: Key,
        seen: &Seen,
        [before, view]: [ViewName; 2],
        follows: bool,
    ) -> Vec<ViewName> {
        let place = (key.pool, key.period);
        let Some(claims) = seen.listed(key.slot) else {
            self.is_doubtful |= !self.is_empty();
            return Vec::new();
        };
        let may_reuse_id = seen.is_crowded_under_version_8(key.slot)
            || claims.forgotten.lapses.iter().any(|it| (it.first..=it.last).contains(&key.period));
        let listed = BTreeMap::from_iter(claims.at(place).map(|(name, bid, amount)| {
            let (tag, first) = (name.tag, bid.first.as_ref().and_then(|legs| legs.at(place)));
            let outlives_period = name.place.is_none();
            let is_unknown = claims.held(bid, place) == Some(Held::Unknown);
            let is_granted =
                bid.stage == Stage::Granted || bid.stage == Stage::GivenBack && !bid.is_unproven;
            (
                tag,
                Claim {
                    is_granted,
                    is_granted_unless_unsure: bid.stage == Stage::GivenBack
                        && !bid.is_of_earlier_key
                        && !seen.needs_version_9(key.slot),
                    may_reuse_id,
                    is_untold: bid.is_marked_first,
                    tag,
                    stage: bid.stage,
                    // One that has stepped back was not granted, and its caller may have been refused.
                    amount: if bid.stage.counts() { amount } else { 0 },
                    first,
                    outlives_period,
                    is_unknown,
                },
            )
        }));
        let waiting = claims.at(place).filter(|it| !it.1.stage.counts()).map(|it| it.2);
        self.withdrawn = self.withdrawn.max(sum(waiting));
        // What a disaster brings back counts by what had left the list before it, so both sides are proofs.
        let both_sides = self.last.replace(view).map(|last| [last, view]).into_iter().flatten();
        let mut proofs = Vec::from_iter(both_sides.clone().filter(|_| !follows));
        self.close(claims, place, view);
        if claims.has_dropped(place) {
            return proofs;
        }
        let has_lost_mark = follows && self.unmark(&listed);
        // Another account's proof may show the mark, so this one stays for the sake of its own.
        has_lost_mark.then(|| self.settled.get_or_insert_default());
        self.unlist(&listed, follows);
        // Two claims with one id may look the same in the views that prove their amounts.
        if self.list(&listed, view, follows) || has_lost_mark {
            // Without the view before, an earlier disaster would seem to have brought the first claim back.
            proofs.extend(both_sides.chain([before]));
        }
        let merged = claims.merged.get(&place).map_or(0, |it| it.amount);
        self.note_merged(merged, view, |it| !it.is_listed() || !listed.contains_key(&it.tag));
        let pool = seen.roster.pools().numbered(key.pool);
        let rating = pool.map_or(0, |it| it.highest_rating(key.slot));
        self.is_doubtful |= seen.claims(key.slot).is_none() || self.balance().kept > rating;
        proofs.extend(self.settle(&listed, view));
        proofs
    }

    /// Closes all lines if the period was dropped, and else those whose bids a new key has cut it from.
    fn close(&mut self, claims: &Claims, place: Place, view: ViewName) {
        let is_dropped = claims.has_dropped(place);
        for line in self
            .lines
            .iter_mut()
            .filter(|it| matches!(it.standing, Standing::Listed | Standing::Restored))
        {
            let bid = claims.bids.get(&Name { place: None, tag: line.tag });
            if is_dropped || bid.is_some_and(|it| it.is_cut && it.legs.at(place).is_none()) {
                line.standing = Standing::Closed;
                self.closed = bid.map(|_| view).or(self.closed);
            }
        }
    }

    /// Forgets the marks that landed after their processes had ended, and that the next ones have hidden (C3).
    /// Returns whether there was any.
    fn unmark(&mut self, listed: &BTreeMap<Tag, Claim>) -> bool {
        let mut has_any = false;
        for line in self.lines.iter_mut().filter(|it| it.standing == Standing::Listed) {
            let is_untold = listed.get(&line.tag).is_some_and(|it| it.is_untold);
            if is_untold && line.kept.take_if(|(kept, _)| *kept > 0).is_some() {
                (line.granted, has_any) = (None, true);
            }
        }
        has_any
    }

    fn unlist(&mut self, listed: &BTreeMap<Tag, Claim>, follows: bool) {
        self.lines.retain_mut(|line| {
            // A site may forget a claim that holds nothing, and its id then makes a new one.
            let stays = match listed.get(&line.tag) {
                Some(claim) => {
                    let may_be_new = follows
                        && line.is_listed()
                        && line.standing != Standing::Restored
                        && line.is_exceeded_by(claim);
                    // A process may also take a claim over from before its give-back had landed (C3).
                    let may_be_old = matches!(claim.stage, Stage::Unsure | Stage::Granted)
                        && (claim.amount == line.claimed.0 || line.was_missed);
                    line.was_missed |= may_be_new && may_be_old;
                    let is_likely_new = claim.stage == Stage::Granted && claim.may_reuse_id;
                    !may_be_new || may_be_old && !is_likely_new
                }
                None => line.standing == Standing::Closed,
            };
            if stays || !line.is_listed() {
                return true;
            }
            if follows && line.standing == Standing::Listed && !line.is_final && line.kept.is_none()
            {
                self.withdrawn = sum([self.withdrawn, line.claimed.0]);
                return false;
            }
            line.standing = if follows { Standing::Unlisted } else { Standing::Lost };
            true
        });
    }

    /// Returns whether a new claim has the id of an earlier one.
    fn list(&mut self, listed: &BTreeMap<Tag, Claim>, view: ViewName, follows: bool) -> bool {
        let mut new = BTreeMap::from_iter(listed);
        for line in
            self.lines.iter_mut().rev().filter(|it| it.is_listed() || it.held() > 0 || !follows)
        {
            if let Some(claim) = new.remove(&line.tag) {
                line.observe(claim, view);
            }
        }
        // A claim that a disaster has brought back may be in those sums already.
        if let Some(settled) = &mut self.settled {
            settled.is_partial |= !follows && !new.is_empty();
        }
        new.retain(|_, it| !it.is_unknown);
        let has_reuse = self.lines.iter().any(|it| new.contains_key(&it.tag));
        self.lines.extend(new.into_values().map(|claim| {
            let mut line = Line::of(claim, view);
            line.observe(claim, view);
            line
        }));
        has_reuse
    }

    /// `merged` stands for the lines that `have_left` the list, and perhaps for more.
    fn note_merged(&mut self, merged: Amount, view: ViewName, have_left: impl Fn(&Line) -> bool) {
        let Balance { kept, undecided, .. } = self.settled.unwrap_or_default();
        let known = self.lines.iter().filter(|it| have_left(it)).map(Line::held);
        let unseen = merged.saturating_sub(sum(known.chain([kept, undecided])));
        if unseen > self.unseen.unwrap_or_default().0 {
            self.unseen = Some((unseen, view));
        }
    }

    /// Keeps only the sums of the oldest lines that have left the list, and returns their proofs.
    fn settle(&mut self, listed: &BTreeMap<Tag, Claim>, view: ViewName) -> Vec<ViewName> {
        let has_left = |it: &Line| match it.standing {
            Standing::Unlisted => true,
            Standing::Closed => !listed.contains_key(&it.tag),
            Standing::Listed | Standing::Restored | Standing::Lost => false,
        };
        let mut excess =
            self.lines.iter().filter(|it| has_left(it)).count().saturating_sub(UNLISTED_MAX);
        let is_over = |line: &mut Line| {
            let is_oldest = excess > 0 && has_left(line);
            excess -= usize::from(is_oldest);
            is_oldest
        };
        let mut proofs = Vec::new();
        for line in self.lines.extract_if(.., is_over) {
            self.settled.get_or_insert_default().add(line.balance());
            // Its id may be used again, and this view shows that it had gone.
            proofs.extend(line.proofs().chain((line.held() == 0).then_some(view)));
        }
        proofs
    }

    /// Whether some claims have no line any more, so that [`Account::proofs`] lacks their views.
    pub fn has_sums(&self) -> bool {
        self.settled.is_some_and(|it| it.claimed() > 0 || it.undecided > 0)
    }

    pub fn is_empty(&self) -> bool {
        self.lines.is_empty() && self.unseen.is_none() && self.settled.is_none()
    }

    pub fn balance(&self) -> Balance {
        let mut all = self.settled.unwrap_or_default();
        let (unseen, _) = self.unseen.unwrap_or_default();
        let (is_partial, is_doubtful) = (unseen > 0, self.is_doubtful);
        all.add(Balance { kept: unseen, is_partial, is_doubtful, ..Balance::default() });
        self.lines.iter().for_each(|line| all.add(line.balance()));
        all
    }

    /// What is undecided of claims that were given back in part.
    pub fn unproven(&self) -> Amount {
        sum(self.lines.iter().filter(|it| it.kept.is_some()).map(|it| it.balance().undecided))
    }

    /// What may be undecided to someone who has seen these views and others. A claim can be withdrawn
    /// or lost in a view that proves no amount.
    pub fn undecided(&self) -> RangeInclusive<Amount> {
        let sure = self.lines.iter().filter(|it| it.is_final).map(|it| it.balance().undecided);
        sum(sure)..=sum([self.balance().undecided, self.withdrawn])
    }

    /// With those that [`Account::observe`] has returned, the views from which its balance can be
    /// worked out again.
    pub fn proofs(&self) -> BTreeSet<ViewName> {
        let others = self.unseen.map(|(_, view)| view).into_iter().chain(self.closed);
        self.lines.iter().flat_map(Line::proofs).chain(others).collect()
    }
}
