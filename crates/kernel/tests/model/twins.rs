//! Two processes with one light site's key, which run in turn: in every order of their calls, of
//! rounds, and of a change of the roster (R2, G7, C1). This is wire version 8.
//!
//! The voters certify whatever is signed at once, except that the other process may scan while a claim
//! is on its way. Every value, and every set of claims, is one byte.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use stillframe_kernel::NodeId;
use stillframe_kernel::lattice::{
    Ballot, Body, Certificate, Height, Published, Round, Seq, View, round_of,
};
use stillframe_kernel::roster::pools::Terms;
use stillframe_kernel::roster::{Edit, GuestEdit};
use stillframe_kernel::{Effect, GuestKernel, Held, Kernel, Nonce, Roster, Storage};

use crate::hosts::{self, KEYS, LIGHT, ROSTER};
use crate::member::{Violation, ensure};
use crate::world::{self, LIAR, NOW};

const QUORUM: [NodeId; 3] = [0, 1, LIAR];

/// Rosters in which the site is in a pool, each with the kernels that make a quorum's tags. The search leaves out
/// the last, which has wire version 9.
static ROSTERS: LazyLock<[(Arc<Roster>, [Kernel; 3]); 3]> = LazyLock::new(|| {
    let first = world::changed(&ROSTER, vec![Terms::new("line", 1000, 600).into()]);
    let second = world::changed(&first, vec![Edit::Guests(GuestEdit::Cap(5))]);
    let third = world::changed(&second, vec![Edit::Version(9)]);
    [first, second, third].map(|roster| {
        let voters = QUORUM.map(|id| {
            let storage = Storage { records: Vec::new(), checkpoint_after_bytes: 1 << 40 };
            Kernel::new(roster.clone(), id, world::keys(id, 0).clone(), storage, Nonce::default())
        });
        (roster, voters)
    })
});

#[derive(Clone, Copy, Debug)]
enum Step {
    Round,
    Change,
    Scan(usize),
    Update(usize),
    /// An update whose client gives up before it is signed.
    Abandon(usize),
    /// An update that waits while the process is cut off, from before a change of the roster.
    Strand(usize),
    Claim(usize),
    /// A first claim whose entry is certified only after further rounds, which the other process sees.
    LateClaim(usize),
}

struct Process(GuestKernel);

impl Clone for Process {
    fn clone(&self) -> Self {
        Self(self.0.fork())
    }
}

#[derive(Clone)]
struct State {
    /// `None` once it has halted.
    processes: [Option<Process>; 2],
    roster: usize,
    round: Round,
    view: View,
    items: BTreeMap<NodeId, Arc<Held>>,
    steps: Vec<Step>,
    /// The last value and the last claims that were acknowledged, or 0.
    saved: [u8; 2],
    /// The slot's seq in the last view that each process was shown.
    seen: [Seq; 2],
}

impl State {
    fn new() -> Self {
        let roster = &ROSTERS[0].0;
        let start = |life| GuestKernel::new(roster.clone(), LIGHT, KEYS.clone(), Nonce([life; 12]));
        Self {
            processes: [0, 1].map(|life| Some(Process(start(life)))),
            roster: 0,
            round: roster.first_round() + 1,
            view: View::empty(roster.slots()),
            items: BTreeMap::new(),
            steps: Vec::new(),
            saved: [0; 2],
            seen: [0; 2],
        }
    }

    fn guest(&mut self, who: usize) -> &mut GuestKernel {
        &mut self.processes[who].as_mut().expect("it has not halted").0
    }

    fn join(&mut self, held: &Held) {
        let slot = held.entry().cell();
        self.view.join(held.entry());
        self.items.insert(slot, Held::new(Published { slot, ..held.published() }).unwrap());
    }

    fn send_claims(&mut self, who: usize, claims: u8) -> Arc<Held> {
        self.send(who, Body::setting_claims(ROSTERS[0].0.number(), &[claims]))
    }

    /// The process signs that update on a fresh view, and two rounds pass without its entry.
    fn send(&mut self, who: usize, update: bytes::Bytes) -> Arc<Held> {
        let request = self.round;
        self.guest(who).handle_update(request, update, None);
        self.show(who, true);
        self.round += 2;
        self.guest(who).sign_update(NOW).unwrap()
    }

    /// Certifies the entry, and says whether that acknowledges an update of the process.
    fn land(&mut self, who: usize, held: &Held) -> bool {
        self.join(held);
        self.round += 1;
        self.show(who, false)
    }

    fn claims(&self) -> u8 {
        world::parts(self.view.version(self.view.newest_cell(LIGHT)).digest)[1]
    }

    fn certificate(&self) -> Certificate {
        let roster = &ROSTERS[self.roster].0;
        let ballot = Ballot::new(self.round, self.view.hash(), self.view.weight(), None);
        hosts::certificate(roster, ballot.under(roster), &QUORUM)
    }

    /// Shows the process the newest view. Says whether that acknowledged an update.
    fn show(&mut self, who: usize, polls: bool) -> bool {
        let ((roster, voters), certificate) = (&ROSTERS[self.roster], self.certificate());
        let Some(Process(guest)) = &mut self.processes[who] else { return false };
        self.seen[who] = self.view.seq(LIGHT);
        guest.enter(roster.clone(), &certificate, Nonce([who as u8; 12]));
        if polls {
            let (nonce, voted) = (guest.begin_poll(NOW, &mut world::rng()), certificate.height());
            for (id, voter) in QUORUM.into_iter().zip(voters) {
                guest.take_tags(voted, &[id], &[voter.witness().forge_tag(LIGHT, nonce, voted)]);
            }
        }
        let certified = guest.check_certificate(NOW, &certificate).unwrap();
        guest.take_view(&certified, &self.items, None).unwrap();
        let effects = Vec::from_iter(std::iter::from_fn(|| guest.poll_effect()));
        self.processes[who].take_if(|_| {
            effects.iter().any(|it| matches!(it, Effect::Halt(_) | Effect::Displaced { .. }))
        });
        effects.iter().any(|it| matches!(it, Effect::Updated { .. }))
    }

    /// The process signs as early as its kernel allows. Says whether the update was acknowledged.
    fn save(&mut self, who: usize, number: u8, update: bytes::Bytes) -> Result<bool, Violation> {
        let Some(Process(guest)) = &mut self.processes[who] else { return Ok(false) };
        guest.handle_update(number.into(), update, None);
        let mut is_late = matches!(self.steps.last(), Some(Step::LateClaim(_)));
        for tries in 0..8 {
            let Some(Process(guest)) = &mut self.processes[who] else { return Ok(false) };
            let is_current = Arc::ptr_eq(guest.roster(), &ROSTERS[self.roster].0);
            // No gateway passes on an entry that is no higher than the slot's.
            let is_new = |it: &Arc<Held>| is_current && it.entry().seq > self.view.seq(LIGHT);
            let signed = guest.sign_update(NOW).filter(is_new);
            if let Some(held) = &signed {
                if std::mem::take(&mut is_late) {
                    self.round += 2;
                    self.show(1 - who, true);
                }
                self.join(held);
            }
            self.round += Round::from(signed.is_some() || tries > 0);
            if self.show(who, signed.is_none()) {
                return Ok(true);
            }
        }
        Err("P5: a process neither saved an update nor halted")
    }

    fn take(&mut self, step: Step) -> Result<(), Violation> {
        self.steps.push(step);
        let number = self.steps.len() as u8;
        match step {
            Step::Round => self.round += 1,
            Step::Change => (self.roster, self.round) = (1, ROSTERS[1].0.first_round() + 1),
            Step::Scan(who) => _ = self.show(who, true),
            Step::Abandon(who) => self.processes[who].iter_mut().for_each(|Process(guest)| {
                guest.handle_update(number.into(), vec![number].into(), None);
                guest.cancel(number.into());
            }),
            Step::Strand(who) => {
                self.show(who, true);
                let Some(Process(guest)) = &mut self.processes[who] else { return Ok(()) };
                guest.handle_update(number.into(), vec![0xff].into(), None);
                (self.roster, self.round) = (1, ROSTERS[1].0.first_round() + 1);
                if self.save(1 - who, number, vec![number].into())? {
                    self.saved[0] = number;
                } else {
                    self.processes[who].iter_mut().for_each(|it| it.0.cancel(number.into()));
                }
            }
            Step::Update(who) | Step::Claim(who) | Step::LateClaim(who) => {
                let claims = Body::setting_claims(ROSTERS[self.roster].0.number(), &[number]);
                let is_claim = !matches!(step, Step::Update(_));
                let update = if is_claim { claims } else { vec![number].into() };
                let is_behind = self.seen[who] < self.view.seq(LIGHT);
                let mut is_saved = self.save(who, number, update.clone())?;
                // A desk that had missed another's entry finds its claims carried on, and writes again.
                if is_saved && is_claim && is_behind && self.claims() == self.saved[1] {
                    is_saved = self.save(who, number + 100, update)?;
                }
                if is_saved {
                    self.saved[usize::from(is_claim)] = number;
                }
            }
        }
        let parts = |cell| world::parts(self.view.version(cell).digest);
        ensure(parts(LIGHT)[0] == self.saved[0], "P1: an acknowledged value was replaced")?;
        ensure(self.claims() == self.saved[1], "C1: claims were erased")
    }

    /// Returns in how many runs a process halted.
    fn search(&self, depth: usize) -> usize {
        if depth == 0 {
            return self.processes.iter().any(Option::is_none).into();
        }
        let calls = [Step::Scan, Step::Update, Step::Abandon, Step::Claim, Step::LateClaim];
        let calls = calls.into_iter().flat_map(|call| [0, 1].map(call));
        let changes = [Step::Change, Step::Strand(0), Step::Strand(1)];
        let steps =
            calls.chain([Step::Round]).chain(changes.into_iter().filter(|_| self.roster == 0));
        let after = |step| {
            let mut next = self.clone();
            next.take(step).unwrap_or_else(|broken| panic!("{broken}, after {:?}", next.steps));
            next.search(depth - 1)
        };
        steps.map(after).sum()
    }
}

#[test]
fn two_processes_that_run_in_turn_undo_nothing_of_each_others() {
    assert!(State::new().search(5) > 0);
}

/// Process 0 holds the slot, and has claims on their way. Process 1 has started since, and may sign.
fn overlapping() -> (State, Arc<Held>) {
    let mut state = State::new();
    state.take(Step::Claim(0)).unwrap();
    let sent = state.send_claims(0, 7);
    state.show(1, true);
    state.round += 1;
    (state, sent)
}

#[test]
fn claims_that_were_made_before_anothers_late_entry_do_not_replace_it() {
    let (mut state, late) = overlapping();
    assert!(state.land(0, &late));
    let first = state.send_claims(1, 8);
    state.land(1, &first);
    assert_eq!(state.claims(), 7);
}

/// No gateway shows either copy a view between two entries, as a correct one does if it has such a view.
/// `takes` searches these orders, and all others, under version 9.
#[test]
#[should_panic(expected = "C8: claims that were saved twice were erased")]
fn under_wire_version_8_two_copies_that_claim_in_step_erase_a_grant() {
    let (mut state, first) = overlapping();
    let hides_first = state.send_claims(1, 8);
    assert!(state.land(0, &first));
    let second = state.send_claims(0, 7);
    state.land(1, &hides_first);
    let hides_second = state.send_claims(1, 8);
    assert!(state.land(0, &second));
    state.land(1, &hides_second);
    assert_eq!(state.claims(), 7, "C8: claims that were saved twice were erased");
}

#[test]
fn a_light_sites_value_waits_for_a_claim_and_its_mark_but_no_longer() {
    let roster = &ROSTERS[2].0;
    let mut state = State { roster: 2, round: roster.first_round() + 1, ..State::new() };
    state.show(0, true);
    state.round += 2;
    state.guest(0).handle_update(0, vec![1].into(), None);
    let mut are_claims = Vec::new();
    while are_claims.len() < 3 {
        let entry = state.send(0, Body::setting_claims(roster.number(), &[state.round as u8]));
        state.land(0, &entry);
        state.round += 2;
        are_claims.extend((!entry.entry().is_take()).then(|| entry.entry().cell() != LIGHT));
    }
    assert_eq!(are_claims, [true, true, false]);
}

#[test]
fn values_get_their_turn_though_each_gives_up_before_the_claims_are_shown() {
    let roster = &ROSTERS[2].0;
    let mut state = State { roster: 2, round: roster.first_round() + 1, ..State::new() };
    state.show(0, true);
    state.round += 2;
    let mut are_claims = Vec::new();
    for request in 0..7 {
        state.guest(0).handle_update(request, vec![1].into(), None);
        let entry = state.send(0, Body::setting_claims(roster.number(), &[state.round as u8]));
        state.guest(0).cancel(request);
        state.land(0, &entry);
        state.round += 2;
        are_claims.extend((!entry.entry().is_take()).then(|| entry.entry().cell() != LIGHT));
    }
    assert_eq!(are_claims, [true, true, false, true, true, false]);
}

/// The server takes fences only from that round on.
#[test]
fn a_light_site_rejoins_only_above_the_round_of_its_first_scan() {
    let mut state = State::new();
    let has_rejoined = [true, false].map(|polls| {
        state.show(0, polls);
        state.round += 1;
        state.guest(0).is_past_earlier_lives()
    });
    assert_eq!(has_rejoined, [false, true]);
}

/// R25. The voters' part is in the simulator's traces.
#[test]
fn a_light_sites_sweep_waits_for_the_seals_of_its_takes_round_and_then_for_a_poll() {
    let roster = &ROSTERS[2].0;
    let mut state = State { roster: 2, round: roster.first_round() + 1, ..State::new() };
    state.show(0, true);
    state.round += 2;
    let take = state.send(0, Body::sweep());
    assert!(take.entry().is_take() && !state.land(0, &take));
    let taken_in = state.round;
    let barrier = std::iter::repeat_with(|| {
        state.round += 1;
        state.show(0, true);
        state.guest(0).sign_update(NOW)
    });
    let barrier = barrier.take(9).flatten().next().unwrap();
    assert_eq!(round_of(barrier.entry().seq), taken_in + 5);
    assert!(!state.land(0, &barrier), "a view alone has ended the sweep");

    // A voter that is a round behind could still renew a seal.
    let behind = Height { round: state.round - 1, weight: 0 };
    let nonce = state.guest(0).begin_poll(NOW, &mut world::rng());
    for (id, voter) in QUORUM.into_iter().zip(&ROSTERS[2].1) {
        let tag = voter.witness().forge_tag(LIGHT, nonce, behind);
        assert_eq!(state.guest(0).take_tags(behind, &[id], &[tag]), [id]);
    }
    assert!(!state.show(0, false), "voters that are behind have ended the sweep");
    assert!(state.show(0, true));
}

/// The opener cannot tell this run from one in which the late entry is lost, so it must act alike in both.
#[test]
#[should_panic(expected = "an opening has set the value back")]
fn under_wire_version_8_an_opening_replaces_an_entry_that_lands_after_its_barrier() {
    let [(opener, values), (calm_opener, _)] = [true, false].map(|lands| {
        let mut state = State::new();
        let value = |state: &State| world::parts(state.view.version(LIGHT).digest)[0];
        assert_eq!(state.save(0, 1, vec![2].into()), Ok(true));
        let late = state.send(0, vec![3].into());
        assert_eq!(state.save(1, 1, Body::barrier()), Ok(true));
        let scanned = value(&state);
        let opening = state.send(1, vec![scanned].into());
        lands.then(|| state.join(&late));
        let between = value(&state);
        assert!(state.land(1, &opening));
        (state.guest(1).fingerprint(), [scanned, between, value(&state)])
    });
    assert_eq!(opener, calm_opener);
    assert_ne!(values, [2, 3, 2], "an opening has set the value back");
}
