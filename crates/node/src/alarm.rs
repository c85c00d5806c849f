//! Lets one thread end another's sleep.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::task::Wake;
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

pub struct Alarm(OwnedFd);

impl Alarm {
    pub fn new() -> std::io::Result<Arc<Self>> {
        Ok(Arc::new(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)))
    }

    /// Sleeps until this is woken, `source` can be read, or `timeout` has passed.
    ///
    /// `ppoll` takes nanoseconds, where `epoll_wait` rounds up to a millisecond.
    pub fn sleep(&self, source: Option<BorrowedFd>, timeout: Option<Duration>) {
        let timeout = timeout.map(|it| it.try_into().expect("no sleep lasts for ages"));
        let alarm = self.0.as_fd();
        let mut sources =
            [alarm, source.unwrap_or(alarm)].map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        // It fails only for a signal, and a turn too many does no harm.
        poll(&mut sources, timeout.as_ref()).ok();
        if !sources[0].revents().is_empty() {
            rustix::io::read(alarm, &mut [0; 8]).ok();
        }
    }
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        rustix::io::write(&self.0, &1u64.to_ne_bytes()).expect("an eventfd takes any write");
    }
}
