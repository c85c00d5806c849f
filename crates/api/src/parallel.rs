//! Spreads the work on one past view over several cores. A node never starts these threads.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// All of an archive's questions share so many, and leave any further cores to its recorder.
const THREADS_MAX: usize = 8;
/// Less takes no longer than to wake the threads.
const BYTES_MIN: usize = 64 << 10;

/// Not rayon's global pool, where the recorder would queue behind the questions.
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = ThreadPoolBuilder::new().num_threads(cores.min(THREADS_MAX));
    builder.thread_name(|_| "history".into()).build().expect("threads can be started")
});

/// The outcome of `work` for each of `items`, in order. `bytes` says how much it reads of one.
pub fn map<T: Sync, R: Send>(
    items: &[T],
    bytes: impl Fn(&T) -> usize,
    work: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    if items.len() < 2 || items.iter().map(bytes).sum::<usize>() < BYTES_MIN {
        return items.iter().map(work).collect();
    }
    POOL.install(|| items.par_iter().map(&work).collect())
}
