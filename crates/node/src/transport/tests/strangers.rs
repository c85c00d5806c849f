//! What a key that no roster lists can make a node hold.

use super::*;
use crate::transport::Tls;
use crate::transport::visit::STRANGER_BYTES_MAX;

#[test]
fn a_strangers_long_frames_are_not_kept_and_its_word_is_still_answered() {
    let mut ends = ends(1);
    let bytes = 4 * STRANGER_BYTES_MAX;
    ends[0].transport.directory.frame_bytes_max = bytes;
    ends[0].transport.upkeep_at += Duration::from_secs(3600);
    let socket = TcpStream::connect(ends[0].config.peer_listen).unwrap();
    socket.set_nonblocking(true).unwrap();
    let session = Tls::new(&ends[0].config.roster, &keys(99)).unwrap().dial().unwrap();
    let mut stream =
        Stream::new(mio::net::TcpStream::from_std(socket), session, Instant::now()).unwrap();
    stream.greet(&ends[0].transport.greeter.greeting(None, Control)).unwrap();
    // A message, and then a word.
    [3, 0xff].into_iter().for_each(|first| stream.greet(&vec![first; bytes]).unwrap());
    let mut heard = Vec::new();
    run_until(&mut ends, |ends| {
        assert!(ends[0].transport.inbox_bytes < STRANGER_BYTES_MAX);
        _ = stream.session.complete_io(&mut stream.socket);
        _ = stream.session.reader().read_to_end(&mut heard);
        heard.ends_with(&[3, 0, 0, 0, 0xff, 1, 0]) && !stream.session.wants_write()
    });
    assert_eq!(ends[0].refusals(), 0);
}
