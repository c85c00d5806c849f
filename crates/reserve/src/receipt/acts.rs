//! What a receipt can say that a site did. Saved receipts have these encodings.

use borsh::{BorshDeserialize, BorshSerialize};
use stillframe_kernel::ids;
use stillframe_kernel::members::Members;
use stillframe_kernel::{NodeId, Roster};

use crate::{Amount, Flaw, Leg, Legs, Name, Period, Seen, Tallies, Verdict};

pub trait Act: BorshSerialize {
    /// Keeps a signature on one kind from passing for one on another.
    const DOMAIN: &'static str;

    fn slot(&self) -> NodeId;

    /// The sites whose claims prove it. `None` if the roster lacks a pool or the site.
    fn sites(&self, roster: &Roster) -> Option<Members>;

    /// Whether a receipt on this view would prove it. A repeat is granted even if the pool has no room
    /// by now.
    fn check(&self, seen: &Seen) -> Result<(), Flaw>;
}

/// A reservation was granted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub slot: NodeId,
    pub pool: String,
    pub period: Period,
    pub amount: Amount,
    pub id: String,
    /// By the site's clock, since 1970. Nothing rests on it.
    pub time_ms: u64,
}

impl Act for Grant {
    const DOMAIN: &'static str = "receipt";

    fn slot(&self) -> NodeId {
        self.slot
    }

    fn sites(&self, roster: &Roster) -> Option<Members> {
        Some(roster.pools().named(&self.pool)?.sites(roster.slots()).collect())
    }

    fn check(&self, seen: &Seen) -> Result<(), Flaw> {
        let Self { slot, period, amount, .. } = *self;
        let pool = seen.roster.pools().named(&self.pool).ok_or(Flaw::NoRoom(slot))?.number;
        let name = Name::of_reservation(slot, pool, period, &self.id);
        check_grant(seen, slot, name, &Legs::one((pool, period), amount))
    }
}

/// A leg that has its pool's name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct NamedLeg {
    pub pool: String,
    pub from: Period,
    pub amounts: Vec<Amount>,
}

/// A bid was granted, or was given back.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deal {
    #[borsh(serialize_with = "ids::write", deserialize_with = "ids::read")]
    pub slot: NodeId,
    pub id: String,
    pub is_give_back: bool,
    /// What was granted, or what stays.
    pub legs: Vec<NamedLeg>,
    /// By the site's clock, since 1970. Nothing rests on it.
    pub time_ms: u64,
}

impl Deal {
    /// `None` if the roster lacks one of the pools, or no bid has such legs.
    pub fn legs(&self, roster: &Roster) -> Option<Legs> {
        let numbered = |NamedLeg { pool, from, amounts }: &NamedLeg| {
            Some(Leg {
                pool: roster.pools().named(pool)?.number,
                from: *from,
                amounts: amounts.clone(),
            })
        };
        Legs::new(self.legs.iter().map(numbered).collect::<Option<_>>()?).ok()
    }
}

impl Act for Deal {
    const DOMAIN: &'static str = "receipt of a bid";

    fn slot(&self) -> NodeId {
        self.slot
    }

    fn sites(&self, roster: &Roster) -> Option<Members> {
        let mut sites = Members::from_iter([self.slot]);
        for leg in self.legs(roster)?.iter().filter(|_| !self.is_give_back) {
            roster
                .pools()
                .numbered(leg.pool)?
                .sites(roster.slots())
                .for_each(|it| sites.insert(it));
        }
        ((self.slot as usize) < roster.slots()).then_some(sites)
    }

    fn check(&self, seen: &Seen) -> Result<(), Flaw> {
        let (slot, name) = (self.slot, Name::of_bid(self.slot, &self.id));
        let legs = self.legs(&seen.roster).ok_or(Flaw::NoRoom(slot))?;
        let shown = seen.bid(slot, name).filter(|bid| bid.id.as_deref() == Some(&self.id));
        match shown.filter(|bid| bid.legs.holds_same(&legs)) {
            Some(bid) if self.is_give_back && bid.stage.since().is_none() => Ok(()),
            Some(_) if !self.is_give_back => check_grant(seen, slot, name, &legs),
            _ => Err(Flaw::NoRoom(slot)),
        }
    }
}

/// C7: only a view that allows the grant by C2 proves it.
fn check_grant(seen: &Seen, slot: NodeId, name: Name, legs: &Legs) -> Result<(), Flaw> {
    let tallies = Tallies::of(seen, slot, legs).filter(|_| !legs.is_nothing());
    match tallies.map_or(Verdict::Forbidden, |it| it.judge(seen, slot, name, legs)) {
        Verdict::Allowed => Ok(()),
        Verdict::Marked => Err(Flaw::OwnWord(slot)),
        Verdict::Forbidden => Err(Flaw::NoRoom(slot)),
    }
}
