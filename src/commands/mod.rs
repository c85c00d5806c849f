//! The operator's commands.

pub mod archive;
pub mod first_start;
pub mod init;
pub mod join;
pub mod keygen;
pub mod node;
mod owner;
mod pools;
pub mod roster;
pub mod trust_copy;
pub mod up;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use stillframe_cli::{note, say};
use stillframe_config::hosts::{self, Host, HostList};
use stillframe_core::Roster;
use stillframe_core::roster::labels::NAME;

const CLUSTER_DIR_DEFAULT: &str = "stillframe-cluster";
const PEER_PORT_DEFAULT: u16 = 11400;

fn port() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..)
}

fn read_hosts(path: &Path, pools: &[&str]) -> Result<Vec<Host>> {
    Ok(read_hosts_for(path, pools, None, |_| false)?.hosts)
}

/// One bad cell must not cost every site its name, or a label that it has in `roster`. A host that
/// could be a total or a placeholder is taken only if it `is_known`.
fn read_hosts_for(
    path: &Path,
    pools: &[&str],
    roster: Option<&Roster>,
    is_known: impl Fn(&str) -> bool,
) -> Result<HostList> {
    let list = hosts::read(path, pools)?;
    for (key, line) in &list.unfit {
        let has_it = |it: &Roster| it.voters().iter().any(|id| it.labels(id).contains_key(key));
        anyhow::ensure!(
            key != NAME && !roster.is_some_and(has_it),
            "{}, line {line}: its {key:?} must be plain text of up to 64 characters, in one of 16 \
             labels at most. Shorten it, or save the list as UTF-8",
            path.display()
        );
    }
    for heading in &list.ignored {
        note!(
            "note: the column {heading:?} is ignored: it looks private, or does not fit in a label"
        );
    }
    for heading in list.labelled().into_iter().filter(|it| *it != NAME) {
        note!("note: the column {heading:?} is a label, which every site can read");
    }
    for (line, name) in &list.odd {
        anyhow::ensure!(
            is_known(name),
            "{}, line {line}: {name:?} may be no host. If it is a total or a placeholder, \
             remove it, and otherwise write it as HOST:PORT",
            path.display()
        );
    }
    for (line, name) in &list.skipped {
        note!(
            "note: line {line}: {name:?} gives no site, as it is in a comment, a title or a note"
        );
    }
    // A misspelt region shows up here as a small one.
    let mut regions = BTreeMap::new();
    for host in &list.hosts {
        *regions.entry(&host.region).or_insert(0) += host.nodes;
    }
    let sizes: Vec<_> =
        regions.iter().map(|(name, nodes)| format!("{nodes} in {name:?}")).collect();
    say!("Nodes by region: {}.", sizes.join(", "));
    Ok(list)
}

fn advise_on_operator_key(path: &Path) {
    say!("{} signs changes of the roster: keep it, and keep it off the sites.", path.display());
}

fn describe(roster: &Roster) -> String {
    let (nodes, faults, quorum) = (roster.voters().len(), roster.faults(), roster.quorum());
    let guests = match (roster.light_sites(), roster.observers()) {
        (0, 0) => String::new(),
        (light, observers) => format!(", and {light} light site(s) and {observers} observer(s)"),
    };
    let guests = match roster.followers() {
        0 => guests,
        followers => format!(", and {followers} follower(s){guests}"),
    };
    format!(
        "a cluster of {nodes}, with a quorum of {quorum}, in which {faults} may fail or lie{guests}"
    )
}
