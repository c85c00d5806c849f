//! The shares and partial sums on one subject, and the search for bad ones among them.

use std::collections::BTreeMap;

use super::partials::Partials;
use crate::base::{Base, Sum};
use crate::context::shuffle;
use crate::crypto::MultiSignature;
use crate::members::Members;
use crate::message::{Proof, Share, Subject};
use crate::{Message, NodeId, Time};

/// Shares whose voters have put their names to them, and whether their sum is known to be bad.
struct Group {
    shares: Vec<Share>,
    is_bad: bool,
}

pub(super) struct Tally {
    pub subject: Subject,
    /// Every voter whose share has been taken, good or bad, or is in a chosen partial sum.
    pub voters: Members,
    /// Those of them whose own share has been taken.
    pub direct: Members,
    unchecked: BTreeMap<NodeId, Share>,
    /// Those whose signatures on their shares have been found good.
    named: Members,
    groups: Vec<Group>,
    good: Vec<Share>,
    partials: Partials,
    /// Whether a sum with partial sums in it has failed. Each is then checked before it is used.
    doubts_partials: bool,
    /// When it last took a share or a partial sum.
    pub grew_at: Time,
    pub quorum_at: Option<Time>,
    /// At an aggregator: how many shares it has passed on, and since when it has had more.
    pub sent: usize,
    pub unsent_since: Option<Time>,
    pub is_done: bool,
}

impl Tally {
    pub fn new(subject: Subject) -> Self {
        let (voters, direct, unchecked, named, groups, good, partials) = Default::default();
        let (doubts_partials, grew_at, quorum_at, sent, unsent_since, is_done) = Default::default();
        Self {
            subject,
            voters,
            direct,
            unchecked,
            named,
            groups,
            good,
            partials,
            doubts_partials,
            grew_at,
            quorum_at,
            sent,
            unsent_since,
            is_done,
        }
    }

    /// Says whether it is the voter's first.
    pub fn add_share(&mut self, share: Share) -> bool {
        let is_new = !self.direct.contains(share.voter);
        if is_new {
            self.direct.insert(share.voter);
            self.voters.insert(share.voter);
            self.unchecked.insert(share.voter, share);
        }
        is_new
    }

    /// Says whether it is that aggregator's largest yet.
    pub fn add_partial(&mut self, from: NodeId, sum: MultiSignature) -> bool {
        let is_larger = self.partials.add(from, sum);
        self.count_voters();
        is_larger
    }

    /// Drops what `from` has sent, but for a share that has been checked.
    pub fn forget(&mut self, from: NodeId) {
        if self.unchecked.remove(&from).is_some() {
            self.direct.remove(from);
            self.named.remove(from);
        }
        self.partials.remove(from);
        self.count_voters();
    }

    fn count_voters(&mut self) {
        self.voters.clone_from(self.partials.signers());
        self.voters.extend(self.direct.iter());
    }

    /// How many voters a sum could have, leaving out the shares that are bad or being searched.
    pub fn usable(&self) -> usize {
        let covered = self.partials.signers();
        if covered.is_empty() {
            return self.good.len() + self.unchecked.len();
        }
        let shares = self.good.iter().chain(self.unchecked.values());
        covered.len() + shares.filter(|share| !covered.contains(share.voter)).count()
    }

    /// Whether partial sums come, but none from some block. All its aggregators may then have failed.
    pub fn lacks_a_block(&self, base: &Base) -> bool {
        let grid = &base.cx.grid;
        let is_unheard =
            |block| !grid.block_members(block).iter().any(|id| self.voters.contains(*id));
        !self.partials.signers().is_empty() && (0..grid.blocks()).any(is_unheard)
    }

    /// Whether it is worth trying for a quorum's sum.
    pub fn may_have_quorum(&self, base: &Base) -> bool {
        !self.is_done && !self.is_checking_partials() && self.usable() >= base.cx.roster.quorum()
    }

    fn is_checking_partials(&self) -> bool {
        !self.is_done && self.doubts_partials && !self.partials.are_checked()
    }

    pub fn is_searching(&self) -> bool {
        !self.groups.is_empty() || self.is_checking_partials()
    }

    /// Takes the unchecked shares for a try, and returns them with the sum of all that it can use. Those of
    /// the `accused` are left out, if the rest are enough.
    pub fn take_sum(&mut self, base: &mut Base, accused: &Members) -> (Vec<Share>, MultiSignature) {
        let (usable, covered) = (self.usable(), self.partials.signers());
        let is_open = |id: &NodeId| !covered.contains(*id);
        let apart = self.unchecked.keys().filter(|id| is_open(id) && accused.contains(**id));
        let spares_accused = usable - apart.count() >= base.cx.roster.quorum();
        let is_taken = |id: &NodeId| is_open(id) && !(spares_accused && accused.contains(*id));
        let shares = self.unchecked.extract_if(.., |id, _| is_taken(id)).map(|(_, share)| share);
        let shares = Vec::from_iter(shares);
        let parts: Vec<_> = self.good.iter().chain(&shares).map(Share::multi).collect();
        (shares, base.cx.roster.add_up(self.partials.chosen().chain(&parts)))
    }

    /// For an aggregator: the sum of its shares, unless that is bad. It takes a pairing if any is unchecked.
    pub fn take_checked_sum(
        &mut self,
        base: &mut Base,
        accused: &Members,
    ) -> Option<MultiSignature> {
        let (mut shares, sum) = self.take_sum(base, accused);
        let (roster, count) = (&base.cx.roster, self.good.len() + shares.len());
        if shares.is_empty() || roster.is_multi_signed(self.subject.topic(roster), &sum, count) {
            self.good.append(&mut shares);
            return Some(sum);
        }
        self.begin_search(base, shares);
        None
    }

    /// The sum that [`Tally::take_sum`] gave with `shares` is bad. Partial sums are few, so they are checked first.
    pub fn handle_bad_sum(&mut self, base: &mut Base, mut shares: Vec<Share>) {
        let covered = self.partials.signers();
        // Two liars' shares may be good only together, and a partial sum may have displaced one of them.
        if self.good.iter().any(|share| covered.contains(share.voter)) {
            shares.append(&mut self.good);
        }
        let are_checked = self.partials.are_checked();
        let cleared = shares.extract_if(.., |it| !are_checked || covered.contains(it.voter));
        self.unchecked.extend(cleared.map(|share| (share.voter, share)));
        match are_checked {
            true => self.begin_search(base, shares),
            false => self.doubts_partials = true,
        }
    }

    /// The sum of `shares` is bad.
    fn begin_search(&mut self, base: &mut Base, mut shares: Vec<Share>) {
        let before = shares.len();
        // Collectors then find different liars first, and tell each other.
        shuffle(&mut shares, &mut base.cx.rng);
        let new =
            Vec::from_iter(shares.iter().filter(|it| !self.named.contains(it.voter)).cloned());
        self.check_names(base, &new);
        shares.retain(|share| self.named.contains(share.voter));
        self.groups.push(Group { is_bad: shares.len() == before, shares });
    }

    /// Checks who put their names to their shares while the rest are on their way. A bad share with no name
    /// convicts nobody, so it would otherwise spoil each new collector's first sum.
    pub fn check_ahead(&mut self, base: &mut Base) {
        // Liars alone must not cause this work.
        if self.is_done || self.voters.len() <= base.cx.roster.faults() {
            return;
        }
        let is_new = |share: &&Share| !self.named.contains(share.voter);
        let new = Vec::from_iter(self.unchecked.values().filter(is_new).cloned());
        // A few are cheaper to check together with those that follow.
        if new.len() >= 16 || self.may_have_quorum(base) {
            self.check_names(base, &new);
            self.unchecked.retain(|voter, _| self.named.contains(*voter));
        }
    }

    fn check_names(&mut self, base: &mut Base, shares: &[Share]) {
        let roster = base.cx.roster.clone();
        for some in shares.chunks(64) {
            let items: Vec<_> =
                some.iter().map(|it| (it.voter, it.signed_topic(&roster), it.signature)).collect();
            let are_signed = roster.are_signed(roster.voters(), &items, &mut base.cx.rng);
            for (voter, topic, signature) in &items {
                match are_signed || roster.is_signed(roster.voters(), *voter, *topic, signature) {
                    true => self.named.insert(*voter),
                    false => base.ban(*voter),
                }
            }
        }
    }

    /// Takes one pairing at most. Groups that may be good go first, since a quorum can do without the rest.
    /// The `accused` go last, since whoever accuses them has most likely done that work.
    pub fn search(&mut self, base: &mut Base, accused: &Members) {
        if self.is_checking_partials() {
            self.partials.check_one(base, self.subject.topic(&base.cx.roster));
            return self.count_voters();
        }
        self.set_apart(accused);
        let key = |at: &usize| match &self.groups[*at] {
            Group { shares, .. } if shares.iter().any(|it| accused.contains(it.voter)) => (2, 0),
            Group { is_bad: false, shares } => (0, usize::MAX - shares.len()),
            Group { is_bad: true, shares } => (1, shares.len()),
        };
        let Some(at) = (0..self.groups.len()).min_by_key(key) else { return };
        let Group { mut shares, is_bad } = self.groups.swap_remove(at);
        let before = shares.len();
        shares.retain(|share| !base.peers.bad_shares.contains_key(&share.voter));
        let is_bad = is_bad && shares.len() == before;
        let rest = if is_bad && shares.len() > 1 {
            shares.split_off(shares.len() / 2)
        } else {
            Vec::new()
        };
        let parts: Vec<_> = shares.iter().map(Share::multi).collect();
        let (roster, topic) = (&base.cx.roster, self.subject.topic(&base.cx.roster));
        // A point that does not decode is left out of a sum.
        let is_good = shares.is_empty()
            || roster.is_multi_signed(topic, &roster.add_up(parts.iter()), shares.len());
        self.groups.extend((!rest.is_empty()).then_some(Group { shares: rest, is_bad: is_good }));
        match &shares[..] {
            _ if is_good => self.good.append(&mut shares),
            [share] => convict(base, share),
            _ => self.groups.push(Group { shares, is_bad: true }),
        }
    }

    /// Gives each of the `accused` a group of its own. The group that it leaves may then be good.
    fn set_apart(&mut self, accused: &Members) {
        let mut apart = Vec::new();
        for group in self.groups.iter_mut().filter(|group| group.shares.len() > 1) {
            let before = apart.len();
            apart.extend(group.shares.extract_if(.., |share| accused.contains(share.voter)));
            group.is_bad &= apart.len() == before || group.shares.len() > 6;
        }
        self.groups.extend(apart.into_iter().map(|it| Group { shares: vec![it], is_bad: false }));
    }
}

/// Those who add up this voter's shares now or next are told at once, so that they need not find it again.
fn convict(base: &mut Base, share: &Share) {
    let (round, proof) = (share.subject.round(), Proof::BadShare(share.clone()));
    let steps = [round, round + 1].map(|round| [(round, Sum::Seal), (round, Sum::Certificate)]);
    let to = steps.into_iter().flatten().flat_map(|(round, sum)| base.parents(round, sum));
    let mut to = Members::from_iter(to);
    to.remove(base.cx.me);
    base.cx.send_all(to.iter().collect(), Message::Proofs(vec![proof.clone()]));
    base.peers.convict(proof);
}

#[cfg(all(test, feature = "stand-in", feature = "lies"))]
mod tests {
    use std::sync::Arc;

    use stillframe_kernel::{Kernel, Nonce, Storage};

    use super::*;
    use crate::context::Context;
    use crate::crypto::Digest;
    use crate::lattice::Certificate;
    use crate::{Roster, Tuning};

    #[test]
    fn every_set_of_bad_shares_is_found_and_no_good_one_is_blamed() {
        let (roster, keys) = Roster::stand_in(7, 1);
        let (roster, now) = (Arc::new(roster), Time::ZERO);
        let subject = Subject::Ballot(Certificate::genesis(&roster).ballot);
        // Member 0 collects. Those in `nameless` do not put their names to their bad shares.
        // Members 2 and 5 are accused, rightly or not.
        for (liars, nameless) in (0..1 << 7).flat_map(|liars| [(liars, 0), (liars, 0b101_0110)]) {
            let lies = |id: &NodeId| liars >> id & 1 == 1;
            let share = |id: NodeId| {
                let keys = &keys[usize::from(id)];
                let mut share = Share::forge(&roster, keys, id, subject);
                if lies(&id) {
                    share.point = keys.share(id, Digest::of(b"other")).sum;
                }
                if nameless >> id & 1 == 0 {
                    share.signature = keys.sign(share.signed_topic(&roster));
                }
                share
            };
            let mut cx = Context::new(roster.clone(), 0, Tuning::default(), [liars; 32], now);
            let storage = Storage { records: Vec::new(), checkpoint_after_bytes: 0 };
            let nonce = Nonce::draw(&mut cx.rng);
            let kernel = Kernel::open(&roster.clone().into(), 0, keys[0].clone(), storage, nonce);
            let (mut base, mut tally) = (Base::new(cx, kernel), Tally::new(subject));
            tally.begin_search(&mut base, (0..7).map(share).collect());
            while tally.is_searching() {
                tally.search(&mut base, &Members::from_iter([2, 5]));
            }
            let bad = Vec::from_iter((0..7).filter(|id| base.peers.is_caught(*id, now)));
            let mut good = Vec::from_iter(tally.good.iter().map(|share| share.voter));
            good.sort_unstable();
            assert_eq!((bad, good), (0..7).partition(lies));
        }
    }
}
