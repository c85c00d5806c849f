//! Which cuts to vouch for, and when (R3).
//!
//! Each cutter has one place. The round's first is served at once. Any other waits for its rank's time,
//! and vouches come ever more slowly while a round lasts, so liars cannot make seals faster than the
//! slowest quorum can vote on them. A cut that adds little waits for the wave's, which would take it in.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stillframe_kernel::{Filled, Held, NoVouch};

use super::advocate::has_passed_over;
use super::incumbent::Incumbency;
use super::pleas::is_bare;
use super::rivals::Rivals;
use super::vouched::Vouched;
use super::{Pleas, Stock, Voter, naming};
use crate::base::{Base, Chore, stagger};
use crate::context::doubled;
use crate::crypto::Digest;
use crate::fetch::Need;
use crate::lattice::{Batch, Cut, LIVE_ROUNDS, Places, Round};
use crate::members::Members;
use crate::message::Proposal;
use crate::spread::Evidence;
use crate::stages::Stage;
use crate::{Message, NodeId, Time};

/// The values of this many cuts are gathered at a time.
const ADMITTED_MAX: usize = 3;
/// For the slots and seqs of all offered cuts.
const NAMES_BYTES_MAX: usize = 4 << 20;
/// The time that a cut may hold its place doubles after this many have failed.
const EVICTIONS_PER_DOUBLING: u32 = 4;

/// Cuts of earlier rounds open none, so liars could stock their seals for as long as the fleet is idle.
/// No round needs one to end.
const OLD_VOUCHES_MAX: u32 = 32;
/// Each batch in such a stock can keep the ballots apart for two round trips. So those cuts may have only this many,
/// until their seals are dead.
const OLD_BATCHES_MAX: usize = 6;
/// Liars can fill all their slots anew in each batch, so none is added to batches that hold this much.
const OLD_BYTES_MAX: usize = 8 << 20;

/// A round is jammed once so many cutters have got no seal, in twice as many steps.
const JAMMED_BY: u32 = 4;

/// Liars may hold a long run of the order. So after this many steps, each step also goes to a member far down it.
const SINGLE_FILE: u32 = 8;

/// The step in which that leaping ahead reaches `rank`, and whether it lands there. It doubles in four steps.
fn leap(rank: u32) -> (u32, bool) {
    let stride = (rank / SINGLE_FILE).checked_ilog2().map_or(0, |doublings| doublings + 1);
    (4 * stride + (rank >> stride), rank.is_multiple_of(1 << stride))
}

/// How long the member at `rank` leaves to those before it.
pub(super) fn wait_of(rank: u32, step: Duration) -> Duration {
    let (steps, lands) = leap(rank);
    stagger(if lands { steps } else { rank }, step)
}

fn is_of_use(base: &Base, cut: &Cut) -> bool {
    cut.round > base.round() || cut.is_live_in(base.round())
}

/// Whether every fault that the fleet can bear is an unheard member other than `cutter`. Its cut is then a correct
/// member's, whatever its rank here, and a rival would only cost every voter a second fetch and a second vouch.
fn is_beyond_suspicion(base: &Base, cutter: NodeId) -> bool {
    let (roster, peers) = (&base.cx.roster, &base.peers);
    let unheard = peers.absent.iter().filter(|id| *id != cutter && peers.is_unheard(*id));
    !base.cx.grid.is_flat() && unheard.count() + roster.quorum() >= roster.voters().len()
}

/// Whether `cutter`'s cut for the open round is vouched for with no pause. Ways through relays mend one by one, so
/// voters get rival cuts in different orders, and a bare quorum that paced them would be long in meeting on one.
fn is_spared_pacing(base: &Base, voter: &Voter, cutter: NodeId) -> bool {
    voter.first_vote_at.is_none() && !base.hidden().is_empty() && is_beyond_suspicion(base, cutter)
}

/// Whether the batch lists a number that is no owner's slot, so that the kernel would refuse its cut (R3). Such a
/// cut goes as soon as its list is known. The list itself may be sound, since a hand-over's has annexes.
fn has_stranger(base: &Base, batch: &Batch) -> bool {
    batch.entries().iter().any(|entry| !base.cx.roster.owners().contains(entry.slot))
}

/// H10, G6. A relay may have spoilt this node's copy of a signature, so it is fetched from the cutter.
fn lacks_signatures(base: &mut Base, stock: &mut Stock, cutter: &Members, filled: &Filled) -> bool {
    let needed =
        Vec::from_iter(filled.items().iter().filter(|it| base.kernel.must_check_signature(it)));
    Held::check_all(&base.cx.roster, needed.iter().copied(), &mut base.cx.rng);
    let unsigned = needed.iter().filter(|held| held.verdict() == Some(false));
    let slots = Vec::from_iter(unsigned.map(|held| held.entry().slot));
    if slots.is_empty() {
        return false;
    }
    slots.iter().for_each(|slot| stock.pool.drop_forged(base, *slot));
    stock.batches.mend(base, &mut stock.fetcher, filled.batch().id(), &slots, cutter);
    true
}

/// Liars can keep a round open during an outage, by vouching and never voting. So after this many of its cuts a voter
/// is **spent**, and vouches only for bare ones, which are enough to end it. On lossy links many stand in.
pub(super) fn vouches_max(base: &Base) -> u32 {
    (base.cx.roster.voters().len() as u32).clamp(VOUCHES_MIN, 48)
}

const VOUCHES_MIN: u32 = 16;

struct Offer {
    proposal: Proposal,
    /// The memory that its slots and seqs take.
    name_bytes: usize,
    arrived_at: Time,
    /// Its cutter is banned here, so it gets no turn. Others may seal it, and it then names the seal's entries.
    is_shunned: bool,
    /// The cutter's rank, once the cut's round has come.
    rank: Option<u32>,
    admitted_at: Option<Time>,
    /// How many slots it would raise, and whether there is a much better cut to wait for, once those have
    /// been needed. Each new round or seal voids them.
    gain: Option<usize>,
    is_outdone: Option<bool>,
}

impl Offer {
    fn gain(&mut self, base: &Base) -> usize {
        *self.gain.get_or_insert_with(|| {
            let Some(places) = self.proposal.places.list(base.cx.roster.slots()) else { return 0 };
            let view = base.kernel.joined_view();
            places.into_iter().filter(|(slot, seq)| *seq > view.seq(*slot)).count()
        })
    }

    /// Whether it is time to gather its values.
    fn is_due(&mut self, base: &mut Base, stock: &Stock, voter: &Voter, rank: u32) -> bool {
        if base.cx.tuning.leaderless || (rank == 0 && self.proposal.cut.round == base.round()) {
            return true;
        }
        // A slow voter may not know who is absent, and its steps are long. Every seal also needs a quick
        // correct voter, which keeps the turns. One that a quorum needs may have missed who the incumbent is.
        let is_slow = base.peers.slow.contains(base.cx.me);
        let is_needed = !base.pace.needed_trip.is_zero();
        if is_slow && (is_needed || rank < SINGLE_FILE && !stock.is_slight(self.gain(base))) {
            return true;
        }
        if !Cuts::is_open_to(base, rank) {
            return false;
        }
        // Before the wave is overdue, a stand-in could only end the round without it.
        let [overdue_at, lost_at] = [base.pace.cut_step(), base.pace.patience()]
            .map(|wait| stock.wave.starts_at + base.pace.held_back(wait));
        let is_early = !base.cx.is_due(overdue_at);
        if is_early && rank > 0 {
            return false;
        }
        let gain = self.gain(base);
        if !stock.is_slight(gain) {
            return true;
        }
        let is_outdone = || voter.first_vote_at.is_some() || stock.has_twice(base, gain);
        !is_early && (!*self.is_outdone.get_or_insert_with(is_outdone) || base.cx.is_due(lost_at))
    }
}

/// The cut that stand-ins wait for.
#[derive(Clone, Copy)]
pub(crate) struct Foremost {
    pub admitted_at: Time,
    pub rank: u32,
    pub gain: usize,
    /// Whether this node has all its values. Until then it may be made up.
    pub is_filled: bool,
    /// Its cutter is correct, unless there are too many faults.
    pub is_trusted: bool,
    cut: Cut,
}

impl Foremost {
    pub fn filled_batch(self) -> Option<Digest> {
        self.is_filled.then_some(self.cut.batch)
    }
}

#[derive(Default)]
pub(crate) struct Cuts {
    offers: BTreeMap<NodeId, Offer>,
    vouched: Vouched,
    pub incumbency: Incumbency,
    /// The first cutter's cut, and when it arrived. Any other waits for steps, so its time would feed on itself.
    timed: Option<(Cut, Time)>,
    round: Round,
    /// How often each cutter has been admitted in this round, with cuts of earlier rounds and with the rest.
    /// One that is left over from the last round must not put the same cutter's next behind all others.
    turns: BTreeMap<(NodeId, bool), u32>,
    vouches: u32,
    /// How many of them were for cuts of earlier rounds.
    old_vouches: u32,
    /// The batches of such cuts, in this round or before, each with its newest cut's round and its bytes.
    old_batches: BTreeMap<Digest, (Round, usize)>,
    rivals: Rivals,
    vouched_at: Time,
    /// How many bare cuts of each cutter it has vouched for since it was spent, and when it last did.
    bare_vouches: BTreeMap<NodeId, (u32, Time)>,
    /// Whether some voter has said that it is spent in this round.
    is_asked_for_bare: bool,
    /// How many rounds in a row have lasted until their cuts had to be bare for that.
    bare_rounds: u32,
    /// The live rounds in which it has vouched for a cut of their advocate.
    advocated: BTreeSet<Round>,
    evictions: u32,
    /// The cutter that is served without a place, and until when. How often each has been in this round.
    guest: Option<(NodeId, Time)>,
    visits: BTreeMap<NodeId, u32>,
    /// This round's first cut, or the first that is not slight.
    pub first: Option<Foremost>,
    /// Whether it has vouched for such a cut in this round.
    has_wave: bool,
    /// The last round that was jammed.
    jammed_in: Option<Round>,
    /// How many seals the kernel had when the offers were weighed.
    seals: usize,
}

impl Cuts {
    pub fn handle_cut(&mut self, base: &mut Base, voter: &Voter, from: NodeId, proposal: Proposal) {
        is_of_use(base, &proposal.cut).then(|| self.incumbency.note_cut(base, from, proposal.cut));
        match voter.vouch_for(proposal.cut) {
            // Liars' cuts may have pushed it out of the few that are sent again unasked.
            Some(share) if !base.rations.is_link_full || base.allows(from, Chore::Recap) => {
                base.cx.send(from, Message::Share(Box::new(share.clone())))
            }
            Some(_) => {}
            None => self.keep(base, from, proposal, false),
        }
    }

    /// The same for a cutter that this node has banned.
    pub fn handle_shunned_cut(&mut self, base: &Base, from: NodeId, proposal: Proposal) {
        self.keep(base, from, proposal, true);
    }

    fn keep(&mut self, base: &Base, from: NodeId, mut proposal: Proposal, is_shunned: bool) {
        let (cut, slots) = (proposal.cut, base.cx.roster.slots());
        let is_known = |it: &Offer| it.proposal.cut == cut && (is_shunned || !it.is_shunned);
        if !is_of_use(base, &cut) || self.offers.get(&from).is_some_and(is_known) {
            return;
        }
        let packed = std::mem::take(&mut proposal.light_places);
        proposal
            .places
            .rare
            .extend(naming::unpack(&base.cx.roster, cut.round, &packed).into_iter().flatten());
        if proposal.places.common.len() > slots || proposal.places.list(slots).is_none() {
            // It could be as long as a message, and the batch can be asked for.
            proposal.places = Places::default();
        }
        let Places { common, rare } = &proposal.places;
        let bitmaps: usize = common.iter().flat_map(|(_, it)| borsh::object_length(it)).sum();
        let offer = Offer {
            name_bytes: size_of_val(&common[..]) + bitmaps + size_of_val(&rare[..]),
            proposal,
            arrived_at: base.cx.now,
            is_shunned,
            rank: None,
            admitted_at: None,
            gain: None,
            is_outdone: None,
        };
        self.offers.insert(from, offer);
        self.shed_names();
    }

    /// Drops the longest names of batches until the rest fit. A batch can be asked for.
    fn shed_names(&mut self) {
        let mut bytes: usize = self.offers.values().map(|it| it.name_bytes).sum();
        while bytes > NAMES_BYTES_MAX {
            let longest = self.offers.values_mut().max_by_key(|it| it.name_bytes);
            let longest = longest.expect("they have bytes");
            longest.proposal.places = Places::default();
            bytes -= std::mem::take(&mut longest.name_bytes);
        }
    }

    pub fn handle_spent(&mut self, round: Round) {
        self.is_asked_for_bare |= round == self.round;
    }

    /// From when cuts must be bare, if a voter has said that it is spent. That may be a lie, so the wait doubles with
    /// each round that it empties, until a slow round has the time that all of a voter's vouches would take.
    pub fn bare_at(&self, base: &Base) -> Option<Time> {
        let time_for = |vouches| base.pace.step() * vouches * 3 / 2;
        let wait = doubled(time_for(VOUCHES_MIN), self.bare_rounds, time_for(vouches_max(base)));
        self.first.filter(|_| self.is_asked_for_bare).map(|it| it.admitted_at + wait)
    }

    /// The name of a cut's batch, if the cut has been offered.
    pub fn places(&self, cut: &Cut) -> Option<&Places> {
        let offers = self.offers.values().filter(|offer| offer.proposal.cut == *cut);
        Some(&offers.min_by_key(|offer| offer.is_shunned)?.proposal.places)
    }

    /// The owners in such a cut.
    pub fn owners(&self, base: &Base, cut: &Cut) -> Option<Members> {
        let places = self.places(cut)?.list(base.cx.roster.slots())?;
        Some(places.into_iter().map(|(slot, _)| slot).collect())
    }

    /// Voters take rival cuts in different orders, and ever more slowly, so a bare quorum may not meet on one for
    /// long. The empty cut is the same from every cutter, and the next round begins afresh. That one is left
    /// all the time that it needs, or slow links would never carry a batch.
    pub fn is_jammed(&self, base: &Base) -> bool {
        let wait = base.pace.step() * 2 * JAMMED_BY;
        let is_old = |it: Foremost| base.cx.now > it.admitted_at + wait;
        !base.cx.grid.is_flat()
            && self.jammed_in.is_none_or(|round| round + 1 != self.round)
            && self.first.is_some_and(is_old)
            && self.incumbency.cutters_of(self.round) >= JAMMED_BY as usize
    }

    /// Whether a correct member has found the round jammed, since liars alone are too few for so many empty cuts.
    /// Each voter times a jam by its own steps, and a bare quorum would otherwise wait for the longest.
    fn others_are_jammed(&self, base: &Base) -> bool {
        let faults = base.cx.roster.faults();
        self.offers.len() > faults
            && self.first.is_some_and(|it| it.gain > 0)
            && self.cutters_of_nothing().count() > faults
    }

    /// Those that offer this round's empty cut.
    fn cutters_of_nothing(&self) -> impl Iterator<Item = NodeId> + '_ {
        let batch = Filled::new(Vec::new()).expect("it is in order").batch().id();
        let empty = Cut { round: self.round, batch, root: None, renewed: false };
        self.offers.iter().filter(move |(_, it)| it.proposal.cut == empty).map(|it| *it.0)
    }

    /// Whether the member at `rank` may stand in yet.
    pub fn is_open_to(base: &mut Base, rank: u32) -> bool {
        let step = base.pace.held_back(base.pace.cut_step());
        base.cx.tuning.leaderless
            || base.cx.is_due(base.pace.round_at + stagger(leap(rank).0, step) / 2)
    }

    pub fn advance(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        pleas: &Pleas,
        voter: &mut Voter,
    ) {
        self.forget(base, stock);
        self.vouched.batches().for_each(|filled| stock.batches.hold(filled));
        if self.offers.is_empty() {
            return;
        }
        let mut advocates = self.advocates(base, stock, voter);
        if voter.first_vote_at.is_none() && (self.is_jammed(base) || self.others_are_jammed(base)) {
            self.jammed_in = Some(self.round);
            advocates.extend(self.cutters_of_nothing().next());
        }
        for &cutter in &advocates {
            self.serve(base, stock, pleas, voter, cutter, true);
        }
        let mut queue = Vec::new();
        for (&cutter, offer) in self.offers.iter_mut().filter(|(cutter, it)| {
            it.proposal.cut.round <= self.round && !it.is_shunned && !advocates.contains(cutter)
        }) {
            // A cutter whose round has ended is a stand-in like any other.
            let (round, late) = (offer.proposal.cut.round, self.round - offer.proposal.cut.round);
            let rank = *offer.rank.get_or_insert_with(|| base.rank(round, cutter) + late as u32);
            queue.push((
                self.turns.get(&(cutter, late > 0)).copied().unwrap_or(0)
                    - u32::from(offer.admitted_at.is_some()),
                rank,
                cutter,
            ));
        }
        queue.sort_unstable();
        let mut waiting = Vec::new();
        for (turns, rank, cutter) in queue {
            let offer = self.offers.get_mut(&cutter).expect("it is in the queue");
            let is_admitted = offer.admitted_at.is_some();
            let is_trusted =
                offer.proposal.cut.round == self.round && is_beyond_suspicion(base, cutter);
            if !is_admitted && !is_trusted && !offer.is_due(base, stock, voter, rank) {
                continue;
            }
            // A place that has just come free is not for those further back, or liars could hand it round.
            if is_admitted || (waiting.is_empty() && self.admit(base, stock, voter, cutter, rank)) {
                let is_first = turns == 0 && rank == 0 && voter.first_vote_at.is_none();
                self.serve(base, stock, pleas, voter, cutter, is_first);
            } else {
                waiting.push(cutter);
            }
        }
        if let Some(guest) = self.pick_guest(base, &waiting) {
            self.serve(base, stock, pleas, voter, guest, false);
        }
    }

    /// Those whose round is settled, and whose cut for it has an owner that was passed over. They need no place and no turn.
    fn advocates(&self, base: &mut Base, stock: &Stock, voter: &Voter) -> Vec<NodeId> {
        let is_late = |cut: &Cut| {
            cut.round < self.round || (cut.round == self.round && voter.first_vote_at.is_some())
        };
        let is_due = |(cutter, Offer { proposal, is_shunned, .. }): &(&NodeId, &Offer)| {
            is_late(&proposal.cut)
                && !is_shunned
                && !self.advocated.contains(&proposal.cut.round)
                && base.order(proposal.cut.round).advocate() == **cutter
                && has_passed_over(base, &stock.pool, proposal)
        };
        self.offers.iter().filter(is_due).map(|(cutter, _)| *cutter).collect()
    }

    /// After a long outage liars can hold every place for long, so those that wait get a step each in turn.
    fn pick_guest(&mut self, base: &mut Base, waiting: &[NodeId]) -> Option<NodeId> {
        self.guest.take_if(|(id, until)| !waiting.contains(id) || base.cx.is_due(*until));
        if self.guest.is_none() && self.evictions >= EVICTIONS_PER_DOUBLING {
            let id = *waiting.iter().min_by_key(|id| self.visits.get(id))?;
            *self.visits.entry(id).or_default() += 1;
            self.guest = Some((id, base.cx.after(base.pace.step())));
        }
        self.guest.map(|(id, _)| id)
    }

    fn forget(&mut self, base: &mut Base, stock: &Stock) {
        let (round, now) = (base.round(), base.cx.now);
        let seals = base.kernel.seals();
        let is_sealed = |cut: &Cut| seals.iter().any(|sealed| sealed.warrant().cut() == Some(cut));
        self.offers.retain(|_, offer| !is_sealed(&offer.proposal.cut));
        self.vouched.retain(|cut| !is_sealed(cut));
        if let Some((_, at)) = self.timed.take_if(|(cut, _)| is_sealed(cut)) {
            base.pace.to_seal.add(now.saturating_sub(at));
        }
        if (std::mem::replace(&mut self.seals, seals.len()), self.round) != (seals.len(), round) {
            for offer in self.offers.values_mut() {
                (offer.gain, offer.is_outdone) = (None, None);
                // A rival's seal may have left it with little to add.
                if offer.admitted_at.is_some() && stock.is_slight(offer.gain(base)) {
                    offer.admitted_at = None;
                }
            }
        }
        if std::mem::replace(&mut self.round, round) != round {
            self.offers
                .retain(|_, it| it.proposal.cut.round > round || it.proposal.cut.is_live_in(round));
            self.vouched.retain(|cut| cut.is_live_in(round));
            self.old_batches.retain(|_, (of, _)| *of + LIVE_ROUNDS >= round);
            self.advocated.retain(|of| of + LIVE_ROUNDS > round);
            self.turns = self
                .offers
                .iter()
                .filter(|(_, it)| it.admitted_at.is_some())
                .map(|(id, _)| ((*id, true), 1))
                .collect();
            // A cut that is still open keeps its head start, so that liars cannot hurry it out of its rounds.
            self.vouches = self.vouched.cuts().any(|cut| cut.round + 1 == round).into();
            let was_bare = self.bare_at(base).is_some_and(|at| at <= now);
            self.bare_rounds = if was_bare { self.bare_rounds + 1 } else { 0 };
            (self.evictions, self.visits, self.first, self.timed, self.rivals) = Default::default();
            (self.has_wave, self.old_vouches, self.bare_vouches, self.is_asked_for_bare) =
                Default::default();
        }
    }

    fn admit(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        voter: &mut Voter,
        cutter: NodeId,
        rank: u32,
    ) -> bool {
        let admitted =
            || self.offers.iter().flat_map(|(id, offer)| Some((offer.admitted_at?, *id)));
        if admitted().count() >= base.cx.cap(ADMITTED_MAX, 1) {
            let (at, oldest) = admitted().min().expect("there is at least one");
            let is_old = |id| self.offers[&id].proposal.cut.round < self.round;
            let was_old = is_old(oldest);
            let is_new = !self.turns.contains_key(&(cutter, false));
            let gives_way = (was_old || is_new) && !is_old(cutter) && rank == 0;
            if !gives_way
                && !base.cx.is_due(
                    at + doubled(
                        base.pace.step(),
                        self.evictions / EVICTIONS_PER_DOUBLING,
                        Duration::MAX,
                    ),
                )
            {
                return false;
            }
            self.offers.entry(oldest).and_modify(|offer| offer.admitted_at = None);
            // It only arrived sooner. If that cost it its turn, each voter would take the rivals in another order.
            if gives_way && !was_old {
                self.turns.entry((oldest, false)).and_modify(|turns| *turns -= 1);
            }
            // Old cuts open no round, so liars could go on with them for as long as the fleet is idle.
            self.evictions += u32::from(!was_old);
        }
        let offer = self.offers.get_mut(&cutter).expect("it is in the queue");
        offer.admitted_at = Some(base.cx.now);
        *self.turns.entry((cutter, offer.proposal.cut.round < self.round)).or_default() += 1;
        if offer.proposal.cut.round == self.round {
            if rank == 0 && self.first.is_none() {
                self.timed = Some((offer.proposal.cut, offer.arrived_at));
            }
            if stock.wave.cut_at.is_none() {
                self.incumbency.time_cut(base, &stock.wave, (cutter, rank), offer.arrived_at);
            }
            base.stopwatch.end(Stage::Cut, offer.arrived_at);
            stock.wave.note_cut(base, cutter, offer.arrived_at, &offer.proposal);
            // Where so many cutters have failed, the collectors may well fail too.
            if self.first.is_some() || rank >= SINGLE_FILE {
                voter.add_stand_in(cutter);
            }
            let (admitted_at, gain, cut) = (base.cx.now, offer.gain(base), offer.proposal.cut);
            if self.first.is_none_or(|it| stock.is_slight(it.gain) && !stock.is_slight(gain)) {
                let rank = rank + u32::from(base.peers.is_banned(cutter, admitted_at));
                let is_trusted = is_beyond_suspicion(base, cutter);
                self.first =
                    Some(Foremost { admitted_at, rank, gain, is_filled: false, is_trusted, cut });
            }
        }
        true
    }

    /// Whether it may vouch for one more cut of an earlier round, with that batch.
    fn has_room_for_old(&self, batch: Digest) -> bool {
        let bytes: usize = self.old_batches.values().map(|(_, bytes)| bytes).sum();
        let has_room = self.old_batches.len() < OLD_BATCHES_MAX && bytes < OLD_BYTES_MAX;
        self.old_vouches < OLD_VOUCHES_MAX && (has_room || self.old_batches.contains_key(&batch))
    }

    fn serve(
        &mut self,
        base: &mut Base,
        stock: &mut Stock,
        pleas: &Pleas,
        voter: &mut Voter,
        cutter: NodeId,
        is_first: bool,
    ) {
        let Offer { proposal: Proposal { cut, places, .. }, .. } = &self.offers[&cutter];
        let (cut, holders) = (*cut, Members::from_iter([cutter]));
        if stock.batches.batch(base, cut.batch).is_some_and(|it| has_stranger(base, &it)) {
            self.first.take_if(|first| first.cut == cut);
            self.offers.remove(&cutter);
            return;
        }
        let need = Need {
            batch: cut.batch,
            places: Some(places),
            holders: &holders,
            is_sealed: false,
            beyond: None,
        };
        let Some(filled) = stock.batches.need(base, &mut stock.pool, &mut stock.fetcher, need)
        else {
            return;
        };
        if lacks_signatures(base, stock, &holders, &filled) {
            return;
        }
        self.first.iter_mut().for_each(|first| first.is_filled |= first.cut == cut);
        (cut.round == self.round).then(|| base.stopwatch.end(Stage::Values, base.cx.now));
        let is_repeated = self.vouched.cuts().any(|vouched| *vouched == cut);
        // An advocate's one cut comes first, so liars cannot use up the room for it.
        let is_stocked = !is_first && !self.has_room_for_old(cut.batch);
        let is_needless =
            cut.round < self.round && (is_stocked || !filled.raises(&base.kernel.joined_view()));
        let is_worthless = is_repeated || is_needless;
        // The kernel would refuse this cut (R5), so it gives up its place now.
        let is_refused = !is_worthless && base.kernel.has_barred_owner(&cut, &filled);
        if is_refused {
            Evidence::explain_refusal(base, cutter, &filled);
        }
        if is_worthless || is_refused || pleas.objects_to(base, cutter, &cut, &filled) {
            self.offers.remove(&cutter);
            return;
        }
        let step = base.pace.held_back(base.pace.step());
        let is_spent = cut.round == self.round
            && (self.vouches - self.old_vouches >= vouches_max(base)
                || !self.rivals.have_room_for(&filled));
        if is_spent && !is_bare(base, cut.round, &filled) {
            self.offers.remove(&cutter);
            return base.cx.send(cutter, Message::Spent(cut.round));
        }
        // There is one empty cut, but a liar can make any number with the entry of its own run.
        let last_bare =
            self.bare_vouches.get(&cutter).filter(|_| is_spent && !filled.items().is_empty());
        if last_bare
            .is_some_and(|(count, at)| !base.cx.is_due(*at + doubled(step, *count, Duration::MAX)))
        {
            return;
        }
        let paced_at = self.vouched_at.max(voter.last_vote_at.unwrap_or_default())
            + (step * (5 + self.vouches)) / 8;
        // Slight cuts must not hold the wave's back.
        let is_wave = !stock.is_slight(filled.items().len()) && cut.round == self.round;
        let is_first = is_first || (is_wave && !self.has_wave && voter.first_vote_at.is_none());
        let is_spared = cut.round == self.round && is_spared_pacing(base, voter, cutter);
        if !is_first
            && !is_spared
            && (self.vouches > 0 || voter.last_vote_at.is_some())
            && !base.cx.is_due(paced_at)
        {
            // This wait is the voter's own, so it does not count against the cut's time in its place.
            let offer = self.offers.get_mut(&cutter).expect("it is being served");
            offer.admitted_at.iter_mut().for_each(|at| *at = paced_at);
            return;
        }
        match base.kernel.vouch(&cut, &filled) {
            Err(NoVouch::NotYet) => return,
            Err(NoVouch::Never) => {}
            Err(NoVouch::Miscoded) => {
                base.ban(cutter);
                self.first.take_if(|first| first.cut == cut);
            }
            Ok(()) => {
                (self.vouches, self.vouched_at) = (self.vouches + 1, base.cx.now);
                self.incumbency.note_vouch(base, cutter, cut);
                if cut.round < self.round {
                    self.old_vouches += 1;
                    let (newest, bytes) = self.old_batches.entry(cut.batch).or_default();
                    (*newest, *bytes) = (cut.round.max(*newest), filled.value_bytes());
                } else if !is_spent {
                    self.rivals.add(&filled);
                }
                voter.forget_vouches(&self.vouched.push(cutter, cut, filled));
                self.has_wave |= is_wave;
                if is_spent {
                    let (count, at) = self.bare_vouches.entry(cutter).or_default();
                    (*count, *at) = (*count + 1, base.cx.now);
                }
                self.advocated
                    .extend((base.order(cut.round).advocate() == cutter).then_some(cut.round));
            }
        }
        self.offers.remove(&cutter);
    }
}
