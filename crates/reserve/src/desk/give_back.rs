//! Give-backs. Each lowers all that its id stands for in one write, or nothing (C11).

use super::{Answer, Arrival, Desk, Edition};
use crate::claims::Claims;
use crate::departed::Departure;
use crate::holding::Remainder;
use crate::room::Need;
use crate::short::is_over;
use crate::{Action, Amount, Bid, Keep, Legs, Name, Outcome, Place, Refusal, Request, Seen, Stage};

/// What the cancellation of any id takes at most, under the hash of that id.
const CANCELLATION_BYTES: usize = 24;

/// A give-back that has changed the list, and waits until that is saved.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Saving {
    pub arrival: Arrival,
    /// All that its id stood for.
    pub names: Vec<Name>,
    /// Every write from this one on has its effect. Later give-backs do not move it.
    pub from: Edition,
}

impl Desk {
    /// An error is the call's answer, and has had no effect.
    pub(super) fn give_back(
        &mut self,
        arrival: &Arrival,
        keep: &Keep,
        seen: &Seen,
    ) -> Result<(), Outcome> {
        let Request { name, id, .. } = &arrival.request;
        let mut names = self.named_by(&arrival.request, &self.claims);
        // An earlier cancellation may have stopped less than this one does.
        if names
            .iter()
            .all(|it| self.claims.bids[it].is_cancellation() && !self.claims.bids[it].is_cut)
        {
            names.clear();
        }
        match name.place {
            _ if !names.is_empty() => self.lower(&names, keep, seen)?,
            Some(place) if self.claims.has_lost_ids(place) => {
                return Err(Outcome::Refused(Refusal::Dropped));
            }
            Some(_) => return Err(Outcome::Unknown),
            None if !seen.roster.has_takes() => return Err(Outcome::NeedsNewerVersion),
            // It may have overtaken its claim, which must then be refused.
            None => names.push(
                self.list_cancellation(id, keep, seen)
                    .or_else(|_| self.list_cancellation(&stand_in(*name), keep, seen))?,
            ),
        }
        // A reservation for another period may be undecided, and is nothing that stays.
        names.retain(|it| self.claims.bids.get(it).is_none_or(|bid| bid.stage.since().is_none()));
        self.being_saved.extend(&names);
        self.savings.push(Saving { arrival: arrival.clone(), names, from: self.written + 1 });
        self.is_changed = true;
        Ok(())
    }

    /// The claims of a list to which the give-back applies.
    fn named_by(&self, request: &Request, claims: &Claims) -> Vec<Name> {
        let names =
            claims.bids.iter().filter(|(name, bid)| request.applies_to(self.me, **name, bid));
        names.map(|(name, _)| *name).collect()
    }

    /// Whether a give-back with the id of that new claim has found nothing, and so has overtaken it.
    pub(super) fn is_cancelled(&self, claim: Name, id: &str) -> bool {
        let name = Name::of_bid(self.me, id);
        let stops_reservations = |mark| match (self.claims.bids.get(&mark), self.departed.get(mark))
        {
            (Some(bid), _) => bid.is_cancellation().then_some(!bid.is_repeatable),
            (None, Some(Departure::Cancellation { stops_reservations })) => {
                Some(stops_reservations)
            }
            (None, _) => None,
        };
        let marks = [name, Name::of_bid(self.me, &stand_in(name))].map(stops_reservations);
        marks.into_iter().flatten().any(|stops| stops || claim.place.is_none())
    }

    /// Reservations can share an id, so one that names only some periods leaves them free to use it.
    fn list_cancellation(&mut self, id: &str, keep: &Keep, seen: &Seen) -> Result<Name, Outcome> {
        let (name, mut more) = (Name::of_bid(self.me, id), self.claims.clone());
        let mark = Bid::new(Some(id.into()), Legs::default(), Stage::GivenBack);
        let was_repeatable = more.bids.get(&name).is_none_or(|it| it.is_repeatable);
        let is_repeatable = was_repeatable && keep.elsewhere == Amount::MAX;
        more.insert(name, Bid { is_repeatable, ..mark });
        self.take_on(more, &[name], 0, seen).map(|()| name)
    }

    fn lower(&mut self, names: &[Name], keep: &Keep, seen: &Seen) -> Result<(), Outcome> {
        let lowered = names
            .iter()
            .filter_map(|name| Some((*name, self.lowered(&self.claims, *name, keep, seen)?)));
        let (mut less, mut changed) = (self.claims.clone(), Vec::new());
        for (name, bid) in lowered {
            less.insert(name, bid);
            changed.push(name);
        }
        if changed.is_empty() {
            return Ok(());
        }
        let is_undecided = |name: &Name| self.claims.bids[name].stage.since().is_some();
        let cancelled = Vec::from_iter(changed.iter().copied().filter(is_undecided));
        // One that makes the list longer leaves room for a cancellation. The count of turns may take a byte.
        let bytes = |it: &Claims| it.encode(self.encoding).map_or(0, |it| it.len());
        let grows = bytes(&less) > bytes(&self.claims) + 1;
        self.take_on(less, &changed, usize::from(grows) * CANCELLATION_BYTES, seen)?;
        // The amount of a claim is free by the time its caller hears of the refusal.
        for name in cancelled {
            self.cases.entry(name).and_modify(|case| case.from = self.written + 1);
        }
        Ok(())
    }

    /// C6: goes on with that list, in which the `names` have changed, if `spare` bytes can be left free.
    fn take_on(
        &mut self,
        mut claims: Claims,
        names: &[Name],
        spare: usize,
        seen: &Seen,
    ) -> Result<(), Outcome> {
        let is_awaited = &|it| names.binary_search(&it).is_ok() || self.is_awaited(it);
        let room = self.room(seen, self.encoding, is_awaited).less(spare);
        room.squeeze(&mut claims, Need::Bid(names[0])).then_some(()).ok_or(Outcome::Full)?;
        self.departed.note(&self.claims, &claims);
        self.claims = claims;
        Ok(())
    }

    /// A bid of that list after a give-back, unless it stays as it is.
    ///
    /// Nothing stays of an undecided one. What was held in a period that is over may have been delivered,
    /// so it stays. But a caller may name a period just as it ends. And a ledger would take the past of a bid
    /// that was never marked as granted for sold, so there the caller's word holds.
    fn lowered(&self, claims: &Claims, name: Name, keep: &Keep, seen: &Seen) -> Option<Bid> {
        let bid = claims.bids.get(&name).filter(|_| keep.concerns(name.place))?;
        let was_sold = bid.may_have_been_marked(name) || bid.is_of_earlier_key || bid.is_cut;
        let most = |place @ (pool, period): Place| {
            let last = period.saturating_add(keep.legs.at(place).is_some().into());
            match bid.stage.since() {
                Some(_) => 0,
                None if was_sold && is_over(seen.roster.pools(), (pool, last), self.now) => {
                    Amount::MAX
                }
                None => keep.at(place),
            }
        };
        let legs = bid.legs.changed(|place, amount| amount.min(most(place)));
        let is_late = claims.unknown(bid).any(|place| most(place) < Amount::MAX);
        let first =
            if bid.stage == Stage::GivenBack { bid.first.clone() } else { Some(bid.legs.clone()) };
        (legs != bid.legs || is_late && !bid.has_late_give_back).then(|| Bid {
            legs,
            first,
            // No repeat is granted any more.
            fingerprint: None,
            stage: Stage::GivenBack,
            has_late_give_back: bid.has_late_give_back || is_late,
            // Nothing stays that could be in question.
            is_unproven: bid.is_unproven && bid.stage.since().is_none(),
            ..bid.clone()
        })
    }

    /// Applies the give-backs that wait their turn to `claims`, since any of them may yet take effect.
    pub(super) fn lower_by_arrivals(&self, claims: &mut Claims, seen: &Seen) {
        for Arrival { request, .. } in &self.arrivals {
            let Action::GiveBack(keep) = &request.action else { continue };
            for name in self.named_by(request, claims) {
                let lowered = self.lowered(claims, name, keep, seen);
                claims.bids.extend(lowered.map(|bid| (name, bid)));
            }
        }
    }

    /// Answers the give-backs that are saved, with what that one view shows.
    pub(super) fn answer_savings(&mut self, seen: &Seen) {
        let saved = Vec::from_iter(self.savings.extract_if(.., |it| it.from <= self.saved));
        if saved.is_empty() {
            return;
        }
        let claims = seen.claims(self.me).unwrap_or(&self.claims);
        let was_granted = |name| self.claims.bids.get(&name).is_some_and(|it| !it.is_unproven);
        for Saving { arrival, names, .. } in saved {
            let mut remainder = Remainder::of((seen, self.me), claims, &names, was_granted);
            // A cancellation may be listed under a hash.
            remainder.is_provable &= names == [arrival.request.name];
            let (call, outcome) = (arrival.call, Outcome::Kept(remainder.total()));
            self.answers.push_back(Answer { call, outcome, remainder });
        }
        self.note_savings();
    }

    pub(super) fn note_savings(&mut self) {
        self.being_saved = self.savings.iter().flat_map(|it| it.names.iter().copied()).collect();
    }
}

/// A short id that stands for that of the bid.
fn stand_in(name: Name) -> String {
    format!("\0{:016x}", u64::from_le_bytes(name.tag))
}
