//! Serves a few voters that are [away](crate::lifeline), as a gateway serves guests.
//!
//! They are peers, so this goes over the peers' connections, and from the node itself.

use std::collections::BTreeMap;
use std::time::Duration;

use stillframe_kernel::Held;

use super::GuestEntry;
use super::reply::{SLOTS_BYTES, Stock};
use super::task::Task;
use crate::base::Base;
use crate::context::Budget;
use crate::guest::distance;
use crate::lattice::{Published, Seq};
use crate::lifeline::{AWAY_FOR, HEADER_WITHIN, PIECE_BYTES_MIN, pack};
use crate::message::guest::{Ask, ToGuest};
use crate::read::Board;
use crate::{NodeId, Output, Time};

const SEATS_MAX: usize = 8;
/// Each seat's budget allows four asks a second, or this much of values.
const ASK_COSTS: Duration = Duration::from_millis(250);
const BYTES_PER_SECOND: u64 = 2_000_000;

struct Seat {
    task: Task,
    piece_bytes: usize,
    /// The ask's entry, until it has been passed on, and its seq.
    entry: Option<Published>,
    seq: Seq,
    stage: Stage,
    budget: Budget,
    heard_at: Time,
}

#[derive(Clone, Copy)]
enum Stage {
    New,
    Polling {
        since: Time,
    },
    /// The peer has room for so many more messages.
    Sending {
        credit: u8,
    },
}

#[derive(Default)]
pub(crate) struct Sponsor {
    seats: BTreeMap<NodeId, Seat>,
}

impl Sponsor {
    /// When the seats are full, those who would choose this sponsor soonest keep theirs.
    pub fn handle_ask(
        &mut self,
        base: &Base,
        from: NodeId,
        (ask, piece_bytes): (Ask, usize),
        entry: Option<Published>,
    ) {
        let (now, me) = (base.cx.now, base.cx.me);
        let budget = self.seats.get(&from).map(|it| it.budget).unwrap_or_default();
        let (task, seq) = (Task::after(None, ask, 0), entry.as_ref().map_or(0, |it| it.seq));
        self.seats.insert(
            from,
            Seat { task, piece_bytes, entry, seq, stage: Stage::New, budget, heard_at: now },
        );
        if self.seats.len() > SEATS_MAX {
            let furthest = self.seats.keys().copied().max_by_key(|id| distance(*id, me));
            furthest.and_then(|id| self.seats.remove(&id));
        }
    }

    pub fn handle_more(&mut self, now: Time, from: NodeId, number: u32, count: u8) {
        let Some(seat) = self.seats.get_mut(&from) else { return };
        if let (Stage::Sending { credit }, true) = (&mut seat.stage, seat.task.ask.number == number)
        {
            (*credit, seat.heard_at) = (credit.saturating_add(count), now);
        }
    }

    /// Returns the entries to spread.
    pub fn advance(&mut self, base: &mut Base, board: &Board) -> Vec<GuestEntry> {
        if self.seats.is_empty() {
            return Vec::new();
        }
        self.seats.retain(|_, seat| !base.cx.is_due(seat.heard_at + AWAY_FOR));
        let (mut reports, marks) = {
            let mut desk = board.desk();
            let open = self.seats.values().filter(|it| !matches!(it.stage, Stage::Sending { .. }));
            let awaited = open.flat_map(|it| it.task.nonce()).map(|nonce| (nonce, Vec::new()));
            (std::mem::replace(&mut desk.sponsored, awaited.collect()), desk.marks.clone())
        };
        let (mut stock, mut entries) = (Stock::after(None, &board.witness, marks), Vec::new());
        for (&peer, seat) in &mut self.seats {
            let own = seat.task.nonce().and_then(|nonce| reports.remove(&nonce));
            for (hub, report) in own.into_iter().flatten() {
                seat.task.take_report(&base.cx.grid, hub, &report);
            }
            entries.extend(seat.begin(base, board, &stock, peer));
            seat.answer(base, &mut stock, peer);
        }
        entries
    }
}

impl Seat {
    fn is_paid(&self, base: &mut Base) -> bool {
        base.cx.is_due(self.budget.ready_at(ASK_COSTS))
    }

    /// Hands the poll to the read path once the budget allows, and returns the entry if it is the peer's own.
    fn begin(
        &mut self,
        base: &mut Base,
        board: &Board,
        stock: &Stock,
        peer: NodeId,
    ) -> Option<GuestEntry> {
        if !matches!(self.stage, Stage::New) || !self.is_paid(base) {
            return None;
        }
        self.budget.spend(base.cx.now, ASK_COSTS);
        self.stage = Stage::Polling { since: base.cx.now };
        board.desk().add_poll(self.task.take_poll(peer, stock)?);
        base.cx.outputs.push_back(Output::Wake);
        let held = Held::new(self.entry.take().filter(|it| it.slot == peer)?)?;
        held.is_signed(&base.cx.roster).then(|| GuestEntry { held, tags: Vec::new() })
    }

    fn answer(&mut self, base: &mut Base, stock: &mut Stock, peer: NodeId) {
        if let Stage::Polling { since } = self.stage {
            // A view without the entry would cost its owner another, and those are slow to come.
            let is_ready = self.task.is_ready(stock) && stock.snapshot.view.seq(peer) >= self.seq;
            // An answer with too few tags tells the peer that a quorum may need it.
            if !stock.is_certified() || !is_ready && !base.cx.is_due(since + HEADER_WITHIN) {
                return;
            }
            stock.piece_bytes = self.piece_bytes.clamp(PIECE_BYTES_MIN, SLOTS_BYTES);
            let cost = self.task.show(stock, true);
            self.spend(base, cost);
            let mut header = Vec::new();
            while !matches!(header.last(), Some(ToGuest::View { .. }))
                && let Some((message, _)) = self.task.next_message()
            {
                header.push(message);
            }
            base.cx.send(peer, pack(&header));
            self.stage = Stage::Sending { credit: 0 };
        }
        while let Stage::Sending { credit: credit @ 1.. } = self.stage
            && self.is_paid(base)
            && let Some((message, bytes)) = self.task.next_message()
        {
            self.stage = Stage::Sending { credit: credit - 1 };
            self.spend(base, bytes);
            base.cx.send(peer, pack(&[message]));
        }
    }

    fn spend(&mut self, base: &Base, bytes: usize) {
        let cost = Duration::from_micros(bytes as u64 * 1_000_000 / BYTES_PER_SECOND);
        self.budget.spend(base.cx.now, cost);
    }
}
