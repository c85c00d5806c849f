//! Starts the homes that this process runs, and waits until each has had a scan.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use stillframe_config::read_roster;
use stillframe_core::NodeId;
use stillframe_history::Node;
use stillframe_node::start_crowd;

use super::caller::{Endpoint, view_of};
use super::clock::Clock;
use super::{Fleet, Run, ready_deadline};
use crate::args::BenchArgs;
use crate::guests::Guests;

/// A view takes a home about 2 ms to check, so this many can have one every 5 s on half a core.
const HOMES_A_THREAD: usize = 1250;
/// Its gateway, and two spares while answers are late.
const FILES_A_HOME: u64 = 3;

pub(super) async fn prepare(args: &BenchArgs, dir: &Path) -> Result<(Run, Vec<(Node, Endpoint)>)> {
    let path = args.homes.roster.as_deref().context("--homes needs --roster")?;
    let roster = read_roster(path)?;
    let roster =
        Arc::new(if args.homes.share_pairings { roster.sharing_pairings() } else { roster });
    ensure!(roster.has_takes(), "homes need wire version 9: see `stillframe roster version`");
    let homes = args.homes.find(dir, &roster)?;
    let (files, size) = (rlimit::Resource::NOFILE.get_soft()?, args.guests.light_size as usize);
    ensure!(
        homes.len() as u64 * FILES_A_HOME < files,
        "a limit of {files} open files allows {} homes: share them among more processes",
        (files - 1) / FILES_A_HOME
    );
    let most = homes.iter().map(|(slot, _)| roster.value_bytes_max(*slot)).min().unwrap_or(0);
    ensure!(size <= most, "the roster allows some homes only {most} bytes: lower --light-size");

    let clock = Clock::new();
    let deadline = ready_deadline(args, clock)?;
    let threads = args.threads.map_or(homes.len().div_ceil(HOMES_A_THREAD), usize::from);
    let mut sites = Vec::new();
    for some in homes.chunks(homes.len().div_ceil(threads)) {
        let ramp = Duration::from_secs_f64(args.homes.ramp);
        let started = start_crowd(roster.clone(), some.to_vec(), ramp)?;
        sites.extend(some.iter().map(|(slot, _)| *slot as Node).zip(started));
    }
    drop(homes);

    let began = clock.now();
    let first_scans = sites.iter().map(async |(node, site)| {
        let own = [*node as NodeId].into_iter().collect();
        let answer = tokio::select! {
            answer = site.scan(Default::default()) => answer?,
            () = clock.sleep_until(deadline) => return None,
        };
        // Every view that a light site takes has its own slot.
        view_of(&answer.snapshot, &own).slots.pop()
    });
    let slots = Vec::from_iter(join_all(first_scans).await.into_iter().flatten());
    let seconds = (clock.now() - began) as f64 / 1e6;
    let news = format!("{} of {} homes were ready after {seconds:.1} s", slots.len(), sites.len());
    ensure!(slots.len() == sites.len() || args.start_at.is_some(), "only {news}");
    writeln!(std::io::stderr(), "{news}").ok();

    let chosen = Some(slots.iter().map(|it| it.slot).collect());
    let before = Some(stillframe_client::View { chosen, slots, ..Default::default() });
    let nodes = Vec::from_iter(sites.iter().map(|(node, _)| *node));
    let light = nodes.iter().copied().collect();
    let guests = Guests { load: args.guests.clone(), light, ..Guests::default() };
    let (slots, light_sites) = (roster.slots() as Node, roster.light_sites() as Node);
    let fleet = Fleet { nodes, slots, light_sites, guests, before };
    let sites = sites.into_iter().map(|(node, site)| (node, Endpoint::Home(site)));
    Ok((Run::new(args, clock, fleet), sites.collect()))
}
