//! `fill-roster SLOTS` runs [`stillframe_rig::fill_roster`] in the current folder, for the tests in Python.

use anyhow::{Context, Result};

fn main() -> Result<()> {
    let slots = std::env::args().nth(1).context("usage: fill-roster SLOTS")?;
    stillframe_rig::fill_roster(".".as_ref(), slots.parse()?)
}
