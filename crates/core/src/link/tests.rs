use super::*;

const BYTES: usize = 50_000;

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn write_to_six(link: &mut Link, at: Time, bytes: usize) {
    (0..6).for_each(|peer| link.note_written(at, peer, bytes, Duration::ZERO));
}

/// Only the first `late` peers have yet to acknowledge.
fn look(link: &mut Link, at: Time, late: NodeId, is_refused: bool) -> Room {
    link.look(at, |peer| Reading {
        unacknowledged: if peer < late { BYTES } else { 0 },
        round_trip: ms(16),
        is_refused,
    });
    link.told
}

#[test]
fn a_queue_is_reported_while_it_grows_and_until_it_has_drained() {
    let mut link = Link::default();
    write_to_six(&mut link, ms(0), BYTES);
    let delays = [(90, 6), (600, 6), (1100, 3), (1200, 0)]
        .map(|(at, late)| look(&mut link, ms(at), late, false).delay);
    assert_eq!(delays, [0, 500, 1000, 0].map(ms));
    assert_eq!(link.deadline(), None);
}

#[test]
fn neither_a_few_slow_peers_nor_unread_sockets_nor_a_pause_pass_for_a_queue() {
    for (late, is_refused) in [(2, false), (6, true), (0, false)] {
        let mut link = Link::default();
        write_to_six(&mut link, ms(0), BYTES);
        assert_eq!(look(&mut link, ms(3000), late, is_refused), Room::default());
    }
}

#[test]
fn only_bulk_that_passes_much_faster_shows_that_the_link_has_cleared() {
    let mut link = Link::default();
    write_to_six(&mut link, ms(0), BYTES);
    look(&mut link, ms(500), 6, false);
    assert!(!look(&mut link, ms(3000), 0, false).has_cleared);
    for (at, bytes) in [(4000, 100), (5000, BYTES)] {
        write_to_six(&mut link, ms(at), bytes);
        assert_eq!(look(&mut link, ms(at + 100), 0, false).has_cleared, bytes == BYTES);
    }
}
