//! `stillframe node`.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use stillframe_config::{Folder, Loaded};
use stillframe_core::io::Halt;
use stillframe_node::{NewRole, Twin};

use crate::logging;

/// How long a node that has stopped waits to write its last lines to a blocked log.
const LAST_WORDS: Duration = Duration::from_secs(3);

/// Another process holds the node's key, or the fleet speaks another version. A restart would not help.
const EXIT_HALTED: u8 = 4;

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder
    #[arg(long)]
    dir: PathBuf,
    /// Override a setting of node.toml, as in --set tuning.patience_min_ms=300. Those in
    /// STILLFRAME_SET apply first
    #[arg(long, value_name = "SECTION.KEY=VALUE", value_delimiter = ',')]
    set: Vec<String>,
    #[command(flatten)]
    log: logging::Options,
    /// Only check node.toml, with the tokens and certificate that it names, and that this program
    /// speaks the roster's wire version
    #[arg(long)]
    check_settings: bool,
    /// Die with this parent process, however it ends
    #[arg(long, hide = true)]
    parent: Option<u32>,
}

pub fn run(args: &Args) -> ExitCode {
    let log = logging::start(&args.log);
    let (start_again, asked) = mpsc::channel();
    // A program takes the priority of the thread that begins it, and this one's will have been lowered.
    let successor = std::thread::spawn(move || asked.recv().map_or(Ok(()), |()| replace_program()));
    let outcome = serve(args);
    if let Some(news) = outcome.as_ref().err().filter(|it| it.is::<NewRole>()) {
        tracing::info!("{news}");
        // This writes the lines that wait, which the next program would lose.
        drop(log);
        start_again.send(()).ok();
        if let Ok(Err(error)) = successor.join() {
            stillframe_cli::note!("{error:#}");
        }
        return ExitCode::FAILURE;
    }
    let outcome = outcome.inspect_err(|error| tracing::error!("{error:#}"));
    let code: u8 = match outcome {
        Ok(()) => 0,
        Err(error) if error.is::<Halt>() || error.is::<Twin>() => EXIT_HALTED,
        Err(_) => 1,
    };
    std::thread::spawn(move || {
        std::thread::sleep(LAST_WORDS);
        std::process::exit(code.into());
    });
    code.into()
}

/// Starts this command again in the same process, so that whatever supervises it sees no exit.
fn replace_program() -> Result<()> {
    // A new package may have replaced the file, and only the operator decides when that release runs.
    let program = std::env::current_exe().ok().filter(|it| it.exists());
    let mut command = Command::new(program.unwrap_or("/proc/self/exe".into()));
    let mut args = std::env::args_os();
    let error = command.arg0(args.next().unwrap_or_default()).args(args).exec();
    Err(error).context("cannot start again in the new role: start the node again")
}

pub fn die_with(parent: u32) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(std::os::unix::process::parent_id() == parent, "the parent process has ended");
    Ok(())
}

fn serve(args: &Args) -> Result<()> {
    // Clap would ignore the variable as soon as the flag is given.
    let inherited = std::env::var_os("STILLFRAME_SET").unwrap_or_default();
    let inherited = inherited.to_str().context("STILLFRAME_SET is not UTF-8")?;
    let set = Vec::from_iter(inherited.split(',').map(String::from).chain(args.set.clone()));
    if args.check_settings {
        let folder = Folder(args.dir.clone());
        folder.check_version()?;
        return stillframe_node::check_api(&folder.read_settings(&set)?.api);
    }
    args.parent.map_or(Ok(()), die_with)?;
    let folder = Folder(args.dir.clone());
    super::owner::check_for_node(&folder)?;
    // A site may wait for weeks, so whoever starts it must hear of a mistake now.
    if folder.joining().exists() {
        stillframe_node::check_api(&folder.read_settings(&set)?.api)?;
    }
    if !stillframe_node::await_admission(&folder)? {
        return Ok(());
    }
    match folder.load_any(&set)? {
        Loaded::Voter(config) => stillframe_node::run(*config),
        Loaded::Guest(config) => stillframe_node::run_guest(*config),
    }
}
