//! The list of wire version 9. Numbers are postcard's varints, unless their width is given.
//!
//! | Part | Holds |
//! |---|---|
//! | Head | [`MARK`], and in 8 bytes the latest round since which any bid is undecided, or the next if [all](Bid::is_marked_first) are marked first |
//! | Bids, the latest last | Flags, id, legs, and the amounts as they were first claimed |
//! | Reservations, by id | Flags, id or tag, pool, period, amount, and the amount first claimed |
//! | Merged amounts | For each pool: the steps between periods with two flags, and the amounts |
//! | Dropped spans | For each pool. Those of pools from [`FINGERPRINTS`] on are bids' short tags and fingerprints |
//! | Forgotten bids | The count of turns, and each lapse. It is left out if there are neither |
//!
//! No change of a bid's stage makes the list longer.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stillframe_kernel::NodeId;
use stillframe_kernel::lattice::Round;

use super::{Claims, Merged, PERIODS_MAX, RESERVATIONS_MAX};
use crate::bid::{Bid, Name, Stage};
use crate::dropped::{Dropped, SPANS_MAX};
use crate::forgotten::{Forgotten, LAPSES_MAX, Lapse};
use crate::{Amount, BID_PERIODS_MAX, Leg, Legs, Period, Place};

/// Wire version 8 reads this as more books than any list has room for. So it takes the list for a
/// garbled one, and counts the site at its full rating. The last byte numbers the layout.
pub(super) const MARK: &[u8] = b"\xff\xfe\x01";

const STAGE: u8 = 7;
const IS_REPEATABLE: u8 = 1 << 3;
const IS_OF_EARLIER_KEY: u8 = 1 << 4;
const HAS_FIRST: u8 = 1 << 5;
/// Of a reservation: it has the id of the one before it.
const HAS_SAME_ID: u8 = 1 << 6;
/// Of a reservation: it is for the next period of the same pool.
const IS_NEXT: u8 = 1 << 7;
/// Of a bid that was given back. Release 0.5.0 ignores this flag and the next, and writes neither.
const HAS_LATE_GIVE_BACK: u8 = 1 << 6;
/// Of any bid.
const IS_CUT: u8 = 1 << 7;

/// No pool has so high a number, so release 0.5.0 carries such spans on and counts them for nothing.
const FINGERPRINTS: u16 = 1 << 13;

/// Among amounts, each of which is written as one more than it is: the last comes so many times again.
const REPEAT: u64 = 0;

fn is_bounded(claims: &Claims) -> bool {
    let periods: usize = claims.named().map(|(_, bid)| bid.legs.periods()).sum();
    periods <= PERIODS_MAX && claims.bids.len() - claims.named().count() <= RESERVATIONS_MAX
}

pub(super) fn encode(claims: &Claims) -> Option<Vec<u8>> {
    is_bounded(claims).then_some(())?;
    let undecided = || claims.bids.values().filter(|it| it.stage.since().is_some());
    let step = undecided().all(|it| it.is_marked_first).into();
    let latest = undecided().filter_map(|it| it.stage.since()).max();
    let round = latest.map_or(0, |it| it.saturating_add(step));
    let mut out = Writer { bytes: MARK.to_vec(), round };
    out.put(round.to_le_bytes());

    let mut named = Vec::from_iter(claims.named().map(|(_, bid)| bid));
    named.sort_by_key(|bid| bid.turn);
    out.put(named.len());
    named.into_iter().for_each(|bid| out.bid(bid));

    let mut reserved =
        Vec::from_iter(claims.bids.iter().filter_map(|(name, bid)| Some((name.place?, name, bid))));
    reserved.sort_by_key(|(_, _, bid)| &bid.id);
    out.put(reserved.len());
    let mut last = ((0, 0), &None);
    for (place, name, bid) in reserved {
        out.reservation(place, name, bid, last);
        last = (place, &bid.id);
    }

    let mut merged = BTreeMap::<u16, (Period, Vec<(u128, Amount)>)>::new();
    for (&(pool, period), it) in &claims.merged {
        let (last, steps) = merged.entry(pool).or_default();
        let step = u128::from(period - std::mem::replace(last, period));
        let flags = u128::from(it.had_ids) << 1 | u128::from(it.is_of_earlier_key);
        steps.push((step << 2 | flags, it.amount));
    }
    out.put(Vec::from_iter(merged.into_iter().map(|(pool, (_, steps))| (pool, steps))));
    let prints =
        claims.named().filter_map(|(name, it)| Some((short(name), it.fingerprint?.into())));
    let (prints, mut spans) = (Vec::from_iter(prints), claims.dropped.clone());
    spans.extend((FINGERPRINTS..).zip(prints.chunks(SPANS_MAX).map(|it| Dropped(it.into()))));
    out.put(spans);
    let Forgotten { turns, lapses, .. } = &claims.forgotten;
    if *turns > 0 || !lapses.is_empty() {
        out.put((turns, lapses));
    }
    Some(out.bytes)
}

pub(super) fn decode(slot: NodeId, bytes: &[u8]) -> Option<Claims> {
    let mut from = Reader { bytes: bytes.strip_prefix(MARK)?, round: 0, periods: 0 };
    from.round = Round::from_le_bytes(from.take()?);
    let mut claims = Claims::default();
    for turn in 1..=from.take()? {
        let (name, bid) = from.bid(slot)?;
        claims.bids.insert(name, Bid { turn, ..bid }).is_none().then_some(())?;
    }
    let mut last = ((0, 0), None);
    for _ in 0..from.take().filter(|count: &usize| *count <= RESERVATIONS_MAX)? {
        let (name, bid) = from.reservation(slot, last)?;
        last = (name.place?, bid.id.clone());
        claims.bids.insert(name, bid).is_none().then_some(())?;
    }
    if claims.bids.values().all(|it| it.stage.since() != Some(from.round)) {
        claims.bids.values_mut().for_each(|it| it.is_marked_first = it.stage.since().is_some());
    }
    for (pool, steps) in from.take::<Vec<(u16, Vec<(u128, Amount)>)>>()? {
        let mut period: Period = 0;
        for (step, amount) in steps {
            period = period.checked_add((step >> 2).try_into().ok()?)?;
            let merged =
                Merged { amount, had_ids: step & 2 != 0, is_of_earlier_key: step & 1 != 0 };
            claims.merged.insert((pool, period), merged).is_none().then_some(())?;
        }
    }
    claims.dropped = from.take()?;
    let prints = claims.dropped.split_off(&FINGERPRINTS).into_values().flat_map(|it| it.0);
    let prints = BTreeMap::from_iter(prints);
    for (name, bid) in claims.bids.iter_mut().take_while(|it| it.0.place.is_none()) {
        let print = prints.get(&short(name)).filter(|_| bid.stage != Stage::GivenBack);
        bid.fingerprint = print.and_then(|it| u32::try_from(*it).ok());
    }
    if !from.bytes.is_empty() {
        let (turns, lapses): (u64, Vec<Lapse>) = from.take()?;
        (lapses.len() <= LAPSES_MAX).then_some(())?;
        claims.forgotten = Forgotten { turns, turns_read: turns, lapses };
    }
    let has_few_spans = claims.dropped.values().all(|it| it.0.len() <= SPANS_MAX);
    (from.bytes.is_empty() && has_few_spans && is_bounded(&claims)).then_some(claims)
}

/// Four bytes of a varint.
fn short(name: &Name) -> u64 {
    u64::from_le_bytes(name.tag) >> 36
}

fn next((pool, period): Place) -> Place {
    (pool, period.wrapping_add(1))
}

struct Writer {
    bytes: Vec<u8>,
    round: Round,
}

impl Writer {
    fn put(&mut self, part: impl Serialize) {
        let bytes = postcard::to_extend(&part, std::mem::take(&mut self.bytes));
        self.bytes = bytes.expect("writing to memory cannot fail");
    }

    /// An undecided bid's flags are followed by its age in 2 bytes. Only the queue goes by that.
    fn flags(&mut self, bid: &Bid, more: u8) {
        let stage = match bid.stage {
            Stage::Waiting(_) => 0,
            Stage::Asked(_) => 1,
            Stage::Granted => 2,
            Stage::Unsure => 3,
            Stage::GivenBack => 4 + u8::from(bid.is_unproven),
        };
        let flags = (u8::from(bid.is_repeatable) * IS_REPEATABLE)
            | (u8::from(bid.is_of_earlier_key) * IS_OF_EARLIER_KEY)
            | (u8::from(bid.first.is_some()) * HAS_FIRST);
        self.put(stage | flags | more);
        if let Some(since) = bid.stage.since() {
            self.put(u16::try_from(self.round - since).unwrap_or(u16::MAX).to_le_bytes());
        }
    }

    fn bid(&mut self, bid: &Bid) {
        let late = u8::from(bid.has_late_give_back) * HAS_LATE_GIVE_BACK;
        self.flags(bid, late | (u8::from(bid.is_cut) * IS_CUT));
        self.put((bid.id.as_deref().unwrap_or_default(), bid.legs.iter().count()));
        for leg in bid.legs.iter() {
            self.put((leg.pool, leg.from, leg.amounts.len()));
            self.amounts(&leg.amounts);
        }
        bid.first.iter().flat_map(Legs::iter).for_each(|leg| self.amounts(&leg.amounts));
    }

    fn amounts(&mut self, amounts: &[Amount]) {
        for run in amounts.chunk_by(|a, b| a == b) {
            self.put(run[0] + 1);
            match run.len() {
                1 => {}
                2 => self.put(run[0] + 1),
                count => self.put((REPEAT, count - 1)),
            }
        }
    }

    fn reservation(
        &mut self,
        place: Place,
        name: &Name,
        bid: &Bid,
        last: (Place, &Option<Arc<str>>),
    ) {
        let (has_same_id, is_next) = (bid.id.is_some() && bid.id == *last.1, place == next(last.0));
        self.flags(bid, (u8::from(has_same_id) * HAS_SAME_ID) | (u8::from(is_next) * IS_NEXT));
        match &bid.id {
            Some(_) if has_same_id => {}
            Some(id) => self.put(&**id),
            None => self.put(("", name.tag)),
        }
        if !is_next {
            self.put((place.0, place.1.wrapping_sub(last.0.1).cast_signed()));
        }
        [&bid.legs].into_iter().chain(&bid.first).for_each(|legs| self.put(legs.total()));
    }
}

struct Reader<'a> {
    bytes: &'a [u8],
    round: Round,
    /// How many amounts it has read, with those first claimed.
    periods: usize,
}

impl<'a> Reader<'a> {
    fn take<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let part;
        (part, self.bytes) = postcard::take_from_bytes(self.bytes).ok()?;
        Some(part)
    }

    /// The flags, and a bid that has all that they say.
    fn flags(&mut self) -> Option<(u8, Bid)> {
        let (flags, round): (u8, _) = (self.take()?, self.round);
        let mut since = || Some(round.saturating_sub(u16::from_le_bytes(self.take()?).into()));
        let stage = match flags & STAGE {
            0 => Stage::Waiting(since()?),
            1 => Stage::Asked(since()?),
            2 => Stage::Granted,
            3 => Stage::Unsure,
            4 | 5 => Stage::GivenBack,
            _ => return None,
        };
        let bid = Bid {
            is_unproven: !matches!(flags & STAGE, 2 | 4),
            is_repeatable: flags & IS_REPEATABLE != 0,
            is_of_earlier_key: flags & IS_OF_EARLIER_KEY != 0,
            ..Bid::new(None, Legs::default(), stage)
        };
        Some((flags, bid))
    }

    fn bid(&mut self, slot: NodeId) -> Option<(Name, Bid)> {
        let (flags, mut bid) = self.flags()?;
        bid.has_late_give_back = bid.stage == Stage::GivenBack && flags & HAS_LATE_GIVE_BACK != 0;
        bid.is_cut = flags & IS_CUT != 0;
        let (id, count): (&str, usize) = self.take()?;
        let legs = (0..count).map(|_| {
            let (pool, from, periods) = self.take()?;
            Some(Leg { pool, from, amounts: self.amounts(periods)? })
        });
        (bid.id, bid.legs) = (Some(id.into()), Legs::new(legs.collect::<Option<_>>()?).ok()?);
        if flags & HAS_FIRST != 0 {
            let first = |leg: &Leg| Some(Leg { amounts: self.amounts(leg.amounts.len())?, ..*leg });
            bid.first = Some(Legs::new(bid.legs.iter().map(first).collect::<Option<_>>()?).ok()?);
        }
        Some((Name::of_bid(slot, id), bid))
    }

    fn amounts(&mut self, count: usize) -> Option<Vec<Amount>> {
        self.periods = self.periods.saturating_add(count);
        (count <= BID_PERIODS_MAX && self.periods <= 2 * PERIODS_MAX).then_some(())?;
        let mut amounts = Vec::with_capacity(count);
        while amounts.len() < count {
            match self.take()? {
                REPEAT => {
                    let more = self.take().filter(|it: &usize| *it <= count - amounts.len())?;
                    amounts.resize(amounts.len() + more, *amounts.last()?);
                }
                amount => amounts.push(amount - 1),
            }
        }
        Some(amounts)
    }

    fn reservation(
        &mut self,
        slot: NodeId,
        last: (Place, Option<Arc<str>>),
    ) -> Option<(Name, Bid)> {
        let (flags, mut bid) = self.flags()?;
        bid.id = match flags & HAS_SAME_ID {
            0 => Some(self.take::<&str>()?).filter(|id| !id.is_empty()).map(Arc::from),
            _ => Some(last.1?),
        };
        let tag = if bid.id.is_none() { self.take()? } else { [0; 8] };
        let place = match flags & IS_NEXT {
            0 => (self.take()?, last.0.1.wrapping_add_signed(self.take()?)),
            _ => next(last.0),
        };
        bid.legs = Legs::one(place, self.take()?);
        if flags & HAS_FIRST != 0 {
            bid.first = Some(Legs::one(place, self.take()?));
        }
        let name = bid.id.as_ref().map(|id| Name::of_reservation(slot, place.0, place.1, id));
        Some((name.unwrap_or(Name { place: Some(place), tag }), bid))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Keep;
    use crate::claims::Encoding;

    fn sample() -> Claims {
        let mut claims = Claims::default();
        let leg = |pool, from, amounts: &[Amount]| Leg { pool, from, amounts: amounts.into() };
        let legs =
            Legs::new(vec![leg(1, 2_000_000, &[400, 400, 400, 0, 7, 7]), leg(0, 5, &[1])]).unwrap();
        let kept =
            Bid::new(Some("da".into()), legs.lowered(&Keep::everywhere(9)), Stage::GivenBack);
        claims
            .bids
            .insert(Name::of_bid(3, "da"), Bid { first: Some(legs.clone()), turn: 1, ..kept });
        let asked = Bid::new(Some("é".into()), legs, Stage::Asked(900));
        claims.bids.insert(Name::of_bid(3, "é"), Bid { turn: 2, ..asked });
        for (period, id, stage) in [
            (8, Some("r"), Stage::Waiting(890)),
            (9, Some("r"), Stage::Granted),
            (u64::MAX, None, Stage::Unsure),
        ] {
            let bid = Bid::new(id.map(Into::into), Legs::one((1, period), 300), stage);
            claims.bids.insert(Name::of_reservation(3, 1, period, id.unwrap_or("long")), bid);
        }
        claims
            .merged
            .insert((0, 4), Merged { amount: 12, had_ids: true, is_of_earlier_key: false });
        claims.dropped.insert(0, Dropped(vec![(1, 3)]));
        claims
    }

    /// Disks and receipts hold these bytes.
    #[test]
    fn the_encoding_never_changes() {
        let bytes = encode(&sample()).unwrap();
        let text = String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        assert_eq!(
            text,
            "fffe018403000000000000022c026461020180897a060a000201080800050102910300020108080209000002c3a90201\
             80897a069103000201080800050102030b00459d20d046cba4e40101ac02080a0001720112ac02caac0201000112\
             0c0100010103"
        );
        assert_eq!(decode(3, &bytes), Some(sample()));
        let lapses = vec![Lapse { turn: 5, first: 6, last: 8 }];
        let longer =
            Claims { forgotten: Forgotten { turns: 9, turns_read: 9, lapses }, ..sample() };
        assert_eq!(encode(&longer).unwrap(), [&bytes[..], &[9, 1, 5, 6, 8]].concat());
        assert_eq!(decode(3, &encode(&longer).unwrap()), Some(longer));
    }

    #[test]
    fn wire_version_8_takes_it_for_a_garbled_list_whatever_follows_the_mark() {
        // It announces more books than the longest list has bytes.
        let (books, _) = postcard::take_from_bytes::<usize>(MARK).unwrap();
        assert!(books > stillframe_kernel::lattice::CLAIMS_BYTES_MAX);
    }

    #[test]
    fn damaged_bytes_are_refused_or_read_as_claims_that_can_be_written_again() {
        let (bytes, mut rng) = (encode(&sample()).unwrap(), fastrand::Rng::with_seed(9));
        assert!((1..bytes.len()).all(|end| Claims::decode(3, &bytes[..end]).is_none()));
        for _ in 0..100_000 {
            let mut damaged = bytes.clone();
            for _ in 0..rng.u8(1..4) {
                let (at, byte) = (rng.usize(MARK.len()..bytes.len()), rng.u8(..));
                damaged.splice(at..=at, vec![byte; rng.usize(1..10)]);
            }
            let Some(claims) = decode(3, &damaged) else { continue };
            let again = Claims::decode(3, &claims.encode(Encoding::Compact).unwrap()).unwrap();
            assert!(
                again.bids.values().map(|it| &it.legs).eq(claims.bids.values().map(|it| &it.legs))
            );
        }
    }

    #[test]
    fn a_few_bytes_stand_for_no_more_than_the_most_periods() {
        let mut out = Writer { bytes: MARK.to_vec(), round: 0 };
        out.put(([0_u8; 8], 5_usize));
        for id in ["a", "b", "c", "d", "e"] {
            let legs = Legs::new(vec![Leg { pool: 0, from: 0, amounts: vec![1; BID_PERIODS_MAX] }]);
            out.bid(&Bid::new(Some(id.into()), legs.unwrap(), Stage::Granted));
        }
        out.put([0_u8; 3]);
        assert_eq!(decode(3, &out.bytes), None);
    }
}
