//! A fleet of over 100 that starts all at once makes no storm. Times are simulated, so runs repeat exactly.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use stillframe_core::Message;
use stillframe_core::message::{Read, Want};
use stillframe_sim::load::{Load, ValueKind};
use stillframe_sim::{Setup, Verdict, World, ms};

const MEMBERS: usize = 200;
const SECONDS: usize = 4;

/// While nothing is answered, as when every processor is full, each member sends only so much.
#[test]
fn members_that_hear_nothing_after_a_blackout_ask_little() {
    let mut setup = Setup { grain: ms(1), ..Setup::new(MEMBERS) };
    setup.tuning.code_from_bytes = 1;
    let mut world = World::new(setup);
    world.clients.loads.fill(Load { values: ValueKind::Random(100), ..Load::default() });
    world.start_all();
    world.run_for(ms(1500)).unwrap();
    world.serve(&Vec::from_iter(0..MEMBERS)).unwrap();
    (0..MEMBERS).for_each(|pid| world.crash(pid));

    let sent = Rc::<RefCell<BTreeMap<&str, usize>>>::default();
    let counted = sent.clone();
    world.filter(move |parcel, _| {
        let kind = match &parcel.message {
            Message::Read(Read::Poll(_)) => "polls",
            Message::Read(Read::Question { .. }) => "questions",
            Message::Inquiry(_) => "inquiries",
            Message::Want { want: Want::Shard(_), .. } => "shards",
            _ => "others",
        };
        *counted.borrow_mut().entry(kind).or_default() += 1;
        Verdict::Drop
    });
    world.clients.loads.fill(Load { scans_per_second: 5.0, ..Load::default() });
    world.start_all();
    world.run_for(ms(1000) * SECONDS as u32).unwrap();
    let rates = ["polls", "questions", "inquiries", "shards"]
        .map(|kind| sent.borrow().get(kind).map_or(0, |count| count / MEMBERS / SECONDS));
    // With none of the ways in which a large fleet holds back, they are 59, 580, 646 and 284.
    let limits = [70, 150, 130, 170];
    assert!(rates.iter().zip(limits).all(|(rate, most)| (1..=most).contains(rate)), "{rates:?}");

    world.filter(|_, _| Verdict::Pass);
    world.clients.loads.fill(Load::default());
    let (healed_at, all) = (world.now(), Vec::from_iter(0..MEMBERS));
    world.serve(&all).unwrap();
    world.check_timeouts(&all, healed_at).unwrap();
}
