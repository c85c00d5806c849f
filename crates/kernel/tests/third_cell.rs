//! An abstract model of two copies of a light site that both reserve, with gateways that show no crossing.
//! It compares today's two entries with a first entry that goes to a third cell.

use std::collections::HashSet;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    seq: u8,
    /// A bit for the copy that signed it, and one for each copy whose claim it lists.
    signer: u8,
    claims: u8,
}

const CLAIMS: usize = 0;
const MARK: usize = 1;
const LOOKS_MAX: u8 = 14;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    floor: Option<u8>,
    /// Its last view, and the seq that this allows. No two looks give one seq.
    seen: ([Entry; 2], u8),
    sent: Option<Entry>,
    saved: usize,
    has_halted: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    cells: [Entry; 2],
    copies: [Process; 2],
    looks: u8,
}

impl State {
    fn look(mut self, who: usize, cell: usize) -> Option<Self> {
        let it =
            Some(&mut self.copies[who]).filter(|it| !it.has_halted && self.looks < LOOKS_MAX)?;
        self.looks += 1;
        let floor = *it.floor.get_or_insert(self.looks);
        it.seen = (self.cells, self.looks);
        it.has_halted = self.cells.iter().any(|it| it.signer != 1 << who && it.seq >= floor);
        if !it.has_halted && it.sent.take_if(|it| *it == self.cells[cell]).is_some() {
            it.saved += 1;
        }
        Some(self)
    }

    fn sign(mut self, who: usize) -> Option<Self> {
        let it = &mut self.copies[who];
        it.floor.filter(|_| !it.has_halted && it.sent.is_none())?;
        let ((cells, seq), signer) = (it.seen, 1 << who);
        it.sent = Some(Entry { seq, signer, claims: cells[CLAIMS].claims | signer });
        Some(self)
    }

    fn land(mut self, who: usize, cell: usize) -> Option<Self> {
        self.cells[cell] = self.cells[cell].max(self.copies[who].sent?);
        Some(self)
    }
}

/// Each copy sends its first entry to that cell, and grants once it has saved its second.
fn erases_a_grant(first_cell: usize) -> bool {
    let (mut open, mut known) = (vec![State::default()], HashSet::new());
    while let Some(state) = open.pop() {
        for (who, it) in state.copies.iter().enumerate() {
            if it.saved >= 2 && state.cells[CLAIMS].claims & 1 << who == 0 {
                return true;
            }
            let cell = if it.saved == 0 { first_cell } else { CLAIMS };
            let next = [state.look(who, cell), state.sign(who), state.land(who, cell)];
            open.extend(next.into_iter().flatten().filter(|it| known.insert(*it)));
        }
    }
    println!("{} states", known.len());
    assert!(known.iter().any(|it| it.copies.iter().all(|it| it.saved >= 2)));
    false
}

#[test]
fn a_mark_in_a_third_cell_keeps_every_grant() {
    assert_eq!([CLAIMS, MARK].map(erases_a_grant), [true, false]);
}
