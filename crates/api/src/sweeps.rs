//! Makes the [sweep](Body::sweep) that a process needs before its first opening with `keep` (R25).
//!
//! On a far link that takes longer than a call may. So a try outlasts its call for a while, and the next takes it up.

use std::time::Duration;

use stillframe_core::lattice::Body;
use stillframe_core::timing::CALL_TIMEOUT;
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::Handle;
use crate::handle::Stopped;

/// The first try gets this long, and each further one twice as long. They keep the take and the rounds after it.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Sweeps {
    done: OnceCell<()>,
    tries: Mutex<Tries>,
    /// Each call that waits holds a receiver.
    callers: watch::Sender<()>,
}

#[derive(Default)]
struct Tries {
    timed_out: u32,
    last: Option<JoinHandle<Result<End, Stopped>>>,
}

enum End {
    Swept,
    TimedOut,
    Abandoned,
}

impl Sweeps {
    pub fn is_done(&self) -> bool {
        self.done.initialized()
    }

    /// A voter's objection to one try stands for good, so one that takes long gives way to another, in a later round.
    pub async fn finish(&self, handle: &Handle) -> Result<(), Stopped> {
        let _waits = self.callers.subscribe();
        let mut tries = self.tries.lock().await;
        while !self.is_done() {
            let patience = PATIENCE * (1 << tries.timed_out);
            let begin = || tokio::spawn(sweep(handle.clone(), patience, self.callers.clone()));
            let end = tries.last.get_or_insert_with(begin).await;
            tries.last = None;
            match end.unwrap_or(Ok(End::Abandoned))? {
                End::Swept => _ = self.done.set(()),
                End::TimedOut => {
                    tries.timed_out += 1;
                    // An outage must not use up the short tries, since this node's scans wait with an objection.
                    handle.certified(handle.scan_of(&crate::chosen::none()).await?).await?;
                }
                End::Abandoned => {}
            }
        }
        Ok(())
    }
}

async fn sweep(
    handle: Handle,
    patience: Duration,
    callers: watch::Sender<()>,
) -> Result<End, Stopped> {
    let abandoned = async {
        loop {
            callers.closed().await;
            sleep(CALL_TIMEOUT).await;
            if callers.is_closed() {
                break;
            }
        }
    };
    let pending = handle.write(Body::sweep()).await?;
    tokio::select! {
        biased;
        saved = pending.answer() => saved.map(|_| End::Swept),
        () = sleep(patience) => Ok(End::TimedOut),
        () = abandoned => Ok(End::Abandoned),
    }
}

#[tokio::test(start_paused = true)]
async fn a_try_serves_the_next_call_and_is_cancelled_if_none_comes() {
    use stillframe_core::{Roster, Snapshot};
    use tokio::time::{Instant, timeout};

    use crate::Command;

    let roster = Roster::stand_in(4, 1).0;
    let view = Snapshot::genesis(&roster).into();
    let (handle, mut inbox) = crate::channel(0, roster.into(), String::new);
    let sweeps = Sweeps { tries: Tries { timed_out: 5, last: None }.into(), ..Sweeps::default() };
    let call = || timeout(PATIENCE, sweeps.finish(&handle));

    assert!(call().await.is_err());
    let given_up_at = Instant::now();
    assert!(matches!(inbox.recv().await, Some(Command::Update { .. })));
    assert!(matches!(inbox.recv().await, Some(Command::Cancel { .. })));
    assert_eq!(given_up_at.elapsed(), CALL_TIMEOUT);

    assert!(call().await.is_err());
    let Some(Command::Update { request, .. }) = inbox.recv().await else { panic!("no second try") };
    inbox.updated(request, 1, false, view);
    assert!(matches!(call().await, Ok(Ok(()))) && sweeps.is_done());
}
