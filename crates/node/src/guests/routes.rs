//! How a guest reaches a voter: at which address, and with packets of what size.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Error, Result};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use futures_util::{FutureExt, StreamExt, stream};
use socket2::SockRef;
use stillframe_config::replace_text;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::transport::{LEAST_SEGMENT_BYTES, SAFE_SEGMENT_BYTES, saved_addresses};

/// Each of a voter's addresses has this much of a start on the next, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);
/// After so many connections on end have brought no full packet, the path may be losing those.
const UNPROVEN_MAX: u32 = 4;
/// So many are remembered for one host. Stale ones each put a new one off by [`HEAD_START`].
const ADDRESSES_MAX: usize = 4;
/// So many names are looked up at once, each on a thread.
const LOOKUPS_MAX: usize = 8;

pub struct Routes {
    /// By host name: where a voter last proved its key, and then where DNS last said that it is.
    known: RefCell<BTreeMap<String, Vec<IpAddr>>>,
    /// Keeps that across a restart, in the form that a voter does.
    file: PathBuf,
    /// Keeps its writes in order.
    saving: Arc<Mutex<()>>,
    unproven: Cell<u32>,
}

impl Routes {
    pub fn new(file: PathBuf) -> Self {
        let (known, saving) = (saved_addresses(&file).into(), Arc::default());
        Self { known, file, saving, unproven: Cell::new(0) }
    }

    /// Says whether `change` made a difference to the host's addresses.
    fn edit(&self, host: &str, change: impl FnOnce(&mut Vec<IpAddr>)) -> bool {
        let mut known = self.known.borrow_mut();
        let ips = known.entry(host.into()).or_default();
        let before = ips.clone();
        change(ips);
        *ips != before
    }

    fn save(&self) {
        let line = |(host, ips): (&String, &Vec<_>)| {
            ips.iter().fold(host.clone(), |line, ip| format!("{line} {ip}")) + "\n"
        };
        let text = String::from_iter(self.known.borrow().iter().map(line));
        let (file, saving) = (self.file.clone(), self.saving.clone());
        tokio::spawn(async move {
            let _turn = saving.lock().await;
            let write = move || {
                file.parent().map(std::fs::create_dir_all);
                replace_text(&file, &text)
                    .inspect_err(|it| tracing::warn!("a restart will need DNS: {it:#}"))
            };
            tokio::task::spawn_blocking(write).await
        });
    }

    /// Looks up all the voters' `names`, since DNS may be down by the time that one of them is needed.
    pub async fn learn<Found: Iterator<Item = SocketAddr>>(
        &self,
        names: Vec<String>,
        lookup: impl AsyncFn(String) -> Result<Found>,
    ) {
        let learn_one = async |name: &String| {
            let found = BTreeSet::from_iter(lookup(name.clone()).await.ok()?.map(|it| it.ip()));
            Some(self.edit(name.rsplit_once(':')?.0, |ips| {
                // A wrong answer must not erase the address that has worked.
                let first = ips.first().copied();
                ips.truncate(1);
                ips.extend(found.into_iter().filter(|ip| Some(*ip) != first));
                ips.truncate(ADDRESSES_MAX);
            }))
        };
        let hosts = names.iter().filter(|it| it.parse::<SocketAddr>().is_err());
        let changes: Vec<_> =
            stream::iter(hosts).map(&learn_one).buffer_unordered(LOOKUPS_MAX).collect().await;
        if changes.contains(&Some(true)) {
            self.save();
        }
    }

    /// Tries the addresses that it knows, which need no DNS, and then those that `lookup` finds.
    pub async fn race<T>(
        &self,
        name: &str,
        lookup: impl Future<Output = Result<impl Iterator<Item = SocketAddr>>>,
        greet: impl AsyncFn(SocketAddr) -> Result<T>,
    ) -> Result<T> {
        let (host, port) = name.rsplit_once(':').unwrap_or_default();
        let ips = self.known.borrow().get(host).cloned().unwrap_or_default();
        let at_port = |ip| Some(SocketAddr::new(ip, port.parse().ok()?));
        let known = Vec::from_iter(ips.into_iter().flat_map(at_port));
        let attempt = async |place: u32, address| {
            sleep(HEAD_START * place).await;
            Ok::<_, Error>((address, greet(address).await?))
        };
        let found = async {
            let new = (known.len() as u32..).zip(lookup.await?.filter(|it| !known.contains(it)));
            let attempts = Vec::from_iter(new.map(|(place, it)| attempt(place, it).boxed_local()));
            if attempts.is_empty() {
                return Err(Error::other("its name has no further address"));
            }
            Ok(select_ok(attempts).await?.0)
        };
        let first = (0..).zip(&known).map(|(place, it)| attempt(place, *it).boxed_local());
        let ((address, stream), _) = select_ok(first.chain([found.boxed_local()])).await?;
        let put_first = |ips: &mut Vec<_>| {
            ips.retain(|ip| *ip != address.ip());
            ips.insert(0, address.ip());
            ips.truncate(ADDRESSES_MAX);
        };
        if name.parse::<SocketAddr>().is_err() && self.edit(host, put_first) {
            self.save();
        }
        Ok(stream)
    }

    /// Tunnels and cellular networks lose large packets without a word. The size that is offered holds both ways.
    pub async fn connect(&self, address: SocketAddr) -> Result<TcpStream> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        let is_narrow = self.unproven.get() >= UNPROVEN_MAX;
        let bytes = if is_narrow { LEAST_SEGMENT_BYTES } else { SAFE_SEGMENT_BYTES };
        SockRef::from(&socket).set_tcp_mss(bytes)?;
        socket.connect(address).await.inspect(|_| self.unproven.update(|it| it.saturating_add(1)))
    }

    /// A message of `bytes` has come on a connection with segments of that size.
    pub fn note_message(&self, segment_bytes: u32, bytes: usize) {
        if segment_bytes > LEAST_SEGMENT_BYTES && bytes > segment_bytes as usize {
            self.unproven.set(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::net::TcpListener;

    use super::*;

    type Found = Result<std::vec::IntoIter<SocketAddr>>;

    fn at(host: u8) -> SocketAddr {
        ([127, 0, 0, host], 0).into()
    }

    /// Every address but `live` swallows what it is sent.
    async fn reaches(routes: &Routes, lookup: impl Future<Output = Found>, live: u8) -> bool {
        let greet = async |address| if address == at(live) { Ok(()) } else { pending().await };
        let race = tokio::time::timeout(HEAD_START * 10, routes.race("quay:0", lookup, greet));
        matches!(race.await, Ok(Ok(())))
    }

    #[tokio::test(start_paused = true)]
    async fn a_voter_is_reached_at_its_second_address_without_dns_and_after_a_move() {
        let folder = tempfile::tempdir().unwrap();
        let routes = Routes::new(folder.path().join("addresses"));
        assert!(reaches(&routes, ready(Ok(vec![at(1), at(2)].into_iter())), 2).await);
        assert!(reaches(&routes, ready(Err(Error::other("DNS is down"))), 2).await);
        // A paused clock moves only once the file has been written.
        sleep(HEAD_START).await;
        let routes = Routes::new(routes.file);
        assert!(reaches(&routes, pending(), 2).await);
        assert!(reaches(&routes, ready(Ok(vec![at(3)].into_iter())), 3).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_voter_that_was_never_dialled_is_reached_without_dns() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Routes::new(folder.path().join("addresses"));
        for (answer, live) in [(1, 1), (9, 1), (2, 2)] {
            open().learn(vec!["quay:0".into()], async |_| Ok([at(answer)].into_iter())).await;
            sleep(HEAD_START).await;
            assert!(reaches(&open(), pending(), live).await, "after the answer {answer}");
        }
    }

    #[tokio::test]
    async fn packets_fit_a_tunnel_and_shrink_while_no_full_one_arrives() {
        let (routes, listener) =
            (Routes::new(PathBuf::new()), TcpListener::bind(at(1)).await.unwrap());
        let voters_segment_bytes = async || {
            let _own = routes.connect(listener.local_addr().unwrap()).await.unwrap();
            SockRef::from(&listener.accept().await.unwrap().0).tcp_mss().unwrap()
        };
        for _ in 0..UNPROVEN_MAX {
            let bytes = voters_segment_bytes().await;
            assert!((LEAST_SEGMENT_BYTES + 1..=SAFE_SEGMENT_BYTES).contains(&bytes), "{bytes}");
        }
        routes.note_message(LEAST_SEGMENT_BYTES, 2000);
        assert!(voters_segment_bytes().await <= LEAST_SEGMENT_BYTES);
        routes.note_message(SAFE_SEGMENT_BYTES, 2000);
        assert!(voters_segment_bytes().await > LEAST_SEGMENT_BYTES);
    }
}
