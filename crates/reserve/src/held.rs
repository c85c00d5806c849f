//! What a list still knows of a bid (C6).
//!
//! Both encodings have 0 where a bid's period was dropped, which serves for adding up, since the site
//! counts at its full rating there. Whoever tells of one bid must read it through [`Claims::held`].

use crate::claims::Claims;
use crate::{Amount, Bid, Leg, Legs, Place, Stage};

/// What one bid holds in one of its periods.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Held {
    Known(Amount),
    /// The site no longer lists the period, so the bid may hold any amount there.
    Unknown,
}

impl Claims {
    /// `bid` is on this list. `None` if it does not name the place.
    pub fn held(&self, bid: &Bid, place: Place) -> Option<Held> {
        // The new key of a site at 0.5.0 keeps the zeros of dropped periods, and not their spans. A bid of
        // one period leaves the list with that.
        let lacks_spans = bid.is_of_earlier_key && !bid.is_cut && bid.legs.periods() > 1;
        Some(match bid.legs.at(place)? {
            0 if lacks_spans || self.has_dropped(place) => Held::Unknown,
            amount => Held::Known(amount),
        })
    }

    /// The bid's legs, without the periods in which it is not known.
    pub fn known(&self, bid: &Bid) -> Vec<Leg> {
        bid.legs.cut(|place| self.held(bid, place) != Some(Held::Unknown))
    }

    /// The places that the bid names, and in which it is not known.
    pub fn unknown<'a>(&'a self, bid: &'a Bid) -> impl Iterator<Item = Place> + 'a {
        let blank = bid.legs.places().filter(|(_, amount)| *amount == 0).map(|(place, _)| place);
        blank.filter(|place| self.held(bid, *place) == Some(Held::Unknown))
    }

    /// Whether the bid's legs are all that it first asked for.
    pub fn is_whole(&self, bid: &Bid) -> bool {
        bid.stage != Stage::GivenBack && !bid.is_cut && self.unknown(bid).next().is_none()
    }

    /// The bid as a list with no spans can have it: it names only periods in which it is known.
    pub fn cut_to_known(&self, bid: &Bid) -> Bid {
        let is_known = |place| self.held(bid, place) != Some(Held::Unknown);
        // One that would have too many legs keeps its zeros, and none of those is known from now on.
        let Ok(legs) = Legs::new(self.known(bid)) else {
            return Bid { is_cut: false, ..bid.clone() };
        };
        let first = bid.first.as_ref().and_then(|first| Legs::new(first.cut(is_known)).ok());
        Bid { legs, first, is_cut: true, ..bid.clone() }
    }

    /// Whether `asked` can be what the bid first asked for, by all that is still known of that.
    pub fn is_repeat(&self, bid: &Bid, asked: &Legs) -> bool {
        if let Some(first) = &bid.asked {
            return first.holds_same(asked);
        }
        if let Some(fingerprint) = bid.fingerprint {
            return asked.fingerprint() == fingerprint;
        }
        let first =
            if bid.stage == Stage::GivenBack { bid.first.as_ref() } else { Some(&bid.legs) };
        let agrees = |(place, _): (Place, Amount)| {
            let amount = asked.at(place).unwrap_or(0);
            match (self.held(bid, place), first.and_then(|it| it.at(place))) {
                (None, _) => amount == 0 || bid.may_have_lost(place),
                (Some(Held::Unknown), None | Some(0)) => true,
                (Some(_), Some(first)) => amount == first,
                (Some(Held::Known(kept)), None) => amount >= kept,
            }
        };
        bid.is_cancellation() || asked.places().chain(bid.legs.places()).all(agrees)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::claims::Encoding;
    use crate::{Keep, Name};

    fn legs(from: u64, amounts: &[Amount]) -> Legs {
        Legs::new(vec![Leg { pool: 0, from, amounts: amounts.into() }]).unwrap()
    }

    /// A bid for periods 5 to 8, of which the last was given back and the first two were dropped.
    fn dropped_in_part() -> (Claims, Name) {
        let (mut claims, name) = (Claims::default(), Name::of_bid(0, "day"));
        let first = legs(5, &[4, 4, 4, 4]);
        let kept = first.lowered(&Keep { legs: legs(8, &[0]), elsewhere: 4 });
        let bid = Bid::new(Some("day".into()), kept, Stage::GivenBack);
        claims.insert(name, Bid { first: Some(first), ..bid });
        let past = BTreeSet::from([(0, 5), (0, 6)]);
        claims.merge_bids_in(&past);
        claims.drop_places(past);
        (claims, name)
    }

    #[test]
    fn a_dropped_period_is_no_amount_even_under_a_new_key() {
        let (claims, name) = dropped_in_part();
        let read = |it: &Claims| [6, 7, 8].map(|period| it.held(&it.bids[&name], (0, period)));
        let [seventh, eighth] = [4, 0].map(|it| Some(Held::Known(it)));
        assert_eq!(read(&claims), [Some(Held::Unknown), seventh, eighth]);
        let taken_over =
            Claims::decode_of_earlier_key(0, &claims.encode(Encoding::Compact).unwrap());
        let saved = Claims::decode(0, &taken_over.encode(Encoding::Compact).unwrap()).unwrap();
        assert_eq!([read(&taken_over), read(&saved)], [[None, seventh, eighth]; 2]);
        assert!(saved.is_repeat(&saved.bids[&name], &legs(5, &[4; 4])));
    }

    #[test]
    fn a_bid_is_recognised_by_what_was_asked() {
        let (mut claims, name) = dropped_in_part();
        let calls = [legs(5, &[4; 4]), legs(5, &[4, 4, 4, 5]), legs(5, &[4; 5]), legs(50, &[4; 4])];
        let judge = |it: &Claims| calls.each_ref().map(|call| it.is_repeat(&it.bids[&name], call));
        assert_eq!(judge(&claims), [true, false, false, false]);
        claims.bids.entry(name).and_modify(|bid| bid.first = None);
        assert_eq!(judge(&claims), [true, true, false, false]);
    }
}
