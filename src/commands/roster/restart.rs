//! The way back when too few sites have their data: salvage views, choose one, and begin from it.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stillframe_cli::{Connection, Saved, say};
use stillframe_client::Format;
use stillframe_config::Folder;
use stillframe_core::handover::restart_edit;
use stillframe_core::roster::Edit;
use stillframe_core::{NodeId, Roster, Salvage};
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

/// What a restart begins from.
pub struct Choice {
    pub edit: Edit,
    /// Lines for the summary: the file that every site needs, and what may be lost.
    pub remarks: String,
    /// That file's path and new text, if the others hold something that it lacks.
    pub joined: Option<(PathBuf, String)>,
    /// The number of the newest roster that is shown to have been in force.
    pub shown: u32,
}

impl Views {
    /// Joins them all. `proven` is the number of the roster that the file has a certificate of.
    pub fn choose(&self, roster: &Roster, proven: u32) -> Result<Choice> {
        let saved = self.views.iter().map(|path| Ok((read(path, roster)?, path)));
        let saved = saved.collect::<Result<Vec<_>>>()?;
        let mut all = Salvage::default();
        saved.iter().for_each(|(it, _)| all.extend(&it.salvage));
        let all = all.decoded(roster);
        let shown = all.in_force().max(proven);
        overlap::check(roster, shown, &self.stopped)?;
        let edit = restart_edit(roster, &all);
        let is_enough = |it: &Saved| restart_edit(roster, &it.salvage) == edit;
        let rank = |it: &Saved| (is_enough(it), it.snapshot.height());
        let Some((newest, path)) = saved.iter().max_by_key(|(it, _)| rank(it)) else {
            let text = "  The cluster restarts with every slot empty.\n  \
                        LOST: every update that it has ever acknowledged.\n";
            return Ok(Choice { edit, remarks: text.into(), joined: None, shown });
        };
        let (round, written) = (newest.snapshot.round(), all.contents(roster).items().count());
        let mut remarks = format!(
            "  The cluster restarts from {}, the newest of {} view(s): round {round}, with \
             {written} written slot(s).\n  \
             MAY BE LOST: every update that was acknowledged after round {round} and is in none of \
             those files, even if a scan showed it.\n",
            path.display(),
            saved.len()
        );
        let joined = (!is_enough(newest)).then(|| (path.to_path_buf(), newest.text_with(&all)));
        if joined.is_some() {
            remarks +=
                "  What only the other files hold is added to that one, so copy it afresh.\n";
        }
        Ok(Choice { edit, remarks, joined, shown })
    }
}

fn read(path: &Path, roster: &Roster) -> Result<Saved> {
    Saved::read(path, roster).context("nothing was changed")
}

pub fn begin(Begin { dir, view }: &Begin) -> Result<()> {
    let config = Folder(dir.clone()).load(&[])?;
    let saved = view.as_deref().map(|path| read(path, &config.roster)).transpose()?;
    let salvage = saved.map(|it| it.salvage).unwrap_or_default();
    let (dir, number, needed) = (dir.display(), config.roster.number(), config.roster.correct());
    if begin_restart(&config, &salvage)? {
        say!(
            "{dir} is under roster {number}, which serves once {needed} sites are. Start the node."
        );
    } else {
        say!("{dir} has been under roster {number} already, and was not changed. Start the node.");
    }
    Ok(())
}
