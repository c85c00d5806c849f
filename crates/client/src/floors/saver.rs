//! Writes the floors on a thread of their own, so that a disk that hangs holds up no call for long.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Calls wait so long for one write. They usually return with their floor saved, even if the program
/// is then killed.
const PATIENCE: Duration = Duration::from_millis(200);
const UNPOISONED: &str = "nothing panics under this lock";

pub(super) struct Saver {
    shared: Arc<(Mutex<State>, Condvar)>,
    thread: Option<JoinHandle<()>>,
}

struct State {
    /// How many saves were asked for, and how many of those the finished writes cover.
    asked: u64,
    done: u64,
    /// When calls stop waiting for the write that is under way.
    deadline: Instant,
    is_closed: bool,
}

impl Saver {
    /// `write` saves all that is known when it begins. There is no saver if no thread can be started.
    pub fn start(mut write: impl FnMut() + Send + 'static) -> Option<Self> {
        let state = State { asked: 0, done: 0, deadline: Instant::now(), is_closed: false };
        let shared = Arc::new((Mutex::new(state), Condvar::new()));
        let own = shared.clone();
        let run = move || {
            let (state, changed) = &*own;
            let is_idle = |it: &mut State| it.done == it.asked && !it.is_closed;
            loop {
                let woken = changed.wait_while(lock(state), is_idle).expect(UNPOISONED);
                let asked = woken.asked;
                if woken.done == asked {
                    return;
                }
                drop(woken);
                write();
                let mut state = lock(state);
                (state.done, state.deadline) = (asked, Instant::now() + PATIENCE);
                changed.notify_all();
            }
        };
        let thread = thread::Builder::new().name("floors".into()).spawn(run).ok()?;
        Some(Self { shared, thread: Some(thread) })
    }

    pub fn save(&self) {
        let (mut state, changed) = (lock(&self.shared.0), &self.shared.1);
        if state.done == state.asked {
            state.deadline = Instant::now() + PATIENCE;
        }
        state.asked += 1;
        changed.notify_all();
        let (own, left) = (state.asked, state.deadline.saturating_duration_since(Instant::now()));
        drop(changed.wait_timeout_while(state, left, |it| it.done < own));
    }
}

/// It waits for the last write, however long that takes.
impl Drop for Saver {
    fn drop(&mut self) {
        lock(&self.shared.0).is_closed = true;
        self.shared.1.notify_all();
        self.thread.take().map(JoinHandle::join);
    }
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect(UNPOISONED)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn saves_return_while_a_write_hangs_and_one_more_write_covers_them() {
        let ((thaw, thawed), (began, writes)) = (mpsc::channel::<()>(), mpsc::channel());
        let saver = Saver::start(move || {
            began.send(()).unwrap();
            thawed.recv().ok();
        });
        let saver = saver.unwrap();
        saver.save();
        writes.recv().unwrap();
        (0..100_000).for_each(|_| saver.save());
        drop((thaw, saver));
        assert_eq!(writes.iter().count(), 1);
    }
}
