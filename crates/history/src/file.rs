//! The history on disk: a header, then columns of differences as varints, compressed with zstd.
//!
//! A view is stored as its difference from the last whole one. When values are named by a counter,
//! that is a few bits a slot.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize};

use crate::history::{Cell, History, Machine, Node, Outcome, Scan, Seen, Update, ViewId};

const HEADER: &[u8; 21] = b"stillframe history 1\n";
const ZSTD_LEVEL: i32 = 9;

#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("not a Stillframe history, or one of another version")]
    Header,
    #[error("the history is cut short or damaged")]
    Damaged,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Numbers in the order in which they were put, each as a signed difference from a guess.
#[derive(Default, Serialize, Deserialize)]
struct Column {
    differences: std::collections::VecDeque<i64>,
    #[serde(skip)]
    last: u64,
}

impl Column {
    fn put(&mut self, number: u64, guess: u64) {
        self.differences.push_back(number.wrapping_sub(guess) as i64);
    }

    fn take(&mut self, guess: u64) -> Result<u64, FileError> {
        let difference = self.differences.pop_front().ok_or(FileError::Damaged)?;
        Ok(guess.wrapping_add(difference as u64))
    }

    /// Guesses that the number equals the one before it.
    fn put_next(&mut self, number: u64) {
        self.put(number, self.last);
        self.last = number;
    }

    fn take_next(&mut self) -> Result<u64, FileError> {
        self.last = self.take(self.last)?;
        Ok(self.last)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Columns {
    slots: u32,
    owners: Vec<u32>,
    inherited: Vec<u32>,
    view_lengths: Vec<u32>,
    /// For each machine, how many updates and how many scans.
    machines: Vec<(u64, u64)>,
    cell_seq: Column,
    cell_value: Column,
    node: Column,
    start: Column,
    end: Column,
    outcome: Column,
    arrived_by: Column,
    value: Column,
    seq: Column,
    round: Column,
    view: Column,
    own_seq: Column,
    /// The slots of each part, by its view's number. They follow the rest, one after another.
    #[serde(skip)]
    chosen: BTreeMap<usize, Vec<Node>>,
}

impl History {
    pub fn write(&self, mut out: impl Write) -> io::Result<()> {
        let mut columns = Columns {
            slots: self.slots,
            owners: self.owners.iter().copied().collect(),
            inherited: self.inherited.iter().map(|view| view.0).collect(),
            ..Columns::default()
        };
        let mut before: &[Cell] = &[];
        for view in &self.views {
            columns.put_view(&view.cells, before);
            before = if view.chosen.is_none() { &view.cells } else { before };
        }
        for machine in &self.machines {
            columns.machines.push((machine.updates.len() as u64, machine.scans.len() as u64));
            machine.updates.iter().for_each(|update| columns.put_update(update));
            machine.scans.iter().for_each(|scan| columns.put_scan(scan));
        }
        out.write_all(HEADER)?;
        let mut encoder = zstd::Encoder::new(out, ZSTD_LEVEL)?;
        encoder.include_checksum(true)?;
        encoder.write_all(&postcard::to_stdvec(&columns).map_err(io::Error::other)?)?;
        for (number, view) in self.views.iter().enumerate() {
            if let Some(chosen) = &view.chosen {
                encoder.write_all(
                    &postcard::to_stdvec(&(number, chosen)).map_err(io::Error::other)?,
                )?;
            }
        }
        encoder.finish()?.flush()
    }

    pub fn read(mut input: impl Read) -> Result<Self, FileError> {
        let mut header = Vec::new();
        input.by_ref().take(HEADER.len() as u64).read_to_end(&mut header)?;
        if header != HEADER {
            return Err(FileError::Header);
        }
        let bytes = zstd::decode_all(input).map_err(|_| FileError::Damaged)?;
        let damaged = |_| FileError::Damaged;
        let (mut columns, mut rest): (Columns, _) =
            postcard::take_from_bytes(&bytes).map_err(damaged)?;
        while !rest.is_empty() {
            let ((number, chosen), after) = postcard::take_from_bytes(rest).map_err(damaged)?;
            columns.chosen.insert(number, chosen);
            rest = after;
        }
        columns.into_history()
    }
}

impl Columns {
    fn into_history(mut self) -> Result<History, FileError> {
        let mut history = History::for_owners(self.slots, self.owners.drain(..));
        let mut before = Vec::new();
        for (number, length) in std::mem::take(&mut self.view_lengths).into_iter().enumerate() {
            let (cells, chosen) = (self.take_view(length, &before)?, self.chosen.remove(&number));
            history.store(chosen.as_deref(), &cells);
            match chosen {
                Some(chosen) if chosen.len() != cells.len() => return Err(FileError::Damaged),
                Some(_) => {}
                None => before = cells,
            }
        }
        history.inherited = self.inherited.drain(..).map(ViewId).collect();
        history.machines.clear();
        for (updates, scans) in std::mem::take(&mut self.machines) {
            history.machines.push(Machine {
                updates: (0..updates).map(|_| self.take_update()).collect::<Result<_, _>>()?,
                scans: (0..scans).map(|_| self.take_scan()).collect::<Result<_, _>>()?,
            });
        }
        let sound = !history.machines.is_empty()
            && history.owners.iter().all(|&owner| owner < history.slots)
            && history.updates().all(|update| history.owners.contains(&update.node))
            && (history.scans().filter_map(|scan| Some(scan.seen?.view)))
                .chain(history.inherited.iter().copied())
                .all(|view| (view.0 as usize) < history.views.len());
        if sound { Ok(history) } else { Err(FileError::Damaged) }
    }

    fn put_view(&mut self, cells: &[Cell], before: &[Cell]) {
        self.view_lengths.push(cells.len() as u32);
        for (slot, cell) in cells.iter().enumerate() {
            let old = before.get(slot).unwrap_or(&Cell::EMPTY);
            self.cell_seq.put(cell.seq, old.seq);
            self.cell_value.put(cell.value, old.value);
        }
    }

    fn take_view(&mut self, length: u32, before: &[Cell]) -> Result<Vec<Cell>, FileError> {
        (0..length as usize)
            .map(|slot| {
                let old = before.get(slot).unwrap_or(&Cell::EMPTY);
                let seq = self.cell_seq.take(old.seq)?;
                Ok(Cell { seq, value: self.cell_value.take(old.value)? })
            })
            .collect()
    }

    fn put_span(&mut self, node: u32, start: u64, end: u64) {
        self.node.put_next(node.into());
        self.start.put_next(start);
        self.end.put(end, start);
    }

    fn take_span(&mut self) -> Result<(u32, u64, u64), FileError> {
        let (node, start) = (self.node.take_next()? as u32, self.start.take_next()?);
        Ok((node, start, self.end.take(start)?))
    }

    fn put_update(&mut self, update: &Update) {
        self.put_span(update.node, update.start, update.end);
        self.value.put_next(update.value);
        let outcome = match update.outcome {
            Outcome::Saved { seq, superseded } => {
                self.seq.put_next(seq);
                u64::from(superseded)
            }
            Outcome::Refused => 2,
            Outcome::Unknown => 3,
        };
        self.outcome.put(outcome + 4 * u64::from(update.arrived_by.is_some()), 0);
        if let Some(time) = update.arrived_by {
            self.arrived_by.put(time, update.start);
        }
    }

    fn take_update(&mut self) -> Result<Update, FileError> {
        let (node, start, end) = self.take_span()?;
        let value = self.value.take_next()?;
        let code = self.outcome.take(0)?;
        let outcome = match code % 4 {
            2 => Outcome::Refused,
            3 => Outcome::Unknown,
            saved => Outcome::Saved { seq: self.seq.take_next()?, superseded: saved == 1 },
        };
        let arrived_by = (code >= 4).then(|| self.arrived_by.take(start)).transpose()?;
        Ok(Update { node, start, arrived_by, end, value, outcome })
    }

    fn put_scan(&mut self, scan: &Scan) {
        self.put_span(scan.node, scan.start, scan.end);
        self.outcome.put(scan.seen.is_some().into(), 0);
        if let Some(seen) = scan.seen {
            self.round.put_next(seen.round);
            self.view.put_next(seen.view.0.into());
            self.own_seq.put(seen.own_seq, 0);
        }
    }

    fn take_scan(&mut self) -> Result<Scan, FileError> {
        let (node, start, end) = self.take_span()?;
        let seen = match self.outcome.take(0)? {
            0 => None,
            _ => Some(Seen {
                round: self.round.take_next()?,
                view: ViewId(self.view.take_next()? as u32),
                own_seq: self.own_seq.take(0)?,
            }),
        };
        Ok(Scan { node, start, end, seen })
    }
}
