//! `stillframe archive`: keeps the certified views that a node sees, and answers from them.
//!
//! | Module | Job |
//! |---|---|
//! | `follow`, `dater`, `clock` | Reads views from the node, and gives them their times |
//! | `recorder` | Chooses which to keep, and notices gaps |
//! | `writer`, `retention` | Appends them to segments, indexes them, and deletes old segments |
//! | `segment`, `notes`, `index`, `ledger` | What is on disk. The segments are the history, and the rest follows from them |
//! | `coverage` | What it does not know |
//! | `store`, `cursor`, `scrub` | Reads it, and checks it |
//! | `http` | The routes and the page |

mod clock;
mod coverage;
mod cursor;
mod dater;
mod follow;
mod http;
mod index;
mod ledger;
mod notes;
mod recorder;
mod retention;
mod scrub;
mod segment;
mod store;
mod writer;

use std::path::Path;
use std::sync::Arc;
use std::thread::Builder;
use std::time::Duration;

use anyhow::Result;
use stillframe_api::service::Routes;
use stillframe_client::Client;
use stillframe_core::{Roster, Snapshot};

use crate::cursor::Kept;
use crate::recorder::Recorder;
pub use crate::retention::Retention;
use crate::store::Store;
use crate::writer::Writer;

/// So many views may wait for the disk. More wait in the connection, until they are too late.
const WAITING_MAX: usize = 64;

/// Opens the archive in `dir`, and records for as long as the process runs. It keeps one view in each
/// `interval`, and each one in which claims have changed. `connect` makes a client of the node.
///
/// There is nothing to shut down, since nothing is shown before it is synced.
pub fn start(
    dir: &Path,
    connect: impl Fn() -> Result<Client> + Send + 'static,
    interval: Duration,
    retention: Retention,
) -> Result<Routes> {
    let store = Arc::new(Store::open(dir)?);
    let recorder = Recorder::open(store.clone(), interval, retention)?;
    let (events, inbox) = std::sync::mpsc::sync_channel(WAITING_MAX);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (scrubbed, followed) = (store.clone(), store.clone());
    let thread = |name: &str| Builder::new().name(name.into());
    thread("follow").spawn(move || runtime.block_on(follow::run(connect, &followed, events)))?;
    thread("record").spawn(move || recorder.run(inbox))?;
    thread("scrub").spawn(move || scrub::run(&scrubbed))?;
    Ok(http::routes(store))
}

/// Makes an archive of views and their times, which are taken on trust. It is for benchmarks.
#[doc(hidden)]
pub fn fill(
    dir: &Path,
    roster: Arc<Roster>,
    views: impl Iterator<Item = (u64, Snapshot)>,
) -> Result<()> {
    let store = Arc::new(Store::open(dir)?);
    store.save_roster(roster)?;
    let mut writer = Writer::open(store, Retention::default())?;
    let kept = |snapshot| Kept { snapshot: Arc::new(snapshot), evidence: Vec::new() };
    for (count, (time, view)) in (1..).zip(views) {
        writer.append(time, kept(view), None)?;
        if count % WAITING_MAX == 0 {
            writer.commit()?;
        }
    }
    writer.commit()
}
