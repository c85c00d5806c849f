//! Runs the driver on two threads, so that a round does not queue behind values.
//!
//! The **round thread** takes datagrams, syncs, clients' commands and timers. The **bulk thread** owns
//! the TCP connections. Whichever has an event locks the driver and gives the core its turn, since to
//! pass the event to the other would cost a wake-up. The bulk thread does all that grows with the
//! bytes outside that lock.

use std::os::fd::{AsFd, OwnedFd};
use std::thread::{Builder, scope};
use std::time::Instant;

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use stillframe_core::{Machine, Time};

use super::Driver;
use super::bulk::Bulk;
use crate::alarm::Alarm;
use crate::transport::Transport;

/// Timers that are closer together than this share a turn.
const GRAIN: Time = Time::from_millis(1);

/// Ends the round thread's sleep at the core's deadline. Either thread can move it, and that wakes no one.
pub struct Timer {
    file: OwnedFd,
    deadline: Time,
}

impl Timer {
    pub fn new() -> Result<Self> {
        let file = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        Ok(Self { file, deadline: Time::MAX })
    }

    /// Once it has gone off, it stays so until it is set to another deadline.
    pub(super) fn set(&mut self, now: Time, deadline: Time) -> Result<()> {
        if std::mem::replace(&mut self.deadline, deadline) != deadline {
            let wait = deadline.saturating_sub(now).max(GRAIN);
            let once = Itimerspec { it_interval: Default::default(), it_value: wait.try_into()? };
            timerfd_settime(&self.file, TimerfdTimerFlags::empty(), &once)?;
        }
        Ok(())
    }

    /// Lets the round thread sleep although the core has work.
    pub(super) fn put_off(&mut self, now: Time) -> Result<()> {
        self.set(now, now + Time::from_secs(1))
    }
}

pub struct Threads<P> {
    driver: Mutex<Driver<P>>,
    transport: Transport,
}

impl<P: Machine + Send> Threads<P> {
    /// Call this before any peer is met, so that it is told what the disk says.
    pub fn prepare(mut driver: Driver<P>, mut transport: Transport) -> Result<Self> {
        driver.start()?;
        let (orders, driver) = (driver.orders.take(), Mutex::new(driver));
        let mut bulk = Bulk::new(&driver, &mut transport);
        orders.into_iter().try_for_each(|order| bulk.obey(order))?;
        Ok(Self { driver, transport })
    }

    /// Runs until the client server has gone, or the node must stop. The caller becomes the bulk
    /// thread, and `alarm` wakes the other.
    pub fn run(self, alarm: &Alarm) -> Result<()> {
        let Self { driver, mut transport } = self;
        let (timer, wakes_bulk) = (driver.lock().timer.file.try_clone()?, transport.waker());
        let span = tracing::Span::current();
        scope(|scope| {
            Builder::new().name("rounds".into()).spawn_scoped(scope, || {
                span.in_scope(|| run_rounds(&driver, alarm, &timer));
                wakes_bulk.wake();
            })?;
            Bulk::new(&driver, &mut transport).run();
            anyhow::Ok(())
        })?;
        let Driver { outcome, requests, .. } = driver.into_inner();
        let outcome = outcome.expect("the threads end only once there is one");
        outcome.inspect_err(|cause| requests.inbox.halt(format!("{cause:#}")))
    }
}

fn run_rounds<P: Machine>(driver: &Mutex<Driver<P>>, alarm: &Alarm, timer: &OwnedFd) {
    let mut driver = driver.lock();
    let has_delivered = driver.orders.has_delivered.clone();
    loop {
        let began = Instant::now();
        let (is_busy, took) = (driver.take_turn(), began.elapsed());
        if driver.outcome.is_some() {
            return;
        }
        // The lock is handed over fairly, so that a flood of datagrams cannot shut out the values.
        MutexGuard::unlocked_fair(&mut driver, || {
            if !is_busy {
                alarm.sleep(Some(timer.as_fd()), None);
            }
        });
        // One message for each long turn would starve the values that a node needs to catch up.
        if driver.orders.is_bulk_delivering && took >= GRAIN {
            has_delivered.wait_for(&mut driver, took);
        }
    }
}
