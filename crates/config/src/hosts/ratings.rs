//! A host list's columns that give its sites' ratings.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use stillframe_core::roster::pools::{AMOUNT_MAX, Amount};

use super::whole_number;

const HEADING: &str = "rating";

/// One site's, by the pool's name.
pub type Ratings = BTreeMap<String, Amount>;

/// Which of the `pools` has its ratings under `heading`: `rating:POOL`, or `rating` if there is one pool.
/// With no pool, `rating` is a label like any other.
pub(super) fn pool_under<'a>(heading: &str, pools: &[&'a str]) -> Result<Option<&'a str>> {
    let (word, pool) =
        heading.split_once(':').map_or((heading, None), |(a, b)| (a, Some(b.trim())));
    if !word.trim().eq_ignore_ascii_case(HEADING) {
        return Ok(None);
    }
    match (pool, pools) {
        (None, []) => Ok(None),
        (None, [only]) => Ok(Some(only)),
        (None, [first, ..]) => bail!("there are several pools: name one, as in {HEADING}:{first}"),
        (Some(pool), []) => bail!("there is no pool {pool:?}: make it, or remove its column"),
        (Some(pool), _) => {
            let exact = pools.iter().find(|it| **it == pool);
            let found = exact.or(pools.iter().find(|it| it.to_lowercase() == pool.to_lowercase()));
            Ok(Some(found.with_context(|| format!("there is no pool {pool:?}, only {pools:?}"))?))
        }
    }
}

/// Adds a cell's rating in `pool`. An empty cell has none.
pub(super) fn add(ratings: &mut Ratings, pool: &str, cell: &str) -> Result<()> {
    let cell = cell.trim();
    if !cell.is_empty() {
        let rating = whole_number(cell).filter(|it| *it <= AMOUNT_MAX).with_context(|| {
            format!("the rating {cell:?} is no whole number below 2^53: write digits only, in the pool's unit")
        })?;
        ratings.insert(pool.into(), rating);
    }
    Ok(())
}
