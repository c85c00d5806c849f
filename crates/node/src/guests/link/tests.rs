//! What a light site reads from a gateway that the test plays.

use stillframe_core::lattice::{Certificate, Path};
use stillframe_core::message::feed::Down;
use stillframe_core::roster::{GuestEdit, Limits, Listing};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::task::LocalSet;
use tokio_rustls::TlsAcceptor;

use super::*;
use crate::testing::{configs, keys};

/// Whether a light site among so many is given the message, or else hangs up.
async fn takes(light_sites: usize, message: impl FnOnce(&Roster) -> ToGuest) -> bool {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = configs(&[listener.local_addr().unwrap()]).remove(0);
    let sites = (1..=light_sites).map(|seed| (&keys(seed).public()).into()).collect();
    let guests = vec![GuestEdit::Admit(sites, Some(Limits::default()))];
    let listing = Listing { guests, ..config.roster.listing().clone() };
    let roster = Arc::new(Roster::new(listing, None).unwrap());
    let mut core = Guest::new(roster.clone(), 1, keys(1), [0; 32]);
    let (routes, metrics) = (Routes::new("".into()), PeerMetrics::new(&mut Default::default()));
    let (dialler, mut arrived) = Dialler::of_guest(&core, &keys(1), routes, metrics).unwrap();
    let _link = Rc::new(dialler).dial(0, Callee::of(&roster, 0));
    let (tls, message) = (Tls::new(&roster, &keys(0)).unwrap().server, message(&roster));
    tokio::task::spawn_local(async move {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_u16().await.unwrap();
        let mut stream = TlsAcceptor::from(tls).accept(socket).await.unwrap();
        frames::write(&mut stream, [message]).await.ok();
        stream.read_u8().await.ok();
    });
    loop {
        match arrived.recv().await.unwrap() {
            (_, Arrival::Message(_)) => return true,
            (_, Arrival::Closed) => return false,
            (link, other) => other.hand_to(&mut core, Time::ZERO, link),
        }
    }
}

#[tokio::test]
async fn a_light_site_takes_only_kinds_that_it_uses_and_lengths_that_its_roster_allows() {
    let long_path = |roster: &Roster| ToGuest::View {
        number: 0,
        certificate: Certificate::genesis(roster).into(),
        path: Path { gaps: vec![0; TO_ANY_GUEST_BYTES_MAX + 10_000], siblings: Vec::new() },
        marks: Vec::new(),
    };
    let cases = async {
        [
            takes(500, long_path).await,
            takes(10, long_path).await,
            takes(10, |_| ToGuest::Unlisted(0)).await,
            takes(10, |_| Down::Cells { cells: Vec::new(), receipt: None }.into()).await,
        ]
    };
    assert_eq!(LocalSet::new().run_until(cases).await, [true, false, true, false]);
}
