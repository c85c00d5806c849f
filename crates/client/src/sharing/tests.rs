use std::cell::Cell;

use futures_util::future::join_all;
use tokio::time::sleep;

use super::*;
use crate::Slot;

const MS: Duration = Duration::from_millis(1);

/// A client whose node's round is the millisecond at which a scan was sent.
struct Bench {
    sharing: Sharing,
    start: Instant,
    bytes: usize,
    sent: Cell<usize>,
}

impl Bench {
    async fn with_views_of(bytes: usize) -> Self {
        let bench =
            Self { sharing: Sharing::default(), start: Instant::now(), bytes, sent: 0.into() };
        bench.scan(0, 1000, 0).await.unwrap();
        bench.sent.set(0);
        bench
    }

    /// A call that begins `at`, and whose own scan `takes` so long. Returns how long the call took.
    async fn scan(&self, at: u32, timeout: u32, takes: u32) -> Result<Duration, Error> {
        sleep(at * MS).await;
        let now = || self.start.elapsed().as_millis() as u64;
        let scan = |left: Duration| async move {
            let round = now();
            self.sent.update(|it| it + 1);
            sleep(left.min(takes * MS)).await;
            if left < takes * MS {
                let (code, message) = ("no_quorum".into(), String::new());
                return Err(Error::Refused { status: 504, code, message });
            }
            let slot = Slot { value: Some(vec![0; self.bytes].into()), ..Slot::default() };
            Ok(View { round, slots: vec![slot], ..View::default() })
        };
        let began = now();
        let ended = self.sharing.run(String::new(), timeout * MS, scan).await;
        let took = (now() - began) as u32 * MS;
        assert!(took <= timeout * MS);
        let view = ended.ok_or(Error::TimedOut(String::new()))??;
        assert!(view.round >= began, "it shared a scan that was sent before it began");
        Ok(took)
    }
}

#[tokio::test(start_paused = true)]
async fn late_scans_of_large_views_are_few_and_each_is_fresh() {
    for (takes, most) in [(30, 700), (400, 55), (2500, 16)] {
        let bench = Bench::with_views_of(VIEW_BYTES_MIN).await;
        let calls = join_all((0..5000).map(|it| bench.scan(2 * it, 5000, takes + it % 7))).await;
        assert!(calls.iter().all(Result::is_ok), "{takes}");
        assert!(bench.sent.get() <= most, "{takes}: {}", bench.sent.get());
        assert!(bench.sharing.calls().groups.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn scans_of_small_views_wait_for_no_other() {
    let bench = Bench::with_views_of(VIEW_BYTES_MIN - 1).await;
    let calls = join_all((0..10).map(|_| bench.scan(0, 1000, 990))).await;
    assert!(calls.into_iter().all(|it| it.unwrap() == 990 * MS));
}

#[tokio::test(start_paused = true)]
async fn scans_that_take_most_of_their_timeout_can_overlap() {
    let bench = Bench::with_views_of(VIEW_BYTES_MIN).await;
    assert!(
        join_all((0..50).map(|it| bench.scan(37 * it, 1000, 780))).await.iter().all(Result::is_ok)
    );
}

#[tokio::test(start_paused = true)]
async fn hasty_scans_starve_no_patient_one() {
    let bench = Bench::with_views_of(VIEW_BYTES_MIN).await;
    let hasty = join_all((0..100).map(|it| bench.scan(100 * it, 400, 600)));
    let (hasty, patient) = tokio::join!(hasty, bench.scan(1050, 8000, 600));
    assert!(hasty.iter().all(Result::is_err));
    assert!(patient.unwrap() <= PATIENCE_MAX + 600 * MS);
}

#[tokio::test(start_paused = true)]
async fn scans_that_are_stuck_block_no_other() {
    let bench = Bench::with_views_of(VIEW_BYTES_MIN).await;
    let stuck = |at| bench.scan(at, 600_000, u32::MAX);
    let (.., later) = tokio::join!(stuck(0), stuck(0), bench.scan(1, 600_000, 10));
    assert!(later.unwrap() <= PATIENCE_MAX + 10 * MS);
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_is_dropped_fails_none_that_waits_for_it() {
    let bench = Bench::with_views_of(VIEW_BYTES_MIN).await;
    let dropped = tokio::time::timeout(150 * MS, bench.scan(2, 5000, 100));
    let first = || bench.scan(0, 5000, 100);
    let (.., dropped, earlier) = tokio::join!(first(), first(), dropped, bench.scan(1, 5000, 100));
    assert!(dropped.is_err() && earlier.unwrap() <= 250 * MS);
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_was_never_sent_says_why_another_failed_meanwhile() {
    let bench = Bench::with_views_of(VIEW_BYTES_MIN).await;
    let calls = join_all((0..50).map(|it| bench.scan(it, 5000, u32::MAX))).await;
    assert!(bench.sent.get() < 50);
    assert!(calls.iter().all(|it| matches!(it, Err(Error::Refused { status: 504, .. }))));
}

#[tokio::test(start_paused = true)]
async fn scans_are_few_until_a_small_view_has_come_and_after_a_failure() {
    let seasoned = Bench::with_views_of(0).await;
    seasoned.scan(0, 10, 20).await.unwrap_err();
    let new = Bench { sharing: Sharing::default(), sent: 0.into(), ..seasoned };
    for bench in [&new, &seasoned] {
        join_all((0..100).map(|it| bench.scan(it, 5000, 500))).await;
        assert!(bench.sent.get() <= 5, "{}", bench.sent.get());
    }
}

#[tokio::test(start_paused = true)]
async fn scans_end_again_once_the_node_has_forgotten_what_the_client_holds() {
    let bench = Bench::with_views_of(VIEW_BYTES_MIN).await;
    let (sharers, is_held) = (&Cell::new(0), &Cell::new(false));
    // A whole view takes the link for 3 s.
    let scan = |left: Duration| async move {
        let (deadline, mut lacks) = (Instant::now() + left, if is_held.get() { 0.0 } else { 30.0 });
        sharers.update(|it| it + 1);
        while lacks > 0.0 && Instant::now() < deadline {
            sleep(100 * MS).await;
            note_progress(40 << 10);
            lacks -= 1.0 / f64::from(sharers.get());
        }
        sharers.update(|it| it - 1);
        is_held.update(|it| it || lacks <= 0.0);
        (lacks <= 0.0).then(View::default).ok_or(Error::TimedOut(String::new()))
    };
    let call = async |number: u32| {
        sleep(number * 200 * MS).await;
        bench.sharing.run(String::new(), 5000 * MS, scan).await.is_some_and(|it| it.is_ok())
    };
    assert!(join_all((0..100).map(call)).await[30..].iter().all(|it| *it));
}

/// The longest of five calls a second, after scans that have taken `least` and then take a second.
async fn longest_call(least: u32, part_takes: Duration) -> Duration {
    let sharing = Sharing::default();
    let scan = async |takes: Duration| {
        sleep(takes - 4 * part_takes).await;
        for _ in 0..4 {
            sleep(part_takes).await;
            note_progress(VIEW_BYTES_MIN);
        }
        let slot = Slot { value: Some(vec![0; VIEW_BYTES_MIN].into()), ..Slot::default() };
        Ok(View { slots: vec![slot], ..View::default() })
    };
    let call = async |at: u32, takes: u32| {
        sleep(at * MS).await;
        let began = Instant::now();
        sharing.run(String::new(), 5000 * MS, |_| scan(takes * MS)).await.unwrap().unwrap();
        began.elapsed()
    };
    call(0, least).await;
    join_all((0..50).map(|it| call(200 * it, 1000))).await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn scans_wait_for_no_place_if_only_the_nodes_own_link_is_long() {
    assert_eq!(longest_call(200, MS).await, 1000 * MS);
    assert!(
        longest_call(40, MS).await > 1500 * MS,
        "this node has been quick, so it is overloaded"
    );
    assert!(longest_call(200, 40 * MS).await > 1500 * MS, "this client's own link is thin");
}
