//! What a mutating owner signs: values of any length, and other sites' claims with changed fields.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stillframe_core::lattice::Body;

use super::Mutator;

/// The encoding of claims, which is part of the disk format. Lists stand for maps, so that they can be in any order.
type Claims = Vec<(u16, Vec<Page>, Vec<(Period, Period)>)>;
type Page = (Period, Amount, Vec<([u8; 8], Amount, Stage, bool)>);
type Period = u64;
type Amount = u64;

#[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
enum Stage {
    Waiting(#[serde(with = "postcard::fixint::le")] u64),
    Asked(#[serde(with = "postcard::fixint::le")] u64),
    Granted,
    Unsure,
    GivenBack,
}

impl Mutator {
    /// A body whose claims are made from those in one of `models`.
    pub(crate) fn body(&mut self, models: &stillframe_core::lattice::Values) -> Bytes {
        let models = models.iter().flat_map(|it| postcard::from_bytes(Body::of(it).claims));
        let mut claims: Claims = self.rng.choice(Vec::from_iter(models)).unwrap_or_default();
        for _ in 0..self.rng.u8(..4) {
            claims = self.mutate(claims);
        }
        let claims = postcard::to_allocvec(&claims).expect("writing to memory cannot fail");
        let doublings = if self.rng.u8(..16) == 0 { 16 } else { 8 };
        let mut value = vec![0; (1 << self.rng.u32(..=doublings)) + self.rng.usize(..3) - 1];
        self.rng.fill(&mut value);
        let (value, is_of_earlier_key) =
            (self.rng.bool().then_some(&*value), self.rng.u8(..8) == 0);
        let mut body = Body { value, claims: &claims, is_of_earlier_key }.encode().to_vec();
        if self.rng.u8(..8) == 0 {
            // The lengths and flags of a body are at its end.
            body.reverse();
            crate::mutate(&mut self.rng, &mut body);
            body.reverse();
        }
        body.into()
    }
}
