//! How far a slot's claims show that periods have been on sale.

use stillframe_kernel::lattice::Body;

use crate::Period;
use crate::claims::{Claims, Page};

/// The last period of `pool` in which the slot with this `body` may have been granted anything.
pub fn last_sold(body: &[u8], pool: u16) -> Option<Period> {
    let is_sold = |page: &&Page| {
        page.summed > 0 || page.claims.iter().any(|claim| claim.counts() && claim.amount > 0)
    };
    let claims = Claims::decode(Body::of(body).claims)?;
    claims.0.get(&pool)?.pages.iter().filter(is_sold).map(|page| page.period).max()
}
