//! Guests dial the same port as peers.

use stillframe_core::message::guest::KNOCK;

use super::*;

#[test]
fn a_peer_behind_a_crowd_of_guests_is_accepted_in_the_first_turn() {
    let mut ends = ends(1);
    let (door, inside) = tokio::sync::mpsc::channel(200);
    ends[0].transport.add_door(KNOCK, door);
    let dial = |first: &[u8]| {
        let mut socket = TcpStream::connect(ends[0].config.peer_listen).unwrap();
        socket.write_all(first).map(|()| socket).unwrap()
    };
    let (_guests, peer) = ([&KNOCK[..]; 100].map(dial), dial(b""));
    ends[0].transport.wait(Instant::now()).unwrap();
    let mut accepted = ends[0].transport.connections.iter().map(|(_, it)| it.remote);
    assert!(accepted.any(|it| it == peer.local_addr().unwrap()) && inside.len() > 50);
}
