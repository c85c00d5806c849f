//! The way back when too few sites have their data: salvage views, choose one, and begin from it.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stillframe_cli::{Connection, read_verified};
use stillframe_client::Format;
use stillframe_config::Folder;
use stillframe_core::handover::restart_edit;
use stillframe_core::roster::{Edit, number_at};
use stillframe_core::{NodeId, Roster, Snapshot};
use stillframe_node::provision::begin_restart;

use super::overlap;

#[derive(clap::Args)]
pub struct Views {
    /// What `roster salvage` or `scan --proof` printed, from as many sites as have it
    #[arg(value_name = "VIEW", required_unless_present = "empty")]
    views: Vec<PathBuf>,
    /// Begin with every slot empty
    #[arg(long, conflicts_with = "views")]
    empty: bool,
    /// Slots whose nodes you have stopped, and will keep stopped until they have run `begin`
    #[arg(long, value_delimiter = ',', value_name = "SLOTS")]
    stopped: Vec<NodeId>,
}

#[derive(clap::Args)]
pub struct Begin {
    /// The node's folder, with the roster.toml that holds the restart
    #[arg(long)]
    dir: PathBuf,
    /// The file that `roster restart` named. Leave it out after --empty
    view: Option<PathBuf>,
}

pub async fn salvage(connection: &Connection) -> Result<()> {
    let view = connection.client()?.with_format(Format::Json).salvage().await?;
    Ok(std::io::stdout().write_all(&view)?)
}

impl Views {
    /// The edit that restarts `roster` from the newest of them, and what that may lose.
    pub fn choose(&self, roster: &Roster) -> Result<(Edit, String)> {
        let read = |path| Ok((read(path, roster)?, path));
        let views = self.views.iter().map(|path| read(path)).collect::<Result<Vec<_>>>()?;
        let newest = views.iter().max_by_key(|(snapshot, _)| snapshot.height());
        let shown = newest.map_or(0, |(snapshot, _)| number_at(snapshot.round()));
        overlap::check(roster, shown, &self.stopped)?;
        let edit = restart_edit(roster, newest.map(|(snapshot, _)| snapshot));
        let Some((snapshot, path)) = newest else {
            let text = "  The cluster restarts with every slot empty.\n  \
                        LOST: every update that it has ever acknowledged.\n";
            return Ok((edit, text.into()));
        };
        let (round, written) = (snapshot.round(), snapshot.view.entries().count());
        let text = format!(
            "  The cluster restarts from {}, the newest of {} view(s): round {round}, with \
             {written} written slot(s).\n  \
             MAY BE LOST: every update that was acknowledged after round {round}, even if a scan \
             showed it.\n",
            path.display(),
            views.len()
        );
        Ok((edit, text))
    }
}

fn read(path: &Path, roster: &Roster) -> Result<Snapshot> {
    read_verified(path, roster).context("nothing was changed")
}

pub fn begin(Begin { dir, view }: &Begin) -> Result<()> {
    let config = Folder(dir.clone()).load(&[])?;
    let snapshot = view.as_deref().map(|path| read(path, &config.roster)).transpose()?;
    let (dir, number, needed) = (dir.display(), config.roster.number(), config.roster.correct());
    if begin_restart(&config, snapshot.as_ref())? {
        println!(
            "{dir} is under roster {number}, which serves once {needed} sites are. Start the node."
        );
    } else {
        println!(
            "{dir} has been under roster {number} already, and was not changed. Start the node."
        );
    }
    Ok(())
}
