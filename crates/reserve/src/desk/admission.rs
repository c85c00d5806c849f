//! How a call comes to have an effect: a new claim is listed, and a repeat joins its bid's calls.

use std::collections::{BTreeSet, VecDeque};

use super::{Arrival, Desk, covers, lasting_refusal, may_grant};
use crate::claims::Encoding;
use crate::holding::Doubts;
use crate::room::Need;
use crate::{Action, Bid, Haste, Legs, Name, Outcome, Refusal, Request, Seen, Stage, off_sale};

/// A new claim leaves this part of a list's room free, for give-backs.
const SPARE_SHARE: usize = 32;

impl Desk {
    /// Returns the bids that are new on the list.
    pub(super) fn admit_arrivals(&mut self, seen: &Seen) -> Vec<Name> {
        let (mut new, mut full, mut waiting) = (Vec::new(), BTreeSet::new(), VecDeque::new());
        // The ids of the give-backs that wait. No later call with one of those may pass.
        let mut given = BTreeSet::new();
        for arrival in std::mem::take(&mut self.arrivals) {
            let Request { name, id, action } = &arrival.request;
            let (name, may_wait) = (*name, arrival.haste < Haste::Out);
            let is_claim = matches!(action, Action::Claim { .. });
            let is_new = !self.claims.bids.contains_key(&name);
            // The site has only just joined the pool, and its next acknowledgment will show that.
            let is_in = |number| seen.roster.pools().of(self.me).any(|pool| pool.number == number);
            let is_early = !self.is_lost && !arrival.request.pools().into_iter().all(is_in);
            let is_behind =
                name.place.is_some_and(|it| is_new && (full.contains(&it) || self.shelf.has(it)));
            let waits = is_early || is_behind && may_wait || is_claim && given.contains(id);
            match (!waits).then(|| self.admit(&arrival, seen)) {
                Some(Ok(())) if is_claim => new.extend(is_new.then_some(name)),
                Some(Ok(())) => self.refuse_overtaken(&arrival.request, &mut waiting),
                // The calls before it may make room. C3: or it may repeat a claim that rivals still count.
                Some(Err(outcome))
                    if !self.withdrawals.contains_key(&name)
                        && (outcome != Outcome::Full || !self.is_busy() || !may_wait) =>
                {
                    self.answer(arrival.call, outcome);
                }
                _ => {
                    full.extend(name.place.filter(|_| !waits));
                    given.extend((!is_claim).then(|| id.clone()));
                    waiting.push_back(arrival);
                }
            }
        }
        self.arrivals = waiting;
        new
    }

    /// Refuses the claims that came before that give-back of their id, and are still `waiting` for room.
    fn refuse_overtaken(&mut self, give_back: &Request, waiting: &mut VecDeque<Arrival>) {
        waiting.retain(|Arrival { call, request, .. }| {
            let refuse = || self.answer(*call, Outcome::Refused(Refusal::GivenBack));
            give_back.cancels(request).then(refuse).is_none()
        });
    }

    /// An error is the call's answer, and has had no effect.
    fn admit(&mut self, arrival: &Arrival, seen: &Seen) -> Result<(), Outcome> {
        let Arrival { call, request: request @ Request { name, id, action }, haste } = arrival;
        let (legs, is_repeatable) = match action {
            _ if self.is_lost => return Err(Outcome::Refused(Refusal::Lying)),
            Action::GiveBack(keep) => return self.give_back(arrival, keep, seen),
            Action::Claim { legs, is_repeatable } => (legs, *is_repeatable),
        };
        let is_new = match self.claims.bids.get(name) {
            Some(bid) if !self.claims.is_repeat(bid, legs) => {
                return Err(Outcome::OtherAmount(bid.first.as_ref().unwrap_or(&bid.legs).total()));
            }
            Some(bid) if bid.is_cancellation() => false,
            Some(bid) => {
                // Its zeros stay unknown, although the present key now answers for it.
                let bid = if bid.is_of_earlier_key && name.place.is_none() {
                    self.claims.cut_to_known(bid)
                } else {
                    bid.clone()
                };
                let is_known = self.claims.is_whole(&bid) && bid.legs.holds_same(legs);
                let asked = bid.asked.clone().or(is_known.then(|| legs.clone()));
                let bid = Bid { is_repeatable: true, is_of_earlier_key: false, asked, ..bid };
                self.claims.bids.insert(*name, bid);
                false
            }
            None => {
                self.check_new(request, legs, is_repeatable, seen)?;
                let bid = Bid::new(Some(id.clone()), legs.clone(), Stage::Waiting(seen.round));
                let asked = Some(legs.clone());
                self.list(*name, Bid { is_repeatable, is_marked_first: true, asked, ..bid }, seen)?;
                true
            }
        };
        let case = self.cases.entry(*name).or_default();
        case.calls.push((*call, request.clone()));
        case.haste = case.haste.max(*haste);
        // A stream of repeats must not keep the first call from its answer.
        if case.from == 0 || is_new {
            (case.from, self.is_changed) = (self.written + 1, true);
        }
        Ok(())
    }

    /// Whether a claim whose name is not on the list may be listed.
    fn check_new(
        &self,
        Request { name, id, .. }: &Request,
        legs: &Legs,
        is_repeatable: bool,
        seen: &Seen,
    ) -> Result<(), Outcome> {
        let has_lost_ids = name.place.is_some_and(|place| self.claims.has_lost_ids(place));
        // One give-back serves all that has an id, so a bid shares its id with no reservation.
        let is_other_kind = |it: &Name| it.place.is_some() != name.place.is_some();
        let others = self
            .claims
            .bids
            .iter()
            .filter(|(it, bid)| is_other_kind(it) && it.has_id(bid, self.me, id));
        if let Some(held) = others.map(|(_, bid)| bid.legs.total()).find(|held| *held > 0) {
            return Err(Outcome::OtherAmount(held));
        }
        let ended = self.is_cancelled(*name, id).then_some(Refusal::GivenBack);
        let ended = ended.or(self.departed.refusal(*name, legs));
        // C4: a period that is listed counts for no more than it lists.
        let is_dropped = legs.held().iter().any(|it| self.claims.has_dropped(it.0))
            || is_repeatable && has_lost_ids;
        match ended.or_else(|| self.off_sale(seen, legs)) {
            // It may repeat a grant, and `over` would say that there was none.
            Some(Refusal::Over) if is_dropped => return Err(Outcome::Refused(Refusal::Dropped)),
            Some(why) => return Err(Outcome::Refused(why)),
            None => {}
        }
        if name.place.is_none() && !seen.roster.has_takes() || !may_grant(seen, self.me) {
            return Err(Outcome::NeedsNewerVersion);
        }
        // C5: it may repeat a grant that was lost. If it were listed, a give-back could call that cancelled.
        let doubts = Doubts::of(seen, self.me);
        if legs.held().iter().any(|it| doubts.cover(it.0)) {
            return Err(Outcome::Refused(Refusal::InDoubt));
        }
        match is_dropped {
            true => Err(Outcome::Refused(Refusal::Dropped)),
            false => Ok(()),
        }
    }

    fn off_sale(&self, seen: &Seen, legs: &Legs) -> Option<Refusal> {
        let mut held = legs.places().filter(|(_, amount)| *amount > 0);
        held.find_map(|((pool, period), _)| {
            off_sale(seen.roster.pools().numbered(pool)?, period, self.now)
        })
    }

    /// C6: lists a new bid, if there is room or that can be made. An error has had no effect.
    fn list(&mut self, name: Name, bid: Bid, seen: &Seen) -> Result<(), Outcome> {
        let is_awaited = &|it| it == name || self.is_awaited(it);
        let room = self.room(seen, self.encoding, is_awaited);
        // No give-back makes a list of wire version 8 longer.
        let spare = if self.encoding == Encoding::Paged { 0 } else { room.bytes / SPARE_SHARE };
        let (room, legs, mut more) = (room.less(spare), bid.legs.clone(), self.claims.clone());
        if name.place.is_some_and(|place| !room.free_a_line(&mut more, place)) {
            return Err(Outcome::Full);
        }
        more.insert(name, bid);
        if !room.holds(&more) {
            // Nothing is given up for a bid that the pool has no room for. A guest's view may lack its rivals.
            let pools = BTreeSet::from_iter(legs.iter().map(|leg| leg.pool));
            let is_covered = pools.into_iter().all(|pool| covers(seen, pool));
            let tallies = is_covered.then(|| self.own_tallies(seen, &legs)).flatten();
            if let Some(refusal) = tallies.and_then(|it| lasting_refusal(&it, self.me, &legs)) {
                return Err(Outcome::Refused(refusal));
            }
            let need = if name.place.is_some() { Need::Reservation(name) } else { Need::Bid(name) };
            room.squeeze(&mut more, need).then_some(()).ok_or(Outcome::Full)?;
            self.departed.note(&self.claims, &more);
            if self.encoding == Encoding::Paged {
                self.shelf.keep(&self.claims, &more);
            }
        }
        self.claims = more;
        Ok(())
    }
}
