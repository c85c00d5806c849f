//! How a light site behaves when every voter is gone.

use super::*;
use crate::crypto::Digest;
use crate::roster::{GuestEdit, GuestKeys, Limits};

/// The times of its dials in five minutes, each of which is refused at once. It was last served at the start.
fn dials_among(sites: u32) -> Vec<Time> {
    dials_of(sites, false)
}

fn dials_of(sites: u32, do_connect: bool) -> Vec<Time> {
    let keys = SecretKeys::stand_in(31, 0);
    let others = (1..sites).map(|it| Digest::plain(&it.to_le_bytes()).0);
    let others = others.map(|key| GuestKeys { signing: key, exchange: key });
    let all = [(&keys.public()).into()].into_iter().chain(others).collect();
    let roster = Roster::stand_in_with(31, 1, vec![GuestEdit::Admit(all, Some(Limits::default()))]);
    let mut guest = Guest::new(roster.0.into(), 31, keys, [0; 32]);
    let (mut now, mut dials) = (Time::ZERO, Vec::new());
    guest.served_at = Some(now);
    while now < Time::from_secs(300) {
        guest.advance(now);
        let before = dials.len();
        while let Some(output) = guest.poll_output() {
            if let GuestOutput::Dial { link, .. } = output {
                dials.push(now);
                do_connect.then(|| guest.handle_part(now, link));
                guest.handle_closed(link);
            }
        }
        now = if dials.len() > before { now } else { guest.deadline() };
    }
    dials
}

#[test]
fn an_idle_site_of_a_large_crowd_keeps_to_its_rhythm_and_dials_rarely() {
    let (few, many) = (dials_among(100), dials_among(100_000));
    assert!(few[0] < Time::from_secs(1) && few.len() > 1000, "{:?}, {}", few[0], few.len());
    assert_eq!(many[0], IDLE_POLL_EVERY);
    assert!(many.len() < 100, "{}", many.len());
    assert!(many.windows(2).all(|it| it[1] - it[0] < Duration::from_secs(10)));
}

/// Each voter takes the connection, and closes it for want of room.
#[test]
fn a_crowd_that_is_turned_away_dials_about_as_fast_as_it_can_be_seated() {
    const SITES: u32 = 12_400;
    let (refused, turned_away) = (dials_of(SITES, false), dials_of(SITES, true));
    let each_second = |dials: &[Time]| dials.len() as u32 * SITES / 300;
    let seated = 31 * 100;
    assert!(each_second(&refused) > seated * 4, "{}", each_second(&refused));
    assert!((seated / 2..seated * 3 / 2).contains(&each_second(&turned_away)), "{turned_away:?}");
}
