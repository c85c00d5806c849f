//! The bulk thread: it owns the TCP connections, and does their TLS, decoding, unpacking and hashing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use stillframe_core::handover::Note;
use stillframe_core::message::{DecodeError, Lane};
use stillframe_core::{Machine, Message, NodeId, Roster, Unpacked};

use super::Driver;
use super::orders::Order;
use crate::daemon::listen_after_move;
use crate::reads::ForReads;
use crate::transport::{Dial, Sink, Transport};

/// Among this many voters, a wave's messages come a millisecond or two apart. So after one the thread
/// naps, and the next few share a wake-up and a turn of the core.
const NAP_VOTERS_MIN: usize = 256;
const NAP: Duration = Duration::from_millis(2);

pub(super) struct Bulk<'a, P> {
    transport: &'a mut Transport,
    delivery: Delivery<'a, P>,
}

impl<'a, P: Machine> Bulk<'a, P> {
    pub fn new(driver: &'a Mutex<Driver<P>>, transport: &'a mut Transport) -> Self {
        let delivery = Delivery {
            driver,
            roster: transport.roster().clone(),
            has_news: false,
            has_bundles: false,
        };
        Self { transport, delivery }
    }

    /// Runs until the driver has an outcome.
    pub fn run(mut self) {
        let outcome = self.turn_over();
        self.delivery.with(|driver| {
            driver.outcome.get_or_insert(outcome);
            driver.wakes_rounds.wake_by_ref();
        });
    }

    fn turn_over(&mut self) -> Result<()> {
        loop {
            self.transport.receive(&mut self.delivery);
            let Some(orders) = self.delivery.take_orders() else { return Ok(()) };
            orders.into_iter().try_for_each(|order| self.obey(order))?;
            self.transport.flush();
            self.report_dials();
            if std::mem::take(&mut self.delivery.has_bundles)
                && self.delivery.roster.voters().len() >= NAP_VOTERS_MIN
                && !self.transport.is_busy()
                && !self.delivery.has_news
            {
                std::thread::sleep(NAP);
            }
            let upkeep_at = self.transport.upkeep_at();
            self.transport.wait(if self.delivery.has_news { Instant::now() } else { upkeep_at })?;
        }
    }

    pub fn obey(&mut self, order: Order) -> Result<()> {
        let Self { transport, delivery } = self;
        match order {
            Order::Send { parcel, needs_way } => {
                let is_cut_off =
                    |id: &&NodeId| needs_way && transport.cannot_connect(**id, Lane::Bulk);
                for &peer in parcel.to.iter().filter(is_cut_off) {
                    delivery
                        .tell(|it| it.router.handle_unvouched(it.clock.now(), peer, Lane::Bulk));
                }
                transport.send(parcel);
            }
            Order::SetAway { all, new } => transport.set_away(all, &new),
            Order::NoteMet { peer, is_new_process } => transport.note_met(peer, is_new_process),
            Order::NoteMoved(peer, left) => transport.note_moved(peer, left),
            Order::CallBack(peer, lane) => transport.call_back(peer, lane),
            Order::SetRoundTrip(trip) => transport.round_trip = trip,
            Order::SetTidings(tidings) => transport.set_tidings(*tidings),
            Order::ReportVersions(unheard) => {
                let other_versions = transport.other_versions(&unheard);
                delivery.with(|driver| {
                    let roster = &driver.config.roster;
                    if unheard.len() >= roster.quorum().min(roster.peers().len() - 1) {
                        driver.greeter.note_cut_off();
                    }
                    driver.reporter.set_other_versions(other_versions.len());
                    driver.requests.inbox.set_other_versions(other_versions);
                });
            }
            Order::AlsoListen(address) => listen_after_move(transport, address)?,
            Order::ChangeRoster(config) => {
                let old = std::mem::replace(&mut delivery.roster, config.roster.clone());
                transport.change_roster(&old, &config)?;
            }
        }
        Ok(())
    }

    /// Passes on what dialling has shown.
    fn report_dials(&mut self) {
        let Self { transport, delivery } = self;
        for (peer, addresses) in transport.take_addresses() {
            delivery.tell(|driver| driver.to_reads.tell(ForReads::Addresses(peer, addresses)));
        }
        for dial in transport.take_dials() {
            delivery.tell(|Driver { router, clock, config, requests, .. }| match dial {
                Dial::From(peer) => {
                    requests.inbox.note_dialled();
                    router.handle_dialled(clock.now(), peer)
                }
                Dial::Broken => router.handle_upheaval(clock.now()),
                // Without datagrams, a request to be dialled would itself need that connection.
                Dial::To { lane: Lane::Control, .. } if !config.datagrams => {}
                Dial::To { peer, lane, is_barred } => {
                    router.handle_dialling(clock.now(), peer, lane, is_barred)
                }
            });
        }
    }
}

/// The bulk thread's way to the driver.
struct Delivery<'a, P> {
    driver: &'a Mutex<Driver<P>>,
    /// The roster under which the transport knows its peers. The driver's may be newer.
    roster: Arc<Roster>,
    /// Whether the driver has been told anything since this thread last gave it a turn.
    has_news: bool,
    /// Whether it has been given a bundle since this thread last slept.
    has_bundles: bool,
}

impl<P: Machine> Delivery<'_, P> {
    /// The lock is handed over fairly, so the round thread waits for one such call at most.
    fn with<T>(&self, act: impl FnOnce(&mut Driver<P>) -> T) -> T {
        let mut driver = self.driver.lock();
        let result = act(&mut driver);
        MutexGuard::unlock_fair(driver);
        result
    }

    /// As [`Delivery::with`], for what the driver must act on in a turn.
    fn tell<T>(&mut self, act: impl FnOnce(&mut Driver<P>) -> T) -> T {
        self.has_news = true;
        self.with(|driver| {
            driver.orders.is_bulk_delivering = true;
            act(driver)
        })
    }

    /// Unpacks and hashes a bundle's values, and checks its followers' signatures, outside the lock.
    fn unpack(&self, from: NodeId, message: &Message) -> Option<Unpacked> {
        let Message::Bundle(_) = message.bare() else { return None };
        Some(self.with(|it| it.core.plan_unpacking(it.clock.now(), from, message))?.run())
    }

    /// Gives the driver a turn if it has news, and takes its orders. `None` once the node is stopping.
    fn take_orders(&mut self) -> Option<Vec<Order>> {
        let has_news = std::mem::take(&mut self.has_news);
        self.with(|driver| {
            driver.orders.is_bulk_awake = true;
            if has_news && driver.take_turn() || driver.orders.is_full() {
                driver.wakes_rounds.wake_by_ref();
            }
            driver.outcome.is_none().then(|| driver.orders.take())
        })
    }
}

impl<P: Machine> Sink for Delivery<'_, P> {
    fn handle_frame(&mut self, from: NodeId, frame: &[u8]) -> std::io::Result<Option<Duration>> {
        let Some(key) = self.roster.keys(from).map(|keys| keys.signing) else { return Ok(None) };
        match Message::decode(frame) {
            Ok(message) => {
                let unpacked = self.unpack(from, &message);
                self.has_bundles |= unpacked.is_some();
                Ok(self.tell(|it| it.deliver_from((from, key), message, frame.len(), unpacked)))
            }
            Err(DecodeError::UnknownKind) => {
                Ok(self.with(|it| it.allowances.note_in_vain(it.clock.now(), from, frame.len())))
            }
            Err(DecodeError::Malformed(error)) => Err(error),
        }
    }

    fn handle_link(&mut self, peer: NodeId, up: bool) {
        self.tell(|driver| driver.handle_link(peer, up));
    }

    fn handle_note(&mut self, note: Note) {
        self.tell(|driver| driver.handle_note(note));
    }
}
