//! Everything that a run leaves behind. Every wait is kept, so merged percentiles are exact, and
//! nodes or seconds can be set apart after the run.

use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stillframe_history::{History, Node, Time};

use crate::guests::Guests;
use crate::workload::Workload;

/// The version follows, as a digit and a newline. [`Guests`] came with 2, and [`Steal`] with 3.
const HEADER: &[u8] = b"stillframe recording ";
const VERSION: u8 = b'3';

pub(crate) struct Recording {
    pub timings: Timings,
    pub history: History,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timings {
    pub workload: Workload,
    /// When the warm-up began.
    pub start: Time,
    /// When the load ended. It is early if the run was interrupted.
    pub end: Time,
    /// The nodes that were driven.
    pub nodes: Vec<Node>,
    pub samples: Vec<Sample>,
    pub readings: Vec<Reading>,
    /// A few of the errors, each with the node that gave it.
    pub errors: Vec<(Node, String)>,
    /// For each machine, the cores that the load itself used.
    pub generator_cores: Vec<f64>,
    /// A file has any number of these, one after another, behind the rest.
    #[serde(skip)]
    pub stages: Vec<StageReading>,
    #[serde(skip)]
    pub guests: Guests,
    /// One for each machine that could tell.
    #[serde(skip)]
    pub steal: Vec<Steal>,
}

/// The share of a virtual machine's processor time that its host gave to others during the measured time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Steal {
    /// The nodes that it drove.
    pub nodes: Vec<Node>,
    pub share: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Operation {
    Scan,
    Update,
    UpdateThenScan,
}

/// One operation. Times are in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub node: Node,
    pub operation: Operation,
    /// The intended start, counted from the start of the run.
    pub due: Time,
    /// From then until it was sent.
    pub lag: u32,
    /// From then until it succeeded. `None` if it failed.
    pub wait: Option<u32>,
}

/// One node's metrics at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub node: Node,
    /// When it was due, and when it was taken, both counted from the start of the run.
    pub due: Time,
    pub at: Time,
    pub cpu_seconds: f64,
    pub memory_bytes: f64,
    pub messages_sent: f64,
    pub bytes_sent: f64,
    pub bytes_received: f64,
    pub disk_bytes_written: f64,
    pub disk_bytes_used: f64,
}

/// What one node had counted by one time of the stages of its rounds and scans.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StageReading {
    pub node: Node,
    pub due: Time,
    pub histograms: Vec<Histogram>,
    pub entries_due: u64,
    pub entries_left_out: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Histogram {
    pub name: String,
    /// The sum of all that it has counted.
    pub seconds: f64,
    /// Rising bounds in seconds, each with how many took no longer.
    pub buckets: Vec<(f64, u64)>,
}

impl Recording {
    pub fn write(&self, out: impl Write) -> Result<()> {
        if std::env::var("STILLFRAME_TRACE").is_ok_and(|it| !it.is_empty()) {
            let mut out = BufWriter::new(std::io::stdout());
            for Sample { node, operation, due, lag, wait } in &self.timings.samples {
                let (due, wait) = (self.timings.start + due, wait.unwrap_or(u32::MAX));
                writeln!(out, "@{operation:?} {due} {node} {lag} {wait}")?;
            }
        }
        let mut timings = postcard::to_stdvec(&self.timings)?;
        for reading in &self.timings.stages {
            timings = postcard::to_extend(reading, timings)?;
        }
        let timings = zstd::encode_all(&timings[..], 0)?;
        let mut out = BufWriter::new(out);
        out.write_all(&[HEADER, &[VERSION, b'\n']].concat())?;
        postcard::to_io(&(&self.timings.guests, &self.timings.steal), &mut out)?;
        postcard::to_io(&timings[..], &mut out)?;
        Ok(self.history.write(out)?)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path)?;
        ensure!(!bytes.is_empty(), "it is empty: the run that made it did not finish");
        let damaged = "it is cut short or damaged";
        let Some([version @ b'1'..=VERSION, b'\n', bytes @ ..]) = bytes.strip_prefix(HEADER) else {
            bail!("it was not saved by this version of `stillframe bench --out`")
        };
        let (guests, bytes) = take_if(*version >= b'2', bytes).context(damaged)?;
        let (steal, bytes) = take_if(*version >= b'3', bytes).context(damaged)?;
        let (timings, history): (&[u8], _) = postcard::take_from_bytes(bytes).context(damaged)?;
        let timings = zstd::decode_all(timings).context(damaged)?;
        let (mut timings, mut rest): (Timings, _) =
            postcard::take_from_bytes(&timings).context(damaged)?;
        (timings.guests, timings.steal) = (guests, steal);
        while !rest.is_empty() {
            let (reading, after) = postcard::take_from_bytes(rest).context(damaged)?;
            timings.stages.push(reading);
            rest = after;
        }
        Ok(Self { timings, history: History::read(history)? })
    }

    pub fn merge(&mut self, other: Self) -> Result<()> {
        let (ours, theirs) = (&mut self.timings, other.timings);
        ensure!(ours.start == theirs.start, "it is from another run: its start time differs");
        ensure!(
            ours.workload == theirs.workload && ours.guests.load == theirs.guests.load,
            "it was made with other load flags"
        );
        self.history.merge(other.history)?;
        ours.end = ours.end.max(theirs.end);
        ours.nodes.extend(theirs.nodes);
        ours.guests.followers.extend(theirs.guests.followers);
        ours.guests.light.extend(theirs.guests.light);
        ours.guests.observers.extend(theirs.guests.observers);
        ours.samples.extend(theirs.samples);
        ours.readings.extend(theirs.readings);
        ours.stages.extend(theirs.stages);
        ours.errors.extend(theirs.errors);
        ours.generator_cores.extend(theirs.generator_cores);
        ours.steal.extend(theirs.steal);
        Ok(())
    }
}

/// Reads a part that older files lack.
fn take_if<T: Default + DeserializeOwned>(
    is_present: bool,
    bytes: &[u8],
) -> postcard::Result<(T, &[u8])> {
    if is_present { postcard::take_from_bytes(bytes) } else { Ok((T::default(), bytes)) }
}
