//! Histories from an ideal store, whole or damaged, judged by the checker and by Porcupine.

use std::time::Duration;

use fastrand::Rng;
use stillframe_history::{
    Assumptions, Cell, Excuse, FileError, History, Outcome, Scan, Seen, Time, Update, check,
    porcupine,
};

const SEEDS: u64 = 3000;

#[derive(Clone, Copy)]
struct Shape {
    slots: u32,
    rounds: u64,
    /// Updates may overlap at one node, be superseded, be signed again, or fail.
    rich: bool,
    /// Most scans choose some slots.
    parts: bool,
}

const PLAIN: Shape = Shape { slots: 3, rounds: 6, rich: false, parts: false };
const RICH: Shape = Shape { slots: 2, rounds: 6, rich: true, parts: false };
const PLAIN_PARTS: Shape = Shape { parts: true, ..PLAIN };
const RICH_PARTS: Shape = Shape { parts: true, ..RICH };

/// What an ideal store told its clients. Round r takes effect at time 100 r.
struct Run {
    slots: u32,
    updates: Vec<Update>,
    scans: Vec<(Scan, Vec<Cell>)>,
    /// For the first scans, a bit for each slot that it chose. 0 is a whole scan.
    choices: Vec<u32>,
}

impl Run {
    fn new(Shape { slots, rounds, rich, parts }: Shape, random: &mut Rng) -> Self {
        let mut run = Self { slots, updates: Vec::new(), scans: Vec::new(), choices: Vec::new() };
        let mut view = vec![Cell::EMPTY; slots as usize];
        let reach = if rich { 100 } else { 49 };
        for round in 1..=rounds {
            let now: Time = 100 * round;
            for (node, cell) in (0..).zip(&mut view) {
                let count = random.u64(0..if rich { 3 } else { 2 });
                for later in (0..count).rev() {
                    let value =
                        run.updates.iter().rfind(|u| u.node == node).map_or(1, |u| u.value + 1);
                    let outcome = match random.u8(0..10) {
                        0 if rich => Outcome::Unknown,
                        _ => Outcome::Saved { seq: round, superseded: later > 0 },
                    };
                    let arrived = now - later;
                    let (start, end) = (arrived - random.u64(0..reach), now + random.u64(0..reach));
                    let arrived_by = (rich && random.bool()).then_some(arrived);
                    run.updates.push(Update { node, start, arrived_by, end, value, outcome });
                    *cell = Cell { seq: round, value };
                }
                if rich && cell.seq > 0 && random.u8(0..5) == 0 {
                    cell.seq = round;
                }
            }
            for _ in 0..random.u8(0..3) {
                let (start, end) = (now + 99 - random.u64(0..200), now + random.u64(99..200));
                let scan = Scan { node: random.u32(0..slots), start, end, seen: None };
                run.scans.push((scan, view.clone()));
                run.choices.extend(parts.then(|| random.u32(..1 << slots)));
            }
        }
        run
    }

    /// Shows one scan something from another moment, or moves it in time.
    fn damage_a_scan(&mut self, random: &mut Rng) {
        let Some((_, other)) = random.choice(&self.scans).cloned() else { return };
        let (scan, cells) = random.choice(&mut self.scans).expect("there is a scan");
        let slot = random.usize(..cells.len());
        match random.u8(0..4) {
            0 => *cells = other,
            1 => cells[slot] = other[slot],
            2 => cells[slot] = Cell::EMPTY,
            _ => {
                scan.start = (scan.start + random.u64(0..400)).saturating_sub(200);
                scan.end = scan.start + random.u64(0..300);
            }
        }
    }

    fn damage_an_update(&mut self, random: &mut Rng) {
        let Some(update) = random.choice(&mut self.updates) else { return };
        match random.u8(0..4) {
            0 => update.outcome = Outcome::Refused,
            1 => {
                update.outcome = Outcome::Saved { seq: random.u64(1..8), superseded: random.bool() }
            }
            _ => {
                update.start = (update.start + random.u64(0..400)).saturating_sub(200);
                (update.end, update.arrived_by) = (update.start + random.u64(0..100), None);
            }
        }
    }

    fn history(&self) -> History {
        let mut history = History::new(self.slots);
        self.updates.iter().for_each(|update| history.record_update(*update));
        for (number, (scan, cells)) in self.scans.iter().enumerate() {
            // Porcupine knows no rounds, and one would give away what a part leaves out.
            let round = cells.iter().map(|cell| cell.seq).filter(|_| self.choices.is_empty()).sum();
            let view = match self.choices.get(number) {
                None | Some(0) => history.view(cells),
                Some(bits) => {
                    let all = (0..).zip(cells.iter().copied());
                    history.part(&Vec::from_iter(all.filter(|(slot, _)| bits >> slot & 1 == 1)))
                }
            };
            let seen = Some(Seen { round, view, own_seq: 0 });
            history.record_scan(Scan { seen, ..*scan });
        }
        history
    }

    /// Whether the checker passes it, and whether Porcupine does.
    fn verdicts(&self) -> (bool, bool) {
        let assumptions = Assumptions { excuses: vec![Excuse::ALWAYS], ..Assumptions::default() };
        let history = self.history();
        let theirs = porcupine(&history, &assumptions, Duration::from_secs(3600));
        (check(&history, &assumptions).passed(), theirs.expect("the history is small"))
    }
}

#[test]
fn both_pass_every_lawful_history() {
    for seed in 0..SEEDS {
        for shape in [PLAIN, RICH, PLAIN_PARTS, RICH_PARTS] {
            assert_eq!(
                Run::new(shape, &mut Rng::with_seed(seed)).verdicts(),
                (true, true),
                "{seed}"
            );
        }
    }
}

/// Where each node's updates follow one another, seqs add nothing to linearizability.
#[test]
fn both_agree_on_damaged_plain_histories() {
    [PLAIN, PLAIN_PARTS].into_iter().for_each(both_agree);
}

fn both_agree(shape: Shape) {
    let mut rejected = 0;
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        let mut run = Run::new(shape, &mut random);
        run.damage_a_scan(&mut random);
        let (ours, theirs) = run.verdicts();
        assert_eq!(ours, theirs, "seed {seed}");
        rejected += u64::from(!theirs);
    }
    assert!((SEEDS / 4..SEEDS * 3 / 4).contains(&rejected), "{rejected}");
}

/// The checker may be stricter, since it also holds the store to its seqs.
#[test]
fn the_checker_rejects_all_that_porcupine_rejects() {
    [RICH, RICH_PARTS].into_iter().for_each(rejects_as_much);
}

fn rejects_as_much(shape: Shape) {
    let mut rejected = 0;
    for seed in 0..4 * SEEDS {
        let mut random = Rng::with_seed(seed);
        let mut run = Run::new(shape, &mut random);
        for _ in 0..random.u8(1..3) {
            if random.bool() {
                run.damage_a_scan(&mut random);
            } else {
                run.damage_an_update(&mut random);
            }
        }
        let (ours, theirs) = run.verdicts();
        assert!(theirs || !ours, "seed {seed}");
        rejected += u64::from(!theirs);
    }
    assert!(rejected > SEEDS, "{rejected}");
}

fn file(history: &History) -> Vec<u8> {
    let mut file = Vec::new();
    history.write(&mut file).unwrap();
    file
}

#[test]
fn a_file_reads_back_whole_or_not_at_all() {
    let mut random = Rng::with_seed(1);
    let mut run = Run::new(Shape { rounds: 30, ..RICH }, &mut random);
    (0..20).for_each(|_| run.damage_an_update(&mut random));
    let mut history = run.history();
    history.record_scan(Scan { node: 1, start: u64::MAX, end: 0, seen: None });
    let odd = history.view(&[Cell { seq: u64::MAX, value: 1 << 63 }]);
    history.inherit(odd);
    history.part(&[(1, Cell { seq: u64::MAX, value: 1 << 63 })]);
    history.view(&[Cell { seq: 9, value: 9 }]);
    history.merge(History::for_owners(2, [])).unwrap();

    let file = file(&history);
    assert_eq!(History::read(&file[..]).unwrap(), history);
    assert!(matches!(History::read(&b"seq,value\n"[..]), Err(FileError::Header)));
    for at in 0..file.len() {
        assert!(History::read(&file[..at]).is_err());
        let mut damaged = file.clone();
        damaged[at] ^= 1;
        assert!(
            History::read(&damaged[..]).is_err() || History::read(&damaged[..]).unwrap() == history
        );
    }
}

#[test]
fn a_view_of_600_slots_takes_under_300_bytes() {
    let (mut random, mut history) = (Rng::with_seed(1), History::new(600));
    let mut cells = vec![Cell::EMPTY; 600];
    for round in 1..=400 {
        for cell in &mut cells {
            *cell =
                Cell { seq: 2 * round - random.u64(0..2), value: cell.value + random.u64(2..5) };
        }
        history.view(&cells);
    }
    assert!(file(&history).len() < 400 * 300, "{}", file(&history).len());
}
