//! `stillframe roster`.

mod admit;
mod apply;
mod bulk;
mod change;
mod first;
mod guests;
mod idle_guests;
mod labels;
mod names;
mod overlap;
mod pass;
mod pending;
mod plan;
mod restart;
mod roles;
mod sales;
mod shared;
mod signed;
mod sites;
mod submit;
mod version;
mod way_back;
mod withdraw;

use std::path::PathBuf;

use anyhow::{Context, Result};
use stillframe_config::{OPERATOR_KEY_FILE, ROSTER_FILE, read_roster};

use super::describe;

/// With no command, assembles a cluster's first roster.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    first: first::Args,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Change(change::Command),
    /// Put the signed changes in force, by way of any node that is voting
    Submit(submit::Args),
    /// Take back the signed changes that are neither in force nor under way
    Withdraw(withdraw::Args),
    /// Print the newest view that a node holds, even with no quorum, for `roster restart`
    Salvage(stillframe_cli::Connection),
    /// Put a stopped site under the restart in its roster.toml, in place of its data
    Begin(restart::Begin),
    /// List the members and pools of a roster file's newest roster
    Show(File),
}

#[derive(Clone, clap::Args)]
struct File {
    /// The roster file
    #[arg(long, default_value = ROSTER_FILE, value_name = "FILE")]
    roster: PathBuf,
}

#[derive(Clone, clap::Args)]
#[group(id = "signer")]
struct Operator {
    #[command(flatten)]
    file: File,
    /// The operator's secret key [default: operator.key beside the roster]
    #[arg(long, value_name = "FILE")]
    operator_key: Option<PathBuf>,
}

impl Operator {
    fn key_path(&self) -> PathBuf {
        self.operator_key.clone().unwrap_or(self.file.roster.with_file_name(OPERATOR_KEY_FILE))
    }

    /// Waits until no other command works with this key, or on a roster in this folder.
    /// A pipe gives the key to one reader only, so it is not opened here.
    fn take_turn(&self) -> Result<Vec<std::fs::File>> {
        let key = Some(self.key_path()).filter(|it| it.is_file());
        let paths = key.into_iter().chain([self.file.roster.with_file_name(".")]);
        let held = Vec::from_iter(paths.filter_map(|path| std::fs::File::open(path).ok()));
        held.iter()
            .try_for_each(std::fs::File::lock)
            .context("cannot lock the key and the roster")?;
        Ok(held)
    }
}

pub async fn run(args: Args) -> Result<()> {
    match args.command {
        None => first::run(&args.first),
        Some(Command::Change(command)) => change::run(&command).await,
        Some(Command::Submit(args)) => submit::run(&args).await,
        Some(Command::Withdraw(args)) => withdraw::run(&args).await,
        Some(Command::Salvage(connection)) => restart::salvage(&connection).await,
        Some(Command::Begin(args)) => restart::begin(&args),
        Some(Command::Show(file)) => show(&file),
    }
}

fn show(file: &File) -> Result<()> {
    let roster = read_roster(&file.roster)?;
    let mut text = format!("Roster {} describes {}.\n", roster.number(), describe(&roster));
    for (slot, member) in
        roster.listing().seated().filter(|(slot, _)| roster.guest(*slot).is_none())
    {
        let what = roster.keys(slot).map_or("retired".into(), |_| sites::outline(member));
        text += &format!(
            "  slot {}: {what}{}\n",
            roster.title(slot),
            names::outline_labels(&roster, slot)
        );
    }
    text += &guests::listing(&roster);
    text += &super::pools::describe(&roster, None);
    text += &shared::describe(&roster, None);
    text.extend(
        roster.operator().map(|key| format!("Operator: {}\n", sites::outline_operator(key))),
    );
    stillframe_cli::deliver(&text)
}
