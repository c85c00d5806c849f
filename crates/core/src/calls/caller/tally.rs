//! Counts the signatures that answer one call.
//!
//! Only the total is checked. If it is bad, all heads are told to check their own sums, which they do
//! side by side. The proposer searches only among parts whose senders answer for them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::calls::search::{Finding, Search};
use crate::crypto::{Digest, MultiSignature};
use crate::members::Members;
use crate::message::{Body, Route, SignedCall};
use crate::{Message, Node, NodeId, Time};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sender {
    /// A head's sum. It has checked it if the tally is strict.
    Head(NodeId),
    /// A voter's own share.
    Voter(NodeId),
}

impl Sender {
    pub fn id(self) -> NodeId {
        let (Self::Head(id) | Self::Voter(id)) = self;
        id
    }

    pub fn is_head(self) -> bool {
        matches!(self, Self::Head(_))
    }
}

pub(crate) struct Tally {
    pub(super) call: Arc<SignedCall>,
    pub topic: Digest,
    needed: usize,
    pub opened_at: Time,
    /// The largest from each sender, less those in the search.
    pub(super) parts: BTreeMap<Sender, MultiSignature>,
    /// Everyone that some part claims to hold.
    claimed: Members,
    pub(super) has_news: bool,
    /// Sums count only if their heads have checked them.
    strict: bool,
    search: Search<Sender>,
    /// Senders whose parts have come back from the search.
    cleared: Members,
    /// How long a third of the needed signatures took, and two thirds.
    pub(super) some_took: Option<Duration>,
    pub(super) most_took: Option<Duration>,
    /// It may well never win, and most of the fleet is not waiting for it.
    pub is_aside: bool,
    pub(super) repeats: u32,
    pub(super) sent_at: Time,
}

impl Tally {
    fn add(&mut self, sender: Sender, sum: MultiSignature, now: Time) {
        let is_as_good =
            |old: &MultiSignature| *old == sum || old.signers.len() > sum.signers.len();
        if self.parts.get(&sender).is_some_and(is_as_good) {
            return;
        }
        self.claimed.extend(sum.signers.iter());
        self.parts.insert(sender, sum);
        self.has_news = true;
        for (thirds, took) in [(1, &mut self.some_took), (2, &mut self.most_took)] {
            if self.claimed.len() * 3 >= self.needed * thirds {
                took.get_or_insert(now.saturating_sub(self.opened_at));
            }
        }
    }

    /// The largest parts that do not overlap.
    pub(super) fn best_parts(&self) -> (Vec<Sender>, Members) {
        let mut parts: Vec<_> = self.parts.iter().collect();
        parts.sort_by_key(|(sender, sum)| {
            Reverse((sum.signers.len(), sender.is_head() || self.cleared.contains(sender.id())))
        });
        let (mut senders, mut signers) = (Vec::new(), Members::default());
        for (sender, sum) in parts {
            // A voter's own share that is not needed is not worth the risk that it is bad.
            let is_spare = !sender.is_head() && signers.len() >= self.needed && self.needed > 1;
            if sum.signers.is_disjoint(&signers) && !is_spare {
                signers.extend(sum.signers.iter());
                senders.push(*sender);
            }
        }
        (senders, signers)
    }
}

impl Node {
    /// Calls every voter, for `needed` signatures.
    pub(crate) fn open_tally(&mut self, term: u64, body: Body, needed: usize) -> Tally {
        let topic = body.topic(&self.cx.roster).expect("only a notice needs no signatures");
        Tally {
            call: self.call(term, body),
            topic,
            needed,
            opened_at: self.cx.now,
            parts: BTreeMap::new(),
            claimed: Members::default(),
            has_news: false,
            strict: self.caller.is_strict(self.cx.now),
            search: Search::default(),
            cleared: Members::default(),
            some_took: None,
            most_took: None,
            is_aside: false,
            repeats: 0,
            sent_at: self.cx.now,
        }
    }

    pub(crate) fn on_sum(
        &mut self,
        from: NodeId,
        topic: Digest,
        sum: MultiSignature,
        checked: bool,
    ) {
        let (now, row) = (self.cx.now, self.cx.grid.row_of(from));
        let group = &self.cx.grid.rows()[row];
        if !sum.signers.iter().all(|signer| self.cx.grid.contains(group, signer)) {
            return self.shun(from);
        }
        self.count_sum(from, topic, &sum);
        let tally =
            self.proposer.tallies().chain(self.sealer.tallies()).find(|it| it.topic == topic);
        match tally {
            Some(tally) if sum.signers.iter().eq([from]) => {
                tally.add(Sender::Voter(from), sum.clone(), now)
            }
            Some(tally) if tally.call.call.heads[row] == from && (checked || !tally.strict) => {
                tally.add(Sender::Head(from), sum.clone(), now)
            }
            Some(_) => return,
            None => {}
        }
        self.note_delivery(from, topic, &sum.signers);
        self.peers.note_signers(&sum.signers, now);
    }

    /// A checked multi-signature, once there is one.
    pub(crate) fn advance_tally(&mut self, tally: &mut Tally) -> Option<MultiSignature> {
        let total = self.add_up_tally(tally);
        if total.is_none() && tally.search.is_done() {
            self.repeat_if_due(tally);
        }
        total
    }

    /// The claims that came in time, once the rest are not worth waiting for (R14).
    pub(crate) fn advance_claims(&mut self, tally: &mut Tally) -> Option<Option<MultiSignature>> {
        let longest = self.fetch_grace() * 2 + self.peers.pings.stall() * 4;
        // If most never come, as when each part holds an entry that was withheld, go by the last wave.
        self.caller.claims_took = tally.most_took.unwrap_or(self.caller.claims_took);
        let wait = match tally.most_took {
            Some(took) => took * 5 / 4 + self.row_linger(),
            None => (self.caller.claims_took * 3 / 2).max(longest / 2),
        };
        let wait = wait.min(longest);
        let is_over = self.cx.is_due(tally.opened_at + wait);
        if is_over {
            (tally.needed, tally.has_news) = (1, true);
        }
        let claims = self.add_up_tally(tally);
        // Checking every entry is quicker than a search for bad claims.
        if is_over {
            self.search_later(tally);
        }
        (is_over || claims.is_some()).then_some(claims)
    }

    fn add_up_tally(&mut self, tally: &mut Tally) -> Option<MultiSignature> {
        match tally.search.step(&mut self.cx, tally.topic) {
            Some(Finding::Good(parts)) => {
                tally.cleared.extend(parts.iter().map(|(sender, _)| sender.id()));
                parts.into_iter().for_each(|(sender, sum)| tally.add(sender, sum, self.cx.now));
            }
            Some(Finding::Bad(sender)) => {
                self.shun(sender.id());
                tally.has_news = true;
            }
            None => {}
        }
        // Claims have no quorum, so theirs is only the total once all good parts are in it.
        let is_early = tally.needed == 1 && !tally.search.is_done();
        if is_early || !std::mem::take(&mut tally.has_news) || tally.claimed.len() < tally.needed {
            return None;
        }
        let (senders, signers) = tally.best_parts();
        if signers.len() < tally.needed {
            return None;
        }
        let total = self.cx.roster.add_up(senders.iter().map(|sender| &tally.parts[sender]));
        if self.cx.roster.is_multi_signed(tally.topic, &total, tally.needed) {
            self.remember_detours(tally, &senders);
            self.heads.note_won(tally.topic, self.cx.now);
            self.search_later(tally);
            return Some(total);
        }
        if !tally.strict && senders.iter().any(|sender| sender.is_head()) {
            self.have_sums_checked(tally);
        } else {
            let parts = senders.iter().flat_map(|sender| tally.parts.remove_entry(sender));
            let is_likely_good =
                |(sender, _): &(Sender, _)| sender.is_head() || tally.cleared.contains(sender.id());
            tally.search.suspect(&mut self.cx, parts.collect(), is_likely_good);
        }
        None
    }

    /// A liar that is not found would spoil the next total too.
    fn search_later(&mut self, tally: &mut Tally) {
        if !tally.search.is_done() && self.caller.unfinished.1.is_done() {
            self.caller.unfinished = (tally.topic, std::mem::take(&mut tally.search));
        }
    }

    pub(crate) fn finish_search(&mut self) {
        let (topic, search) = &mut self.caller.unfinished;
        if let Some(Finding::Bad(sender)) = search.step(&mut self.cx, *topic) {
            self.shun(sender.id());
        }
    }

    fn have_sums_checked(&mut self, tally: &mut Tally) {
        tally.parts.retain(|sender, _| !sender.is_head());
        // The heads need time to search, and the voters need not be called meanwhile.
        (tally.strict, tally.sent_at) = (true, self.cx.now + self.fetch_grace());
        self.caller.note_bad_total(self.cx.now);
        let call = Message::Call(tally.call.clone(), Route::ToHead { strict: true });
        self.cx.send_all(tally.call.call.heads.clone(), call);
    }
}
