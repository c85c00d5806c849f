//! Each test tells the shortest story that breaks one promise, and most tell its lawful twin.

use stillframe_history::Kind::{self, *};
use stillframe_history::{
    Assumptions, Cell, Excuse, History, MergeError, Node, Outcome, Scan, Seen, Time, Update, check,
};

const EMPTY: (u64, u64) = (0, 0);

/// A history of two slots.
#[derive(Clone)]
struct Story(History);

fn story() -> Story {
    Story(History::new(2))
}

fn saved(seq: u64) -> Outcome {
    Outcome::Saved { seq, superseded: false }
}

fn superseded(seq: u64) -> Outcome {
    Outcome::Saved { seq, superseded: true }
}

impl Story {
    fn update(mut self, node: Node, [start, end]: [Time; 2], value: u64, outcome: Outcome) -> Self {
        self.0.record_update(Update { node, start, arrived_by: None, end, value, outcome });
        self
    }

    /// An update that is known to have reached node 0 as it began.
    fn prompt_update(mut self, [start, end]: [Time; 2], value: u64, outcome: Outcome) -> Self {
        let arrived_by = Some(start);
        self.0.record_update(Update { node: 0, start, arrived_by, end, value, outcome });
        self
    }

    /// `cells` are pairs of seq and value.
    fn scan(self, node: Node, span: [Time; 2], cells: &[(u64, u64)]) -> Self {
        self.scan_with(node, span, cells, cells.iter().map(|cell| cell.0).sum(), 0)
    }

    fn scan_with(
        mut self,
        node: Node,
        [start, end]: [Time; 2],
        cells: &[(u64, u64)],
        round: u64,
        own_seq: u64,
    ) -> Self {
        let cells: Vec<Cell> = cells.iter().map(|&(seq, value)| Cell { seq, value }).collect();
        let seen = Some(Seen { round, view: self.0.view(&cells), own_seq });
        self.0.record_scan(Scan { node, start, end, seen });
        self
    }

    /// A scan at an observer, of slots whose values equal their seqs.
    fn part(mut self, [start, end]: [Time; 2], round: u64, seqs: &[(Node, u64)]) -> Self {
        let cells =
            Vec::from_iter(seqs.iter().map(|&(slot, seq)| (slot, Cell { seq, value: seq })));
        let seen = Some(Seen { round, view: self.0.part(&cells), own_seq: 0 });
        self.0.record_scan(Scan { node: 16_384, start, end, seen });
        self
    }

    fn kinds_under(&self, assumptions: &Assumptions) -> Vec<Kind> {
        check(&self.0, assumptions).violations.into_keys().collect()
    }

    /// With P5 left aside.
    fn kinds(&self) -> Vec<Kind> {
        self.kinds_under(&Assumptions { excuses: vec![Excuse::ALWAYS], ..Assumptions::default() })
    }
}

#[test]
fn p1_an_acknowledged_update_is_in_every_later_scan() {
    let base = || story().update(0, [1, 5], 7, saved(3));
    assert_eq!(base().scan(1, [6, 9], &[EMPTY, EMPTY]).kinds(), [LostUpdate]);
    assert_eq!(base().scan(1, [4, 9], &[EMPTY, EMPTY]).kinds(), []);
    assert_eq!(base().scan(1, [6, 9], &[(3, 7), EMPTY]).kinds(), []);
}

#[test]
fn p1_a_missed_update_is_named_although_a_scan_has_shown_it_since() {
    let base = story().update(0, [1, 5], 7, saved(3)).scan(0, [6, 7], &[(3, 7), EMPTY]);
    assert_eq!(base.scan(1, [8, 9], &[EMPTY, EMPTY]).kinds(), [LostUpdate]);
}

#[test]
fn p1_the_right_value_below_the_acknowledged_seq_is_not_enough() {
    let story = story().update(0, [1, 5], 7, saved(3)).scan(1, [6, 9], &[(2, 7), EMPTY]);
    assert_eq!(story.kinds(), [LostUpdate]);
}

#[test]
fn p1_update_then_scan_shows_its_own_update() {
    let base = || story().update(0, [1, 5], 7, saved(3));
    assert_eq!(base().scan_with(0, [1, 5], &[EMPTY, EMPTY], 1, 3).kinds(), [LostUpdate]);
    assert_eq!(base().scan_with(0, [1, 5], &[(3, 7), EMPTY], 1, 3).kinds(), []);
}

#[test]
fn p2_concurrent_scans_are_comparable() {
    let story = (story().update(0, [1, 9], 7, saved(3)).update(1, [1, 9], 8, saved(4)))
        .scan(0, [2, 8], &[(3, 7), EMPTY])
        .scan(1, [2, 8], &[EMPTY, (4, 8)]);
    assert_eq!(story.kinds(), [Incomparable]);
}

#[test]
fn p2_and_p4_a_later_scan_is_no_older() {
    let base = || story().update(0, [1, 20], 7, saved(3)).scan(0, [2, 4], &[(3, 7), EMPTY]);
    assert_eq!(base().scan(1, [5, 6], &[EMPTY, EMPTY]).kinds(), [StaleScan]);
    assert_eq!(base().scan(0, [5, 6], &[EMPTY, EMPTY]).kinds(), [Backward]);
    assert_eq!(base().scan(0, [3, 6], &[EMPTY, EMPTY]).kinds(), []);
}

#[test]
fn p2_no_scan_shows_the_future() {
    let base = || story().scan(1, [1, 2], &[(3, 7), EMPTY]);
    assert_eq!(base().update(0, [3, 4], 7, saved(3)).kinds(), [FutureUpdate]);
    assert_eq!(base().update(0, [3, 4], 7, Outcome::Unknown).kinds(), [FutureUpdate]);
}

#[test]
fn p2_updates_of_different_slots_keep_their_order() {
    let story = (story().update(0, [2, 3], 7, saved(3)).update(1, [4, 5], 8, saved(4))).scan(
        1,
        [1, 9],
        &[EMPTY, (4, 8)],
    );
    assert_eq!(story.kinds(), [UpdatesReordered]);
}

#[test]
fn p3_one_seq_has_one_value_even_in_a_liars_slot() {
    let liar = Assumptions { faulty: [1].into(), ..Assumptions::default() };
    let base = || story().scan(0, [1, 2], &[EMPTY, (4, 8)]);
    assert_eq!(base().scan(0, [3, 4], &[EMPTY, (4, 9)]).kinds_under(&liar), [TwoValues]);
    assert_eq!(base().scan(0, [3, 4], &[EMPTY, (5, 9)]).kinds_under(&liar), []);
}

#[test]
fn p3_an_acknowledged_seq_holds_that_very_value() {
    let story = (story().update(0, [1, 5], 7, saved(3)).update(0, [1, 5], 8, Outcome::Unknown))
        .scan(1, [6, 9], &[(3, 8), EMPTY]);
    assert_eq!(story.kinds(), [TwoValues]);
}

#[test]
fn p3_a_slot_holds_only_what_its_owner_was_given() {
    let mut story =
        story().update(1, [1, 2], 7, Outcome::Unknown).scan(1, [6, 9], &[(3, 7), EMPTY]);
    assert_eq!(story.kinds(), [Forged]);
    let before = story.0.view(&[Cell { seq: 2, value: 7 }, Cell::EMPTY]);
    story.0.inherit(before);
    assert_eq!(story.kinds(), []);
    let back = story.update(0, [10, 11], 9, saved(4)).scan(1, [12, 13], &[(5, 7), EMPTY]);
    assert_eq!(back.kinds(), [ArrivalOrder]);
}

#[test]
fn p3_only_a_liars_slot_may_be_void() {
    let story = story().update(1, [1, 2], 7, saved(4)).scan(0, [3, 4], &[EMPTY, (5, Cell::VOID)]);
    assert_eq!(story.kinds(), [Void]);
    let liar = Assumptions { faulty: [1].into(), ..Assumptions::default() };
    assert_eq!(story.kinds_under(&liar), []);
    let other = story.scan(0, [5, 6], &[EMPTY, (5, 7)]);
    assert_eq!(other.kinds_under(&liar), [TwoValues]);
}

#[test]
fn p5_a_failure_needs_an_excuse() {
    let mut story = story().update(0, [10, 20], 7, Outcome::Unknown);
    story.0.record_scan(Scan { node: 1, start: 30, end: 40, seen: None });
    let unfinished = |nodes: Option<Node>, during| {
        let excuses = vec![Excuse { nodes: nodes.map(|node| [node].into()), during }];
        let verdict = check(&story.0, &Assumptions { excuses, ..Assumptions::default() });
        verdict.violations.get(&Unfinished).map_or(0, |violation| violation.count)
    };
    assert_eq!((unfinished(None, 0..5), unfinished(None, 15..35)), (2, 0));
    assert_eq!((unfinished(Some(1), 0..99), unfinished(None, 0..25)), (1, 1));
}

#[test]
fn an_unknown_outcome_may_take_effect_late_but_a_refusal_never() {
    let with = |outcome| {
        (story().update(0, [1, 2], 7, outcome).update(0, [3, 4], 8, saved(2)))
            .scan(1, [5, 6], &[(2, 8), EMPTY])
            .scan(1, [7, 8], &[(3, 7), EMPTY])
    };
    assert_eq!(with(Outcome::Unknown).kinds(), []);
    assert_eq!(with(Outcome::Refused).kinds(), [RefusedTookEffect]);
}

#[test]
fn a_value_may_repeat_but_not_come_back() {
    let base = || story().update(0, [1, 9], 7, saved(2)).update(0, [1, 9], 8, saved(4));
    assert_eq!(base().scan(1, [1, 9], &[(3, 7), EMPTY]).kinds(), []);
    assert_eq!(base().scan(1, [1, 9], &[(5, 7), EMPTY]).kinds(), [ArrivalOrder]);
}

#[test]
fn nor_after_a_value_that_was_never_acknowledged() {
    let base = || {
        let updates = story().update(0, [1, 2], 7, saved(2)).update(0, [3, 4], 8, Outcome::Unknown);
        updates.scan(1, [10, 11], &[(4, 8), EMPTY])
    };
    assert_eq!(base().scan(1, [12, 13], &[(6, 8), EMPTY]).kinds(), []);
    assert_eq!(base().scan(1, [12, 13], &[(6, 7), EMPTY]).kinds(), [ArrivalOrder]);
}

#[test]
fn updates_take_effect_in_order_of_arrival() {
    let loose = story().update(0, [1, 9], 7, saved(4)).update(0, [2, 9], 8, saved(3));
    assert_eq!(loose.kinds(), []);
    let known = story().prompt_update([1, 9], 7, saved(4)).prompt_update([2, 9], 8, saved(3));
    assert_eq!(known.kinds(), [ArrivalOrder]);
    let apart = story().update(0, [1, 2], 7, saved(4)).update(0, [3, 4], 8, saved(3));
    assert_eq!(apart.kinds(), [ArrivalOrder]);
}

#[test]
fn only_a_newer_update_supersedes() {
    let base = || story().prompt_update([2, 9], 7, superseded(4));
    assert_eq!(base().prompt_update([3, 9], 8, saved(4)).kinds(), []);
    assert_eq!(base().prompt_update([3, 5], 8, Outcome::Unknown).kinds(), []);
    assert_eq!(base().kinds(), [NotSuperseded]);
    assert_eq!(base().prompt_update([1, 9], 8, saved(4)).kinds(), [NotSuperseded]);
    let itself = base().prompt_update([3, 9], 8, saved(5)).scan(1, [3, 9], &[(4, 7), EMPTY]);
    assert_eq!(itself.kinds(), [NotSuperseded]);
}

#[test]
fn a_higher_round_is_no_older() {
    let base = || story().update(0, [1, 9], 7, saved(3));
    let base = || base().scan_with(0, [1, 9], &[(3, 7), EMPTY], 5, 0);
    assert_eq!(base().scan_with(1, [1, 9], &[EMPTY, EMPTY], 6, 0).kinds(), [RoundOrder]);
    assert_eq!(base().scan_with(1, [1, 9], &[EMPTY, EMPTY], 5, 0).kinds(), []);
}

#[test]
fn malformed_answers_and_repeated_values_are_named() {
    assert_eq!(story().scan(0, [1, 2], &[EMPTY]).kinds(), [Malformed]);
    assert_eq!(story().scan(0, [1, 2], &[(0, 7), EMPTY]).kinds(), [Malformed]);
    assert_eq!(story().update(0, [1, 2], 7, saved(0)).kinds(), [Malformed]);
    let twice = story().update(0, [1, 2], 7, saved(1)).update(0, [3, 4], 7, saved(2));
    assert_eq!(twice.kinds(), [Ambiguous]);
}

#[test]
fn what_a_liar_tells_its_clients_is_ignored() {
    let story = story().update(0, [1, 2], 7, saved(3)).scan(1, [3, 4], &[EMPTY, (1, 1)]);
    assert_eq!(story.kinds_under(&Assumptions { faulty: [1].into(), ..Default::default() }), []);
}

#[test]
fn clock_error_is_allowed_for_only_between_machines() {
    let machine = |node| Story(History::for_owners(2, [node]));
    let slack = |clock_error| Assumptions { clock_error, ..Assumptions::default() };
    let acknowledged = machine(0).update(0, [1, 10], 7, saved(3));

    let mut apart = acknowledged.clone();
    apart.0.merge(machine(1).scan(1, [20, 30], &[EMPTY, EMPTY]).0).unwrap();
    assert_eq!(apart.kinds_under(&slack(10)), []);
    assert_eq!(apart.kinds_under(&slack(9)), [LostUpdate]);

    let mut together = acknowledged.scan(0, [11, 12], &[EMPTY, EMPTY]);
    together.0.merge(machine(1).0).unwrap();
    assert_eq!(together.kinds_under(&slack(1000)), [LostUpdate]);
    assert_eq!(together.0.merge(machine(1).0), Err(MergeError::Owner(1)));
}

#[test]
fn a_slot_whose_updates_are_missing_is_reported_as_unchecked() {
    let story = Story(History::for_owners(2, [0])).scan(0, [1, 2], &[EMPTY, (4, 8)]);
    let verdict = check(&story.0, &Assumptions::default());
    assert!(verdict.passed());
    assert_eq!((verdict.unrecorded_slots.as_slice(), verdict.unchecked().len()), (&[1][..], 1));
}

/// Three slots, each written once during the whole story.
fn three_writes() -> Story {
    (0..3).fold(Story(History::new(3)), |story, node| story.update(node, [0, 99], 4, saved(4)))
}

#[test]
fn parts_that_suit_each_other_in_pairs_must_also_suit_one_chain() {
    let two = three_writes().part([1, 9], 1, &[(0, 4), (1, 0)]).part([1, 9], 1, &[(1, 4), (2, 0)]);
    assert_eq!(two.clone().part([1, 9], 1, &[(0, 4), (2, 0)]).kinds(), []);
    assert_eq!(two.part([1, 9], 1, &[(0, 0), (2, 4)]).kinds(), [Incomparable]);
}

#[test]
fn a_whole_view_orders_parts_that_share_no_slot() {
    let base = three_writes().scan_with(0, [1, 90], &[(4, 4), EMPTY, EMPTY], 2, 0);
    let base = || base.clone().part([1, 9], 2, &[(1, 4)]);
    assert_eq!(base().part([9, 20], 2, &[(0, 0)]).kinds(), []);
    assert_eq!(base().part([10, 20], 2, &[(0, 0)]).kinds(), [Backward]);
    assert_eq!(base().part([9, 20], 3, &[(0, 0)]).kinds(), [RoundOrder]);
}

#[test]
fn a_part_is_held_to_the_updates_of_its_slots() {
    assert_eq!(three_writes().part([100, 101], 1, &[(2, 0)]).kinds(), [LostUpdate]);
    assert_eq!(three_writes().part([1, 9], 1, &[(2, 6)]).kinds(), [Forged]);
    assert_eq!(three_writes().part([1, 9], 1, &[(3, 0)]).kinds(), [Malformed]);
    let early = story().update(0, [5, 9], 4, saved(4)).part([1, 4], 1, &[(0, 4)]);
    assert_eq!(early.kinds(), [FutureUpdate]);
}

#[test]
fn slots_that_differ_only_above_16_bits_are_told_apart_in_a_file_too() {
    let violations = |seen_in: Node| {
        let mut history = History::for_owners(70_000, [0, 65_536]);
        let (arrived_by, outcome) = (None, saved(4));
        let update = Update { node: 65_536, start: 1, arrived_by, end: 2, value: 7, outcome };
        history.record_update(update);
        let cell = |slot| if slot == seen_in { Cell { seq: 4, value: 7 } } else { Cell::EMPTY };
        let view = history.part(&[0, 16_384, 65_536].map(|slot| (slot, cell(slot))));
        let seen = Some(Seen { view, round: 1, own_seq: 0 });
        history.record_scan(Scan { node: 1_000_000, start: 3, end: 4, seen });
        let mut file = Vec::new();
        history.write(&mut file).unwrap();
        !check(&History::read(&file[..]).unwrap(), &Assumptions::default()).violations.is_empty()
    };
    assert_eq!([65_536, 16_384, 0].map(violations), [false, true, true]);
}
