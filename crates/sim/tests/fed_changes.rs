//! What a change of the roster costs a follower. Times are simulated.

use stillframe_core::Roster;
use stillframe_core::crypto::{Digest, SecretKeys};
use stillframe_core::message::WIRE_VERSION;
use stillframe_core::roster::{Edit, GuestEdit, GuestKeys, Limits};
use stillframe_sim::guests::{Crowd, Visitor, Wish};
use stillframe_sim::load::Load;
use stillframe_sim::{Setup, World, ms};

fn followers(world: &mut World) -> impl Iterator<Item = &mut Visitor> {
    let all = world.guests.iter_mut().flat_map(|it| &mut it.visitors);
    all.filter(|it| it.roster.is_follower(it.id))
}

/// Has each follower scan, and returns the most that any has been sent so far.
fn scan(world: &mut World) -> usize {
    followers(world).for_each(|it| it.wishes.push(Wish::Scan));
    world.run_for(ms(2000)).unwrap();
    world.drain_guests().unwrap();
    assert!(followers(world).all(|it| it.timeouts.is_empty()));
    followers(world).map(|it| it.traffic.1).max().unwrap()
}

fn admission(roster: &Roster, count: u32) -> Edit {
    let keys = (0..count).map(|at| Digest::plain(&(roster.number() << 16 | at).to_le_bytes()).0);
    let keys = keys.map(|key| GuestKeys { signing: key, exchange: key }).collect();
    Edit::Guests(GuestEdit::Admit(keys, Some(Limits { value_bytes: 0, gap_ms: u32::MAX })))
}

#[test]
fn a_follower_keeps_its_view_across_changes() {
    // With so many absent homes, a follower that scans only the main slots is fed only those.
    for (absent, main_share) in [(0, 0.0), (100, 0.0), (100, 1.0)] {
        let mut world = World::new(Setup { wire_version: WIRE_VERSION, ..Setup::new(16) });
        let crowd = Crowd { followers: 3, absent, main_share, per_second: 0.0, ..Crowd::default() };
        world.admit_guests(Crowd { followers_load: Load::default(), ..crowd });
        let values = stillframe_sim::load::ValueKind::Random(2048);
        world.clients.loads.fill(Load { updates_per_second: 5.0, values, ..Load::default() });
        world.start_all();
        world.run_for(ms(3000)).unwrap();
        world.clients.loads.fill(Load::default());
        world.run_for(ms(2000)).unwrap();
        let (mut roster, mut sent) = (world.roster.clone(), scan(&mut world));
        for count in [3, 0, 3] {
            let change = roster.propose(vec![admission(&roster, count)]);
            roster =
                roster.follow(&[change.sign(&SecretKeys::from_seed(&[0; 32]))]).unwrap().into();
            world.submit(0, &roster);
            world.run_for(ms(3000)).unwrap();
            let before = std::mem::replace(&mut sent, scan(&mut world));
            assert!(followers(&mut world).all(|it| it.roster.number() == roster.number()));
            // A view has 32 KB.
            assert!(sent - before < 24_000, "{} bytes, with {absent} absent", sent - before);
        }
    }
}
