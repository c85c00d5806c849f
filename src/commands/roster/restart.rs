//! The way back when too few sites have their data: salvage views, choose one, and begin from it.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use stillframe_cli::{Connection, Saved, say};
use stillframe_client::Format;
use stillframe_client::history::Time;
use stillframe_config::{Folder, keys};
use stillframe_core::handover::{Fate, restart_edit};
use stillframe_core::lattice::slot_of;
use stillframe_core::members::Members;
use stillframe_core::roster::pools::PoolEdit;
use stillframe_core::roster::{Edit, lost_edits};
use stillframe_core::{NodeId, Roster, Salvage};
use stillframe_node::provision::{begin_restart, check_restart, keep_evidence};
use stillframe_reserve::{Objection, last_sold};

use super::{overlap, sales};
use crate::commands::pools::FreeFrom;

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
    /// Also carry out a change that `submit` refused, and those signed after it
    #[arg(long)]
    with_refused: bool,
    /// Take a --free-from although the salvages do not bear it out. If it is wrong, power can be sold twice
    #[arg(long)]
    trust_free_from: bool,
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
    pub edits: Vec<Edit>,
    /// Lines for the summary: the file that every site needs, and what may be lost.
    pub remarks: String,
    /// That file's path and new text, if the others hold something that it lacks.
    pub joined: Option<(PathBuf, String)>,
    /// The number of the newest roster that is shown to have been in force.
    pub shown: u32,
}

impl Views {
    /// How many of the file's last changes the restart leaves out.
    pub fn left_out(&self, fate: &Fate) -> u32 {
        if fate.is_refused && !self.with_refused { fate.unsubmitted } else { 0 }
    }

    /// Joins them all, for a restart that follows `roster`. The file has `listed` and `fate`.
    pub fn choose(
        &self,
        roster: &Roster,
        listed: &Roster,
        fate: &Fate,
        word: &FreeFrom,
    ) -> Result<Choice> {
        let saved = self.views.iter().map(|path| Ok((read(path, listed)?, path)));
        let saved = saved.collect::<Result<Vec<_>>>()?;
        let mut all = Salvage::default();
        saved.iter().for_each(|(it, _)| all.extend(&it.salvage));
        let all = all.decoded_with_fragments(listed);
        let shown = all.in_force().max(fate.in_force());
        ensure!(
            shown <= listed.number() - self.left_out(fate),
            "nothing was changed: a view shows that roster {shown} came into force, though this \
             file has it as refused. Give --with-refused"
        );
        overlap::check(listed, roster, shown, &self.stopped)?;
        if !self.trust_free_from {
            check_word(roster, shown, &all, word)?;
        }
        let edit = restart_edit(roster, &all);
        let horizons = horizons_left_out(roster, listed);
        let has_view = |it: &Saved| restart_edit(roster, &it.salvage) == edit;
        let rank = |it: &Saved| (has_view(it), it.snapshot.height());
        let Some((newest, path)) = saved.iter().max_by_key(|(it, _)| rank(it)) else {
            let text = "  The cluster restarts with every slot empty.\n  \
                        LOST: every update that it has ever acknowledged.\n";
            return Ok(Choice {
                edits: [vec![edit], horizons].concat(),
                remarks: text.into(),
                joined: None,
                shown,
            });
        };
        let (round, contents) = (all.safe_round(), all.contents(roster));
        let written =
            Members::from_iter(contents.view().entries().map(|it| slot_of(it.slot))).len();
        let mut remarks = format!(
            "  The cluster restarts from {}, the newest of {} view(s): round {round}, with \
             {written} written slot(s).\n  \
             MAY BE LOST: every update that was acknowledged after round {round} and is in none of \
             those files, even if a scan showed it.\n",
            path.display(),
            saved.len()
        );
        let lost = Vec::from_iter(all.lost(listed).iter().map(|slot| listed.title(slot)));
        if !lost.is_empty() {
            remarks += &format!(
                "  LOST: the newest update of slot(s) {}, of which those files hold too few \
                 fragments. Scans list them under `lost`, with no value, while later updates of \
                 other slots stay. Salvage more sites if any have data.\n",
                lost.join(", ")
            );
        }
        let evidence = BTreeMap::from_iter(saved.iter().flat_map(|(it, _)| it.evidence.clone()));
        // `begin` tells by the file's fragments whether a site's own were considered.
        let is_enough = has_view(newest)
            && newest.salvage.lacks(&all, listed).is_empty()
            && newest.evidence.len() == evidence.len();
        let joined = (!is_enough).then(|| (path.to_path_buf(), newest.text_with(&all, &evidence)));
        if joined.is_some() {
            remarks +=
                "  What only the other files hold is added to that one, so copy it afresh.\n";
        }
        let edits = [vec![edit], lost_edits(&all.lost_values(listed)), horizons].concat();
        Ok(Choice { edits, remarks, joined, shown })
    }
}

/// C5: a change that the restart leaves out may have opened periods after all, so its doubt covers those.
fn horizons_left_out(roster: &Roster, listed: &Roster) -> Vec<Edit> {
    let pools = roster.pools().all().iter().zip(listed.pools().all());
    let raised =
        pools.filter(|(kept, it)| kept.open_until.is_some() && kept.open_until < it.open_until);
    let open = raised.filter_map(|(_, it)| {
        Some(PoolEdit::Open { pool: it.terms.name.clone(), until: it.open_until? })
    });
    open.map(Edit::Pool).collect()
}

/// Refuses to free a period that may have been on sale, by the salvages, since its claims may be lost.
/// A first horizon frees periods too, and no `submit` has checked one from after roster `shown`.
fn check_word(roster: &Roster, shown: u32, all: &Salvage, word: &FreeFrom) -> Result<()> {
    let (contents, checked) = (all.contents(roster), roster.earlier(shown));
    let words = word.edits(roster, roster.number() + 1)?.into_iter().filter_map(|edit| {
        let Edit::Pool(PoolEdit::FreeFrom { pool, period, .. }) = edit else { return None };
        Some((roster.pools().named(&pool)?, period))
    });
    let old = checked.iter().flat_map(|it| it.pools().all()).zip(roster.pools().all());
    let horizons = old.filter(|(was, _)| was.open_until.is_none());
    let horizons = horizons.flat_map(|(_, pool)| Some((pool, pool.open_until?.checked_add(1)?)));
    for (pool, free) in words.chain(horizons) {
        let sold = contents
            .items()
            .flat_map(|it| Some((last_sold(it.value(), pool.number)?, slot_of(it.entry().slot))));
        let sale = sold.max().map(|(period, slot)| (slot, period));
        if let Some(objection) = Objection::to(free, pool, sale, Time::now().0 / 1000) {
            bail!(
                "nothing was changed: {}. If you are sure of yours, give --trust-free-from",
                sales::explain(objection, pool, roster)
            );
        }
    }
    Ok(())
}

fn read(path: &Path, roster: &Roster) -> Result<Saved> {
    Saved::read(path, roster).context("nothing was changed")
}

pub fn begin(Begin { dir, view }: &Begin) -> Result<()> {
    let folder = Folder(dir.clone());
    crate::commands::owner::check(&folder)?;
    folder.read_settings(&[])?;
    let own = keys::read_secret(&folder.secret_key())?.public();
    let listed = folder.read_listed()?;
    let roster = listed.roster.earlier(listed.submitted()).map_or(listed.roster, Arc::new);
    let saved = view.as_deref().map(|path| read(path, &roster)).transpose()?;
    let (salvage, evidence) = saved.map(|it| (it.salvage, it.evidence)).unwrap_or_default();
    let (dir, number, needed) = (dir.display(), roster.number(), roster.correct());
    let guest = roster.guest_id(&own.signing);
    if (guest.is_some() || roster.has_ever_listed(&own.signing))
        && roster.last_vote_by(&own.signing, number) != Some(number)
    {
        check_restart(&folder, &roster, &own, &salvage)?;
        let advice = match guest.is_some_and(|id| roster.contact(id) == Some((&own).into())) {
            true => "Start the node",
            false => {
                folder.note_begun(&roster).map(|()| "Its key is retired, so it starts no more")?
            }
        };
        say!("{dir} has no vote in roster {number}, and holds no update that it lacks. {advice}.");
        return Ok(());
    }
    let config = folder.load_for_restart()?;
    let is_new = begin_restart(&config, &salvage)?;
    if guest.is_some() {
        folder.note_begun(&roster)?;
    }
    keep_evidence(&folder, evidence.values())?;
    if is_new {
        say!(
            "{dir} is under roster {number}, which serves once {needed} sites are. Start the node."
        );
    } else {
        say!("{dir} has been under roster {number} already, and was not changed. Start the node.");
    }
    Ok(())
}
