//! Lets new connections in, so that no source's crowd delays a newcomer from another.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::account::{Account, Accounts, source_of};
use crate::connection::{Port, converse};
use crate::lobby::Lobby;
use crate::queues::SendQueues;
use crate::server::Capacity;
use crate::sieve::Sieve;
use crate::socket::Socket;
use crate::turns::Turns;

/// A source's line moves up this far each time that those before it have had a turn.
const BATCH: u64 = 32;

pub(crate) struct Entrance {
    port: Port,
    accounts: Arc<Accounts>,
    turns: Turns,
    queues: Arc<Mutex<SendQueues>>,
    lobby: Mutex<Lobby<TcpStream>>,
    waiting_max: usize,
    left_lobby: Notify,
    /// The lock is fair, so the sources take turns.
    door: tokio::sync::Mutex<()>,
}

impl Entrance {
    pub fn new(port: Port, accounts: Arc<Accounts>, waiting_max: usize) -> Arc<Self> {
        let (lobby, (turns, queues, left_lobby, door)) =
            (Mutex::new(Lobby::new()), Default::default());
        Arc::new(Self { port, accounts, turns, queues, lobby, waiting_max, left_lobby, door })
    }

    /// Keeps the kernel's queue short, which takes far less than to hear a connection.
    pub async fn accept(self: &Arc<Self>, listener: &TcpListener) -> Infallible {
        let (mut lines, mut sieve, mut newcomer) = (JoinSet::new(), Sieve::default(), None);
        loop {
            sieve.adjust(listener, newcomer.take(), |source| self.lobby().length_of(source));
            while self.lobby().len() >= self.waiting_max.max(1) && !self.shed() {
                self.left_lobby.notified().await;
            }
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted,
                () = self.left_lobby.notified(), if sieve.is_on() => continue,
            };
            match accepted {
                Ok((stream, address)) => {
                    let source = source_of(address.ip());
                    newcomer = Some(source);
                    if self.lobby().push(source, stream) {
                        while lines.try_join_next().is_some() {}
                        lines.spawn(self.clone().serve_line(source));
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    tokio::time::sleep(Duration::from_millis(250)).await;
                }
            }
        }
    }

    /// Refuses one of a crowd, unless a client with a token may be among it. A lobby that is short
    /// of descriptors would take a mere burst for a crowd.
    fn shed(&self) -> bool {
        let ledger = self.accounts.ledger();
        let may_lose =
            |source| self.waiting_max == Capacity::MAX.waiting && !ledger.is_known(source);
        self.lobby().shed(may_lose).map(|stream| stream.set_zero_linger()).is_some()
    }

    /// Newcomers come no faster than they are heard, or they would displace each other unheard.
    async fn serve_line(self: Arc<Self>, source: IpAddr) {
        let lane = self.turns.lane(source);
        for admitted in 0.. {
            if self.lobby().end_if_empty(source) {
                return;
            }
            if admitted % BATCH == 0 {
                drop(lane.lock().await);
            }
            let _door = self.door.lock().await;
            let stream = self.lobby().pop(source).expect("a line's only one is not shed");
            self.left_lobby.notify_one();
            let account = self.accounts.admit(source).await;
            let socket = Socket::new(stream, account.clone(), self.queues.clone());
            let connection = Box::pin(connect(socket, self.port.clone(), account.clone()));
            let (entrance, lane) = (self.clone(), lane.clone());
            tokio::spawn(async move {
                account.run(entrance.turns.pace(&account, &lane, connection)).await
            });
            self.turns.follow_newcomers().await;
        }
    }

    fn lobby(&self) -> MutexGuard<'_, Lobby<TcpStream>> {
        self.lobby.lock().expect("nothing panics under this lock")
    }
}

async fn connect(socket: io::Result<Socket>, port: Port, account: Account) -> io::Result<()> {
    let (mut socket, tls) = (socket?, port.protection.borrow().tls.clone());
    match tls {
        Some(tls) => {
            let stream = Box::pin(tls.accept(&mut socket)).await?;
            Box::pin(converse(stream, port, account)).await;
        }
        None => Box::pin(converse(&mut socket, port, account)).await,
    }
    socket.close().await;
    Ok(())
}
