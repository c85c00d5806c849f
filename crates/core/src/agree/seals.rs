//! Checks the seals that peers show, gathers their values, and renews those that lapse (R4, R9).
//!
//! Each peer has its own place, so no one can push out a seal that another has shown.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillframe_kernel::{Held, NoVouch, Quorate};

use super::voter::matters;
use super::{Cuts, Stock, Voter};
use crate::base::Base;
use crate::context::Budget;
use crate::crypto::Digest;
use crate::fetch::Need;
use crate::lattice::Seal;
use crate::members::Members;
use crate::{Message, NodeId, Time};

/// A recap shows this many seals at a time, and a peer's place holds as many.
pub(super) const SEALS_SHOWN_MAX: usize = 8;
/// A peer that has restarted may be unable to supply what it showed, and gets its place back.
const OFFER_FOR: Duration = Duration::from_secs(5);
const PAIRINGS_PER_TURN_MAX: usize = 2;

struct Offer {
    seal: Seal,
    at: Time,
    quorate: Option<Quorate>,
}

#[derive(Default)]
pub(crate) struct Seals {
    /// By the warrant's id, and then by who showed it. Peers may differ in the signers.
    offers: BTreeMap<Digest, BTreeMap<NodeId, Offer>>,
    /// A seal that never lapses can be shown for ever, and costs a pairing and a fetch each time.
    lasting: BTreeMap<NodeId, Budget>,
    /// Seals that this node has sent to all, and those that it has vouched for the renewal of.
    announced: BTreeSet<Digest>,
    renewed: BTreeSet<Digest>,
    /// The kernel's round and seals when no renewal was left to do.
    renewed_with: Option<(u64, usize)>,
}

impl Seals {
    /// `quorate` is given if this node has made the seal itself.
    pub fn handle_seal(
        &mut self,
        base: &mut Base,
        from: NodeId,
        seal: Seal,
        quorate: Option<Quorate>,
    ) {
        let id = seal.warrant.id();
        if seal.warrant.is_dead_in(base.round())
            || base.kernel.seals().iter().any(|held| held.id() == id)
        {
            return;
        }
        if let Some(offer) = self.offers.get_mut(&id).and_then(|offers| offers.get_mut(&from)) {
            // It still has the values, so its other seals must wait for this one.
            return offer.at = base.cx.now;
        }
        let lasting = self.lasting.entry(from).or_default();
        if seal.warrant.cut().is_none() && !lasting.try_spend(base.cx.now, OFFER_FOR, OFFER_FOR * 2)
        {
            return;
        }
        let own = || self.offers.iter().flat_map(|(id, offers)| Some((offers.get(&from)?.at, *id)));
        // What this node has added up itself, no one else may have.
        let is_full = quorate.is_none() && own().count() >= base.cx.cap(SEALS_SHOWN_MAX, 1);
        if is_full {
            let Some((_, oldest)) = own().min().filter(|(at, _)| base.cx.now > *at + OFFER_FOR)
            else {
                return;
            };
            self.offers.entry(oldest).and_modify(|offers| _ = offers.remove(&from));
        }
        self.offers.entry(id).or_default().insert(from, Offer { seal, at: base.cx.now, quorate });
    }

    /// Sends a seal to every voter, once.
    pub fn announce(&mut self, base: &mut Base, seal: &Seal) {
        if self.announced.insert(seal.warrant.id()) {
            base.cx.broadcast(Message::Seal(Box::new(seal.clone())));
        }
    }

    pub fn is_pending(&self) -> bool {
        !self.offers.is_empty()
    }

    /// Says whether the kernel has a new seal.
    pub fn advance(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        cuts: &Cuts,
        voter: &Voter,
        stands_in: bool,
    ) -> bool {
        let (round, before) = (base.round(), base.kernel.seals().len());
        let mut offers = std::mem::take(&mut self.offers);
        // The oldest go first, so that newer ones cannot keep them from their pairing.
        let mut queue: Vec<_> =
            offers.iter().map(|(id, all)| (all.values().map(|it| it.at).min(), *id)).collect();
        queue.sort_unstable();
        let mut pairings = 0;
        for (_, id) in queue {
            let shown = offers.get_mut(&id).expect("it was listed");
            shown.retain(|peer, it| {
                !it.seal.warrant.is_dead_in(round) && !base.peers.is_banned(*peer, base.cx.now)
            });
            let is_far_off = shown
                .values()
                .flat_map(|it| it.seal.warrant.cut())
                .any(|cut| cut.round > round + 2);
            let is_done = shown.is_empty()
                || (!is_far_off && Self::take_in(base, stock, cuts, shown, &mut pairings));
            if is_done {
                let showers = offers.remove(&id).unwrap_or_default().into_keys().collect();
                self.pass_on(base, id, &showers, voter.last_vote_at.is_some(), stands_in);
            }
        }
        self.offers = offers;
        self.renew(base);
        base.kernel.seals().len() > before
    }

    /// Says whether the offers are of no more use.
    fn take_in(
        base: &mut Base,
        stock: &mut Stock,
        cuts: &Cuts,
        shown: &mut BTreeMap<NodeId, Offer>,
        pairings: &mut usize,
    ) -> bool {
        let roster = base.cx.roster.clone();
        let mut check_another = |base: &mut Base, shown: &mut BTreeMap<NodeId, Offer>| {
            let Some((&peer, offer)) = shown.iter_mut().find(|(_, it)| it.quorate.is_none()) else {
                return;
            };
            base.cx.go_on_soon();
            if *pairings < PAIRINGS_PER_TURN_MAX {
                *pairings += 1;
                offer.quorate = Quorate::check(&roster, &offer.seal);
                offer.quorate.is_none().then(|| base.ban(peer));
            }
        };
        if shown.values().all(|offer| offer.quorate.is_none()) {
            check_another(base, shown);
        }
        let Some(first) = shown.values().find_map(|offer| offer.quorate.clone()) else {
            return false;
        };
        let (warrant, holders) = (first.seal().warrant, Members::from_iter(shown.keys().copied()));
        let lasting = warrant.cut().is_none().then(|| base.kernel.lasting_view());
        if stock
            .batches
            .batch(base, warrant.batch())
            .is_some_and(|it| warrant.cut().is_none() && !first.is_for(&roster, &it))
        {
            holders.iter().for_each(|peer| base.ban(peer));
            return true;
        }
        let need = Need {
            batch: warrant.batch(),
            places: warrant.cut().and_then(|cut| cuts.places(cut)),
            holders: &holders,
            beyond: lasting.as_ref(),
        };
        let Some(filled) = stock.batches.need(base, &mut stock.pool, &mut stock.fetcher, need)
        else {
            return false;
        };
        let mut unsigned = Vec::new();
        for quorate in shown.values().flat_map(|offer| &offer.quorate) {
            let absent =
                || filled.items().iter().filter(|held| quorate.needs_signature(held.entry().slot));
            Held::check_all(&roster, absent(), &mut base.cx.rng);
            if let Some(sealed) = quorate.fill(&roster, filled.clone()) {
                let is_covered =
                    warrant.cut().is_none() && !filled.raises(&base.kernel.snapshot().view);
                return is_covered
                    || base.kernel.join(sealed)
                    || filled.is_whole()
                    || lasting.is_some();
            }
            unsigned.extend(
                absent().filter(|held| held.verdict() == Some(false)).map(|held| held.entry().slot),
            );
        }
        // Another peer's signers may include those owners, or a relay may have spoilt their signatures.
        unsigned.sort_unstable();
        unsigned.dedup();
        unsigned.iter().for_each(|slot| stock.pool.drop_forged(base, *slot));
        stock.batches.mend(base, &mut stock.fetcher, warrant.batch(), &unsigned, &holders);
        check_another(base, shown);
        false
    }

    /// A seal that only some voters have splits their votes, so it goes to the collectors, and from them to all.
    fn pass_on(
        &mut self,
        base: &mut Base,
        id: Digest,
        showers: &Members,
        has_voted: bool,
        stands_in: bool,
    ) {
        let round = base.round();
        let Some(sealed) = base.kernel.seals().iter().find(|it| it.id() == id && matters(base, it))
        else {
            return;
        };
        let seal = sealed.seal().clone();
        let is_usual = !has_voted && seal.warrant.cut().is_some_and(|cut| cut.round >= round);
        let collectors = base
            .order(seal.warrant.cut().map_or(round, |cut| cut.round.max(round)))
            .collectors()
            .to_vec();
        if base.cx.grid.is_flat() && is_usual && showers.contains(base.cx.me) {
            return;
        }
        if stands_in || collectors.contains(&base.cx.me) {
            return self.announce(base, &seal);
        }
        if !is_usual || !collectors.iter().any(|id| showers.contains(*id)) {
            let to = collectors.into_iter().filter(|id| !showers.contains(*id)).collect();
            base.cx.send_all(to, Message::Seal(Box::new(seal)));
        }
    }

    /// R9: a seal that has lapsed without being certified may be in some voter's last vote.
    fn renew(&mut self, base: &mut Base) {
        let (round, seals) = (base.round(), base.kernel.seals());
        let state = Some((round, seals.len()));
        if self.renewed_with == state {
            return;
        }
        let is_known = |id: &Digest| {
            self.offers.contains_key(id) || seals.iter().any(|sealed| sealed.id() == *id)
        };
        self.renewed.retain(is_known);
        self.announced.retain(is_known);
        let lapsed = seals
            .iter()
            .filter(|it| it.warrant().cut().is_some_and(|cut| cut.renewal().round == round));
        let lapsed: Vec<_> = lapsed
            .filter(|it| matters(base, it) && !self.renewed.contains(&it.id()))
            .cloned()
            .collect();
        for sealed in lapsed {
            if base.kernel.renew(&sealed) == Err(NoVouch::NotYet) {
                return;
            }
            self.renewed.insert(sealed.id());
            self.announced.remove(&sealed.id());
            self.pass_on(base, sealed.id(), &Members::default(), true, false);
        }
        self.renewed_with = state;
    }
}
