//! `stillframe bench`, `stillframe check`, and the fleet that `stillframe up --demo` simulates.
//!
//! [`bench`] drives nodes through the client API and keeps a recording: the history, every
//! operation's wait, and readings of the nodes' metrics. [`check`] merges the recordings of one
//! run, prints the figures and checks the history.

// Those macros panic when the output is closed.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod args;
mod demo;
mod guests;
mod homes;
mod load;
mod output;
mod recording;
mod report;
mod value;
mod workload;

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use stillframe_history::{Assumptions, History};

pub use args::{BenchArgs, CheckArgs};
pub use demo::demo;
pub use value::telemetry;

use args::{Preparation, ReportArgs};
use output::Output;
use recording::Recording;
use report::Report;

/// Runs the load, then reports on it. It starts runtimes of its own, so call it outside any.
pub fn bench(args: BenchArgs) -> Result<()> {
    if let Some(Preparation::Keys(keys)) = &args.preparation {
        return keys.run();
    }
    args.workload.validate()?;
    // Better to learn of a bad path now than after the run.
    let out = args.out.as_deref().map(Output::create).transpose()?;
    let recording = load::run(&args)?;
    if let Some(out) = out {
        out.fill(|file| recording.write(file)).context("cannot write the recording")?;
    }
    let report = Report::new(&recording, &args.report);
    if report.check.passed || args.out.is_some() {
        return conclude(&report, &args.report);
    }
    // Before anything is printed, which may fail.
    let kept = match keep(&recording, &report) {
        Ok(folder) => format!("the run is kept in {}", folder.display()),
        Err(error) => format!("the run cannot be kept: {error:#}"),
    };
    conclude(&report, &args.report).map_err(|error| anyhow!("{error:#}, and {kept}"))
}

/// Saves a failing run in a new folder. It may be the only one ever to show its fault.
fn keep(recording: &Recording, report: &Report) -> Result<PathBuf> {
    let folder = tempfile::Builder::new().prefix("stillframe-failed.").tempdir()?.keep();
    Output::create(&folder.join("report.txt"))?
        .fill(|mut file| Ok(writeln!(file, "{}\n{report}", report.timeline)?))?;
    Output::create(&folder.join("recording"))?.fill(|file| recording.write(file))?;
    Ok(folder)
}

/// Merges recordings, then reports on them.
pub fn check(args: CheckArgs) -> Result<()> {
    conclude(&Report::new(&merge(&args)?, &args.report), &args.report)
}

/// What [`check`] would judge, for another checker to judge too.
pub fn history(args: &CheckArgs) -> Result<(History, Assumptions)> {
    let Recording { timings, history } = merge(args)?;
    Ok((history, report::assumptions(&timings, &args.report)))
}

fn merge(args: &CheckArgs) -> Result<Recording> {
    let mut merged: Option<Recording> = None;
    for path in &args.recordings {
        let next = Recording::read(path).with_context(|| format!("cannot read {path:?}"))?;
        match &mut merged {
            Some(merged) => merged.merge(next).with_context(|| format!("cannot merge {path:?}"))?,
            None => merged = Some(next),
        }
    }
    merged.context("name at least one recording")
}

fn conclude(report: &Report, args: &ReportArgs) -> Result<()> {
    let timeline = if args.timeline { format!("{}\n", report.timeline) } else { String::new() };
    let printed = writeln!(std::io::stdout(), "{timeline}{report}");
    if let Some(path) = &args.json {
        let json = serde_json::to_vec(report)?;
        Output::create(path)?
            .fill(|mut file| Ok(file.write_all(&json)?))
            .with_context(|| format!("cannot write {path:?}"))?;
    }
    ensure!(report.check.passed, "the history breaks a promise");
    match printed {
        // A reader such as `head` may leave early.
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
        printed => printed.context("cannot print the report"),
    }
}
