//! Looks up host names without blocking the driver.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::Waker;

use stillframe_config::Address;

/// Each lookup has a thread while it lasts, so that a name that hangs delays no other.
const LOOKUPS_MAX: usize = 64;

type Answer<K> = (K, io::Result<Vec<SocketAddr>>);

pub struct Resolver<K> {
    sender: Sender<Answer<K>>,
    answers: Receiver<Answer<K>>,
    running: usize,
    waker: Waker,
}

impl<K: Send + 'static> Resolver<K> {
    pub fn new(waker: Waker) -> Self {
        let (sender, answers) = channel();
        Self { sender, answers, running: 0, waker }
    }

    pub fn is_full(&self) -> bool {
        self.running >= LOOKUPS_MAX
    }

    pub fn look_up(&mut self, key: K, Address { host, port }: Address) -> io::Result<()> {
        let (sender, waker) = (self.sender.clone(), self.waker.clone());
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            let answer = (host, port).to_socket_addrs().map(|found| {
                // IPv4 first, since that is where a node with a host name listens by default.
                let mut found: Vec<_> = found.collect();
                found.sort_by_key(SocketAddr::is_ipv6);
                found
            });
            sender.send((key, answer)).ok();
            waker.wake();
        })?;
        self.running += 1;
        Ok(())
    }

    pub fn poll(&mut self) -> Option<Answer<K>> {
        self.answers.try_recv().ok().inspect(|_| self.running -= 1)
    }
}
