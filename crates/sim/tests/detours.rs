//! A fleet large enough to have heads and relays finds its way around those that fail it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stillframe_core::grid::Grid;
use stillframe_core::io::Standing;
use stillframe_core::lattice::{Height, Seq};
use stillframe_core::message::{Body, Call, Route};
use stillframe_core::{Message, NodeId, Tuning, VALUE_BYTES_MAX};
use stillframe_liars::{Liar, Plot, Told};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::network::Geography;
use stillframe_sim::process::Parcel;
use stillframe_sim::{Setup, Verdict, World, ms, wire};

const MEMBERS: usize = 49;

type Forgeries = BTreeMap<(NodeId, NodeId), BTreeSet<Seq>>;

struct Fleet {
    world: World,
    grid: Grid,
}

impl Fleet {
    fn idle() -> Self {
        Self::tuned(Tuning::default())
    }

    fn tuned(tuning: Tuning) -> Self {
        let geography = Geography { regions: 1, ..Geography::default() };
        let mut world = World::new(Setup { geography, tuning, ..Setup::new(MEMBERS) });
        world.start_all();
        let is_voting =
            |world: &World, pid| world.status(pid).unwrap().standing == Standing::Voting;
        let all_vote = |world: &World| (0..MEMBERS).all(|pid| is_voting(world, pid));
        assert!(world.run_until(ms(30_000), all_vote).unwrap());
        let mut fleet = Self { grid: Grid::new(&world.roster), world };
        fleet.watch(5000);
        fleet
    }

    fn busy() -> Self {
        Self::loaded(Self::idle())
    }

    fn loaded(mut fleet: Self) -> Self {
        fleet.world.clients.loads.fill(Load {
            updates_per_second: 10.0,
            scans_per_second: 5.0,
            values: ValueKind::Random(64),
            impatience: 0.0,
        });
        (0..MEMBERS).for_each(|pid| fleet.world.begin_load(pid));
        fleet.watch(500);
        fleet
    }

    /// Runs on, and returns what was sent meanwhile.
    fn watch(&mut self, millis: u64) -> Vec<Arc<Parcel>> {
        self.world.transport.log = Some(Vec::new());
        self.world.run_for(ms(millis)).unwrap();
        self.world.transport.log.take().unwrap()
    }

    fn drop_if(&mut self, mut picks: impl FnMut(NodeId, NodeId, &Message) -> bool + 'static) {
        self.world.filter(move |parcel, to| match picks(parcel.from, to, &parcel.message) {
            true => Verdict::Drop,
            false => Verdict::Pass,
        });
    }

    fn corrupt(&mut self, lies: &str) -> Plot {
        let world = &mut self.world;
        let (roster, tuning) = (world.roster.clone(), world.setup.tuning.clone());
        let plot = Plot::new(roster, tuning, &lies.parse().unwrap(), world.faults_max, 0);
        for &id in plot.cast.keys() {
            let keys = world.keys[usize::from(id)].clone();
            let wrap = |node| Box::new(Liar::new(node, id, keys, &plot, Told::default())) as _;
            world.turn_liar(id.into(), wrap);
        }
        plot
    }

    /// From now on, the seqs of the forged entries in bundles, by sender and recipient.
    fn note_forgeries(&mut self) -> Rc<RefCell<Forgeries>> {
        let noted = Rc::<RefCell<Forgeries>>::default();
        let (roster, shared) = (self.world.roster.clone(), noted.clone());
        self.drop_if(move |from, to, message| {
            let Message::Bundle { entries, .. } = message else { return false };
            for entry in entries.iter().filter(|entry| !entry.signed_entry().is_valid(&roster)) {
                shared.borrow_mut().entry((from, to)).or_default().insert(entry.seq);
            }
            false
        });
        noted
    }

    fn lead(&self) -> NodeId {
        self.world.status(0).unwrap().lead
    }

    fn heads(&mut self) -> Vec<NodeId> {
        calls(&self.watch(100)).last().unwrap().heads.clone()
    }

    /// A member of the last row that is neither the lead nor a head.
    fn bystander(&mut self) -> NodeId {
        let (heads, lead) = (self.heads(), self.lead());
        (0..MEMBERS as NodeId).rfind(|id| *id != lead && !heads.contains(id)).unwrap()
    }

    /// No operation has waited for a second, and the history keeps the promises.
    fn finish(self) {
        let world = &self.world;
        let is_stuck = |(_, op): (_, &stillframe_sim::clients::Operation)| {
            op.start + ms(1000) < world.now() && !world.watch.dishonest.contains(op.node)
        };
        assert!(!world.clients.pending().any(is_stuck));
        world.check_history().unwrap();
    }
}

fn calls(log: &[Arc<Parcel>]) -> impl Iterator<Item = &Call> {
    log.iter().filter_map(|parcel| wire::call(&parcel.message))
}

fn count(log: &[Arc<Parcel>], from: Option<NodeId>, kind: &str) -> usize {
    log.iter().filter(|it| it.kind == kind && from.is_none_or(|from| it.from == from)).count()
}

#[test]
fn an_idle_lead_keeps_its_heads() {
    let log = Fleet::idle().watch(5000);
    assert_eq!(calls(&log).map(|call| &call.heads).collect::<BTreeSet<_>>().len(), 1);
}

#[test]
fn neighbours_supply_what_no_relay_brings() {
    let mut fleet = Fleet::busy();
    let (x, lead) = (fleet.bystander(), fleet.lead());
    let (heads, far_row) = (fleet.heads(), fleet.grid.row_members(0).to_vec());
    fleet.drop_if(move |from, to, message| match message {
        Message::Bundle { .. } => to == x && far_row.contains(&from),
        Message::Entries(_) => to == x && (from == lead || heads.contains(&from)),
        _ => false,
    });
    fleet.watch(1000);
    let log = fleet.watch(1000);
    assert!(count(&log, Some(x), "WantEntries") > 0);
    assert_eq!(count(&log, Some(x), "WantView"), 0, "X keeps up with the waves");
    fleet.finish();
}

#[test]
fn a_member_that_gets_no_calls_learns_of_rounds_from_its_neighbours() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    fleet.drop_if(move |_, to, message| to == x && wire::call(message).is_some());
    let round = |fleet: &Fleet, id: NodeId| fleet.world.status(id.into()).unwrap().round;
    for _ in 0..20 {
        fleet.watch(50);
        assert!(round(&fleet, x) + 2 >= round(&fleet, fleet.lead()));
    }
    fleet.finish();
}

#[test]
fn polls_go_through_deputies_when_every_head_drops_them() {
    let mut fleet = Fleet::busy();
    let heads = fleet.heads();
    fleet.drop_if(move |_, to, message| {
        heads.contains(&to) && matches!(message, Message::Poll { .. } | Message::PollRow(_))
    });
    fleet.watch(3000);
    let log = fleet.watch(1000);
    assert!(count(&log, None, "PollResult") > 4 * MEMBERS);
    assert_eq!(count(&log, None, "Plea"), 0);
    fleet.finish();
}

#[test]
fn a_scanner_that_its_first_portals_ignore_finds_another() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    let deaf: Vec<_> = fleet.grid.portals(fleet.grid.block_of(x)).take(4).collect();
    let is_poll = |message: &Message| matches!(message, Message::Poll { .. });
    fleet.drop_if(move |from, to, message| from == x && deaf.contains(&to) && is_poll(message));
    fleet.watch(3000);
    let log = fleet.watch(1000);
    assert!(count(&log, Some(x), "Poll") > 0);
    assert_eq!((count(&log, Some(x), "Ask"), count(&log, Some(x), "Plea")), (0, 0));
    fleet.finish();
}

#[test]
fn a_scanner_that_every_portal_and_the_lead_ignore_asks_the_voters() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    fleet.drop_if(move |from, _, message| {
        from == x && matches!(message, Message::Poll { .. } | Message::Ask(..))
    });
    fleet.watch(3000);
    assert!(count(&fleet.watch(1000), Some(x), "Plea") > 0);
    fleet.finish();
}

#[test]
fn a_lead_that_censors_is_replaced_though_voters_hear_the_pleas_at_different_times() {
    let mut fleet = Fleet::busy();
    let victim = fleet.corrupt("censor-slot").dupes()[0];
    let lead = fleet.lead();
    // Only pleas show the entry. Half of the voters hear only the first, and that late.
    fleet.world.filter(move |parcel, to| match parcel.message {
        Message::Bundle { .. } if parcel.from == victim => Verdict::Drop,
        Message::Plea(_) if parcel.from == victim && to % 2 == 0 => Verdict::Hold,
        _ => Verdict::Pass,
    });
    while count(&fleet.watch(10), Some(victim), "Plea") == 0 {}
    fleet.watch(500);
    fleet.drop_if(move |from, to, message| {
        from == victim && to % 2 == 1 && matches!(message, Message::Plea(_))
    });
    fleet.world.release();
    fleet.drop_if(move |from, _, message| {
        from == victim && matches!(message, Message::Plea(_) | Message::Bundle { .. })
    });
    assert_eq!(fleet.lead(), lead);
    fleet.watch(1200);
    assert_ne!(fleet.lead(), lead);
}

#[test]
fn leads_that_censor_are_replaced_though_no_plea_is_heard() {
    let mut fleet = Fleet::busy();
    let plot = fleet.corrupt("censor-slot");
    fleet.drop_if(|_, _, message| matches!(message, Message::Plea(_)));
    fleet.watch(5000);
    assert!(!plot.liars().contains(fleet.lead()));
    fleet.finish();
}

#[test]
fn a_lead_that_cuts_no_wave_is_replaced_before_any_update_is_overdue() {
    let mut fleet = Fleet::busy();
    let lead = fleet.lead();
    fleet.corrupt("stall");
    let log = fleet.watch(250);
    assert!(calls(&log).any(|call| call.proposer != lead && call.certificate.ballot.term > 0));
}

#[test]
fn an_entry_that_only_the_lead_lacks_is_handed_to_it_and_it_stays() {
    let mut fleet = Fleet::busy();
    let (lead, x) = (fleet.lead(), fleet.bystander());
    fleet.drop_if(move |from, to, message| {
        let has_entry = wire::entries(message).iter().any(|entry| entry.slot == x);
        to == lead && has_entry && (from == x || !matches!(message, Message::Offer(_)))
            || matches!(message, Message::Plea(_))
    });
    let before = fleet.world.status(0).unwrap().round;
    assert!(count(&fleet.watch(4000), None, "Offer") > 0);
    assert!(fleet.world.status(0).unwrap().round > before + 20);
    assert_eq!(fleet.lead(), lead);
    fleet.finish();
}

#[test]
fn lying_owners_and_relays_do_not_turn_voters_against_the_lead() {
    let mut fleet = Fleet::busy();
    let lead = fleet.lead();
    fleet.corrupt("bad-signature+bad-delta+withhold+stale-seq+bloat+swallow+skim+corrupt");
    fleet.watch(8000);
    assert_eq!(fleet.lead(), lead);
    fleet.finish();
}

#[test]
fn a_replayed_call_is_not_answered() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    let is_relayed = |parcel: &Arc<Parcel>| {
        fleet.grid.row_of(parcel.from) == fleet.grid.row_of(x)
            && matches!(parcel.message, Message::Call(_, Route::FromHead { .. }))
            && wire::proposal(&parcel.message).is_some()
    };
    fleet.world.transport.log = Some(Vec::new());
    fleet.world.run_for(ms(200)).unwrap();
    let old = fleet.world.transport.log.take().unwrap().into_iter().find(is_relayed).unwrap();
    let topic = wire::call(&old.message).unwrap().body.topic(&fleet.world.roster).unwrap();
    fleet.watch(400);
    fleet.world.deliver(x.into(), &old);
    let log = fleet.watch(50);
    assert!(!log.iter().filter_map(|it| wire::signatures(&it.message)).any(|(it, _)| it == topic));
}

#[test]
fn no_node_waits_for_a_lead_that_keeps_its_certificates_back() {
    for lie in ["dawdle", "hide"] {
        let mut fleet = Fleet::busy();
        let plot = fleet.corrupt(lie);
        assert!(plot.liars().contains(fleet.lead()));
        let round = |fleet: &Fleet, id: NodeId| fleet.world.status(id.into()).unwrap().round;
        let first = round(&fleet, fleet.lead());
        for _ in 0..200 {
            let certified = round(&fleet, fleet.lead());
            fleet.watch(5);
            let behind = plot.dupes().into_iter().filter(|id| round(&fleet, *id) < certified);
            assert_eq!(Vec::from_iter(behind), [0; 0], "{lie}, in round {certified}");
        }
        assert!(round(&fleet, fleet.lead()) > first + 5);
        fleet.finish();
    }
}

#[test]
fn leads_that_stay_just_inside_the_timeout_are_replaced() {
    let mut fleet = Fleet::busy();
    // Only where heads cannot make certificates does such a lead delay anyone.
    let mut proposers = BTreeMap::new();
    let roster = fleet.world.roster.clone();
    fleet.drop_if(move |_, to, message| {
        let call = wire::call(message);
        proposers.extend(call.and_then(|call| Some((call.body.topic(&roster)?, call.proposer))));
        matches!(message, Message::Sum { topic, .. } if proposers.get(topic) != Some(&to))
    });
    let liars = fleet.corrupt("dawdle").liars();
    assert!(liars.contains(fleet.lead()));
    fleet.watch(6000);
    assert!(!liars.contains(fleet.lead()));
    fleet.finish();
}

#[test]
fn false_accusers_are_named_and_their_votes_still_count() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("slander").liars();
    let (heads, lead) = (fleet.heads(), fleet.lead());
    fleet.watch(2000);
    let status = fleet.world.status(fleet.grid.row_members(0)[0].into()).unwrap();
    assert!(!status.shunned.is_empty() && status.unread.is_empty(), "{status:?}");
    let log = fleet.watch(1000);
    let signers = &calls(&log).last().unwrap().certificate.votes.signers;
    assert!(!signers.is_disjoint(&liars));
    assert_eq!((fleet.heads(), fleet.lead(), count(&log, None, "Plea")), (heads, lead, 0));
    fleet.finish();
}

#[test]
fn a_member_that_all_shun_is_still_served_and_troubles_no_one() {
    let mut fleet = Fleet::busy();
    let x = fleet.bystander();
    let mut forged = calls(&fleet.watch(100)).last().unwrap().certificate.clone();
    forged.ballot.round += 100;
    fleet.world.watch.dishonest.insert(x);
    let others = Vec::from_iter((0..MEMBERS as NodeId).filter(|id| *id != x));
    fleet.world.send(x.into(), &others, Message::Certificate(Box::new(forged)));
    fleet.watch(1000);
    assert_eq!(fleet.world.status(fleet.lead().into()).unwrap().unread, [x]);
    assert_eq!(count(&fleet.watch(2000), Some(x), "Plea"), 0);
    let now = fleet.world.now();
    assert!(fleet.world.clients.pending().all(|(_, op)| now < op.start + ms(500)));
    fleet.finish();
}

#[test]
fn owners_that_equivocate_are_neither_heads_nor_portals() {
    let mut fleet = Fleet::busy();
    let before = fleet.heads();
    let liars = fleet.corrupt("equivocate").liars();
    assert!(before.iter().any(|head| liars.contains(*head)));
    fleet.watch(2000);
    assert!(fleet.heads().iter().all(|head| !liars.contains(*head)));
    let log = fleet.watch(500);
    assert!(liars.iter().all(|liar| count(&log, Some(liar), "PollResult") == 0));
    fleet.finish();
}

#[test]
fn asks_without_end_add_few_ballots_to_the_waves() {
    let ballots = |fleet: &mut Fleet| {
        let log = fleet.watch(2000);
        let ballots = log.iter().flat_map(|parcel| wire::proposal(&parcel.message));
        ballots.map(|ballot| ballot.challenge).collect::<BTreeSet<_>>().len()
    };
    let mut fleet = Fleet::busy();
    let calm = ballots(&mut fleet);
    fleet.corrupt("flood-asks");
    fleet.watch(2000);
    let flooded = ballots(&mut fleet);
    assert!(flooded <= calm * 5 / 4, "{flooded} ballots, and {calm} without the flood");
    fleet.finish();
}

#[test]
fn a_member_that_alone_has_caught_the_lead_lying_is_not_cut_off() {
    let mut fleet = Fleet::busy();
    let (x, lead) = (fleet.bystander(), fleet.lead());
    let mut forged = calls(&fleet.watch(100)).last().unwrap().certificate.clone();
    forged.ballot.round += 100;
    fleet.world.watch.dishonest.insert(lead);
    fleet.world.send(lead.into(), &[x], Message::Certificate(Box::new(forged)));
    fleet.watch(100);
    assert_eq!(fleet.world.status(x.into()).unwrap().shunned, [lead]);
    fleet.watch(3000);
    let log = fleet.watch(1000);
    assert_eq!(fleet.lead(), lead);
    assert!(count(&log, Some(x), "Share") > 0 && count(&log, Some(x), "WantView") == 0);
    fleet.finish();
}

#[test]
fn a_lead_is_kept_when_polls_are_as_slow_as_its_ballots() {
    let mut fleet = Fleet::busy();
    let lead = fleet.lead();
    // Pings leave out the slowest, but a quorum needs some of these.
    (0..MEMBERS).filter(|pid| pid % 5 < 2).for_each(|pid| fleet.world.network.lag[pid] = ms(10));
    fleet.watch(4000);
    assert_eq!(fleet.lead(), lead);
    fleet.finish();
}

#[test]
fn owners_that_forge_stop_costing_the_lead_its_cuts() {
    let mut fleet = Fleet::busy();
    let (liars, lead) = (fleet.corrupt("bad-signature").liars(), fleet.lead());
    let forgeries = fleet.note_forgeries();
    let reach_lead =
        || forgeries.take().keys().any(|link| !liars.contains(link.0) && link.1 == lead);
    fleet.watch(1000);
    assert!(reach_lead(), "relays check nothing until they are warned");
    fleet.watch(1000);
    assert!(!reach_lead());
    fleet.finish();
}

#[test]
fn a_relay_that_forges_is_left_after_its_warning() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("corrupt").liars();
    let forgeries = fleet.note_forgeries();
    fleet.watch(1000);
    let to_correct = forgeries.take().into_iter().filter(|((_, to), _)| !liars.contains(*to));
    // It takes two waves, and a member that has tried others as bad may come back once.
    let most = to_correct.map(|(_, seqs)| seqs.len()).max().unwrap();
    assert!(most <= 4, "forged entries of {most} waves from one relay");
    fleet.finish();
}

#[test]
fn owners_that_withhold_get_few_batches_of_their_own() {
    let mut fleet = Fleet::busy();
    fleet.corrupt("withhold");
    let log = fleet.watch(3000);
    let is_side = |call: &&Call| matches!(call.body, Body::Vouch { wave: false, .. });
    let sides: BTreeSet<_> = calls(&log).filter(is_side).map(|call| call.serial).collect();
    // Each of three tracks has one every 1.2 s.
    assert!((1..=9).contains(&sides.len()), "{} side batches", sides.len());
    fleet.finish();
}

#[test]
fn the_lead_stops_supplying_a_member_that_keeps_asking_for_the_view() {
    let mut fleet = Fleet::busy();
    let (x, lead) = (fleet.bystander(), fleet.lead());
    let mut views_for = |asks: usize| {
        fleet.world.transport.log = Some(Vec::new());
        for _ in 0..asks {
            fleet.world.send(x.into(), &[lead], Message::WantView(Height::default()));
            fleet.world.run_for(Duration::from_micros(250)).unwrap();
        }
        count(&fleet.world.transport.log.take().unwrap(), Some(lead), "View")
    };
    assert!(views_for(100) > 90);
    views_for(6000);
    assert!(views_for(100) < 20);
    fleet.finish();
}

#[test]
fn values_that_turn_large_together_do_not_share_a_wave() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("bloat").liars();
    let log = fleet.watch(500);
    let relayed = log.iter().filter(|it| it.kind == "Bundle" && !liars.contains(it.from));
    let mut large = BTreeMap::<_, BTreeSet<_>>::new();
    for entry in relayed.flat_map(|it| wire::entries(&it.message)) {
        if entry.value.len() == VALUE_BYTES_MAX {
            large.entry(entry.seq).or_default().insert(entry.slot);
        }
    }
    let most = large.values().map(BTreeSet::len).max().unwrap();
    assert!(most <= liars.len() / 2, "{most} large values for one seq");
    fleet.finish();
}

#[test]
fn where_every_hop_is_slow_the_lead_needs_no_relay() {
    let mut fleet = Fleet::busy();
    fleet.world.network.lag.fill(ms(15));
    fleet.watch(6000);
    let lead = fleet.lead();
    fleet.drop_if(move |_, to, message| {
        to == lead && matches!(message, Message::Bundle { level: 1, .. } | Message::Entries(_))
    });
    let log = fleet.watch(2000);
    let sizes = log.iter().filter_map(|it| wire::batch(&it.message)?.places(MEMBERS));
    assert!(sizes.map(|places| places.len()).min().unwrap() > MEMBERS * 3 / 4);
    assert_eq!(fleet.lead(), lead);
}

#[test]
fn a_source_is_left_even_if_its_gaps_are_filled_for_the_claims() {
    let mut fleet = Fleet::loaded(Fleet::tuned(Tuning { claims_from: 16, ..Tuning::default() }));
    let x = fleet.bystander();
    // The last two rows share a part of the batch.
    let [.., near, own] = fleet.grid.rows() else { panic!("too few rows") };
    let source = fleet.grid.source(x, own, near);
    // A member that has lately lost entries fetches at once for its claim.
    for source in [fleet.grid.source(x, own, &fleet.grid.rows()[0]), source] {
        fleet.drop_if(move |from, to, message| {
            matches!(message, Message::Bundle { .. }) && (from, to) == (source, x)
        });
        fleet.watch(700);
    }
    assert_eq!(count(&fleet.watch(500), Some(x), "WantEntries"), 0);
    fleet.finish();
}

#[test]
fn a_source_that_is_later_than_the_rest_is_left_though_nothing_is_lacking() {
    let mut fleet = Fleet::busy();
    fleet.world.clients.loads.iter_mut().for_each(|load| load.updates_per_second = 50.0);
    let x = fleet.bystander();
    let source = fleet.grid.source(x, fleet.grid.rows().last().unwrap(), &fleet.grid.rows()[0]);
    assert_eq!(count(&fleet.watch(1000), None, "Subscribe"), 0);
    let is_relayed = |it: &Arc<Parcel>| {
        it.from == source && matches!(it.message, Message::Bundle { level: 1, .. })
    };
    let mut log = Vec::new();
    for _ in 0..10 {
        fleet.world.filter(move |parcel, to| match (parcel.from, to, &parcel.message) {
            (from, to, Message::Bundle { .. }) if (from, to) == (source, x) => Verdict::Hold,
            _ => Verdict::Pass,
        });
        let start = log.len();
        while !log[start..].iter().any(is_relayed) {
            log.extend(fleet.watch(1));
        }
        log.extend(fleet.watch(13));
        fleet.drop_if(|_, _, _| false);
        fleet.world.release();
    }
    assert_eq!(count(&log, Some(x), "WantEntries"), 0);
    assert_eq!(count(&log, Some(x), "Subscribe"), 2, "it leaves one and joins another");
    fleet.finish();
}

#[test]
fn a_relay_that_liars_have_filled_still_takes_those_it_owes() {
    let mut fleet = Fleet::busy();
    let (relays, x) = (fleet.grid.row_members(0).to_vec(), fleet.bystander());
    let default = fleet.grid.source(x, fleet.grid.rows().last().unwrap(), &fleet.grid.rows()[0]);
    for stranger in (0..x).filter(|id| !relays.contains(id)) {
        fleet.world.send(stranger.into(), &relays, Message::Subscribe { on: true });
    }
    fleet.drop_if(move |from, to, message| match message {
        Message::Subscribe { on: false } => from != x,
        Message::Bundle { .. } => (from, to) == (default, x),
        _ => false,
    });
    fleet.watch(3000);
    assert_eq!(count(&fleet.watch(1000), Some(x), "WantEntries"), 0);
    fleet.finish();
}

#[test]
fn large_values_that_are_out_of_turn_stay_out_of_the_waves() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("bloat").liars();
    fleet.watch(1000);
    let log = fleet.watch(1000);
    let is_large = |value: &Bytes| value.len() == VALUE_BYTES_MAX;
    assert!(log.iter().flat_map(|it| wire::entries(&it.message)).any(|it| is_large(&it.value)));
    let large_in = |call: &Call| {
        let Body::Vouch { batch, wave: true, .. } = &call.body else { return None };
        let slots = batch.slots_by_seq.iter().flat_map(|(_, slots)| slots.iter());
        Some(slots.filter(|slot| liars.contains(*slot)).count())
    };
    let most = calls(&log).filter_map(large_in).max().unwrap();
    assert!((1..=liars.len() / 2).contains(&most), "{most} large values in one wave");
    fleet.finish();
}

#[test]
fn a_mute_head_is_soon_replaced_and_no_other_is() {
    let mut fleet = Fleet::busy();
    let (old, lead) = (fleet.heads(), fleet.lead());
    let mute = *old.iter().rfind(|head| **head != lead).unwrap();
    // It still passes on its own share, so the lead hears from it.
    fleet.drop_if(move |from, _, message| {
        from == mute && matches!(message, Message::Call(_, Route::FromHead { .. }))
    });
    fleet.watch(50);
    let new = fleet.heads();
    assert_eq!(Vec::from_iter(old.into_iter().filter(|head| !new.contains(head))), [mute]);
    fleet.finish();
}

#[test]
fn heads_are_kept_while_no_voter_answers() {
    let mut fleet = Fleet::busy();
    let heads = fleet.heads();
    fleet.drop_if(|_, _, message| wire::signatures(message).is_some());
    let log = fleet.watch(1000);
    assert!(calls(&log).count() > 10 && calls(&log).all(|call| call.heads == heads));
}

#[test]
fn heads_find_bad_shares_at_once_and_then_stop_checking() {
    let mut fleet = Fleet::busy();
    let liars = fleet.corrupt("bad-share").liars();
    let is_strict =
        |it: &Arc<Parcel>| matches!(it.message, Message::Call(_, Route::ToHead { strict: true }));
    assert!(fleet.watch(100).iter().any(is_strict));
    let heads = fleet.heads();
    for (row, head) in heads.iter().enumerate().filter(|(_, head)| !liars.contains(**head)) {
        let shunned = fleet.world.status((*head).into()).unwrap().shunned;
        let mut row_liars = fleet.grid.row_members(row).iter().filter(|id| liars.contains(**id));
        assert!(row_liars.all(|id| shunned.contains(id)));
        assert!(shunned.iter().all(|id| liars.contains(*id)));
    }
    fleet.watch(6000);
    assert!(!fleet.watch(1000).iter().any(is_strict));
    fleet.finish();
}

#[test]
fn gaps_in_a_wave_are_fetched_while_its_owners_claim_it() {
    let mut fleet = Fleet::loaded(Fleet::tuned(Tuning { claims_from: 1, ..Tuning::default() }));
    let (x, far_row) = (fleet.bystander(), fleet.grid.row_members(0).to_vec());
    let cut_off = |fleet: &mut Fleet, hides_vouching: bool| {
        let far_row = far_row.clone();
        fleet.drop_if(move |from, to, message| match message {
            Message::Bundle { .. } => to == x && far_row.contains(&from),
            _ => to == x && hides_vouching && wire::batch(message).is_some(),
        });
    };
    cut_off(&mut fleet, false);
    fleet.watch(1000);
    // Now only a call for claims can tell X what it lacks, which is outside its own part.
    cut_off(&mut fleet, true);
    let is_blind_want = |parcel: &Arc<Parcel>| match &parcel.message {
        Message::WantEntries(wanted) if parcel.from == x => {
            wanted.iter().any(|it| it.digest.is_none() && far_row.contains(&it.slot))
        }
        _ => false,
    };
    fleet.watch(100);
    assert!(fleet.watch(500).iter().any(is_blind_want));
}
