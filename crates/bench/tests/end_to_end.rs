//! From the load, through HTTP and the recording, to the report. A flawed store must be caught.

mod ideal;

use std::net::TcpListener;
use std::time::SystemTime;

use clap::Parser;
use ideal::Flaw;
use serde_json::Value;
use stillframe_bench::{BenchArgs, CheckArgs};
use tempfile::TempDir;

#[derive(Parser)]
enum Command {
    Bench(Box<BenchArgs>),
    Check(Box<CheckArgs>),
}

struct Store {
    /// For each node, the flag that drives it.
    drive: Vec<String>,
    dir: TempDir,
}

impl Store {
    fn new(flaw: Flaw) -> Self {
        let listeners: Vec<_> = (0..4).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        let drive = (listeners.iter().enumerate())
            .map(|(node, at)| format!("--drive={node}=http://{}", at.local_addr().unwrap()))
            .collect();
        ideal::start(listeners, flaw);
        Self { drive, dir: tempfile::tempdir().unwrap() }
    }

    /// Runs a command line in which `@` stands for this test's folder, and returns its report.
    fn run(&self, line: &str) -> anyhow::Result<Value> {
        let json = tempfile::NamedTempFile::new()?;
        let line = format!("stillframe {line} --json={}", json.path().display());
        let line = line.replace('@', &format!("{}/", self.dir.path().display()));
        let outcome = match Command::try_parse_from(line.split_whitespace())? {
            Command::Bench(args) => stillframe_bench::bench(*args),
            Command::Check(args) => stillframe_bench::check(*args),
        };
        let Ok(report) = serde_json::from_reader::<_, Value>(&json) else {
            return Err(outcome.unwrap_err());
        };
        assert_eq!(report["check"]["passed"], outcome.is_ok());
        Ok(report)
    }

    fn bench(&self, flags: &str) -> Value {
        let load = "--warmup=0.1 --duration=1 --scan-rate=20";
        self.run(&format!("bench {} {load} {flags}", self.drive.join(" "))).unwrap()
    }
}

fn verdict(report: &Value) -> &str {
    report["check"]["verdict"].as_str().unwrap()
}

/// Each run also starts from the values that the one before left.
#[test]
fn a_sound_store_passes_under_every_kind_of_load() {
    let store = Store::new(Flaw::None);
    for flags in [
        "--update-rate=300 --then-scan=0.2",
        "--scans=json --values=telemetry --then-scan=0.2 --scan-together --quiet=0.3-0.6",
        "--scans=cbor --size=32 --hot=0.25 --hot-rate=300 --idle=0.5",
    ] {
        let report = store.bench(flags);
        assert!(verdict(&report).starts_with("history passes"), "{flags}: {}", verdict(&report));
        for figure in ["scan", "acknowledgment", "oldest_slot_age"] {
            assert!(report[figure]["count"].as_u64() > Some(15), "{flags}: {figure}");
            assert!(report[figure]["max_ms"].is_number(), "{flags}: {figure}");
        }
        assert_eq!(report["groups"]["hot"]["sites"] == 1, flags.contains("--hot"));
    }
}

#[test]
fn stale_scans_are_caught_unless_their_node_is_a_known_liar() {
    let store = Store::new(Flaw::Stale);
    assert!(verdict(&store.bench("--out=@run")).contains("P1: "));
    let report = store.run("check @run --faulty=1").unwrap();
    assert_eq!((&report["check"]["passed"], &report["sites"]), (&true.into(), &3.into()));
}

#[test]
fn one_flipped_bit_is_caught() {
    assert!(verdict(&Store::new(Flaw::Corrupt).bench("--out=@run")).contains("never given"));
}

#[test]
fn a_failing_history_is_kept_though_no_one_asked() {
    let store = Store::new(Flaw::Stale);
    let line = format!("stillframe bench {} --warmup=0.1 --duration=1", store.drive.join(" "));
    let Command::Bench(args) = Command::parse_from(line.split(' ')) else { unreachable!() };
    let error = format!("{:#}", stillframe_bench::bench(*args).unwrap_err());
    let (_, kept) = error.split_once("is kept in ").expect(&error);
    let reason = std::fs::read_to_string(format!("{kept}/report.txt")).unwrap();
    let again = store.run(&format!("check {kept}/recording")).unwrap();
    std::fs::remove_dir_all(kept).unwrap();
    assert!(reason.contains("P1: ") && reason.contains(verdict(&again)), "{reason}");
}

#[test]
fn a_silent_node_is_infinitely_slow_unless_it_is_known_to_be_down() {
    let store = Store::new(Flaw::Silent);
    let report = store.bench("--out=@run --timeout-ms=3000");
    assert!(verdict(&report).contains("P5: "));
    assert!(report["scan"]["p99_ms"].is_null() && report["scan"]["worst_node"] == 1);
    let report = store.run("check @run --group=silent=1").unwrap();
    assert!(report["scan"]["failed"] == 0 && report["failed_in_warm_up"] == 0);
    assert!(report["groups"]["silent"]["failed_in_warm_up"].as_u64() > Some(0));
    assert_eq!(report["pooled"]["scan"]["failed"], report["groups"]["silent"]["scan"]["failed"]);
    assert_eq!(report["pooled"]["sites"], 4);
    let report = store.run("check @run --down=1").unwrap();
    assert!(report["check"]["passed"] == true && report["scan"]["p99_ms"].is_number());
}

#[test]
fn recordings_of_one_run_merge() {
    let store = Store::new(Flaw::None);
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3;
    let counts: Vec<u64> = std::thread::scope(|scope| {
        let machine = |(index, drive): (usize, &[String])| {
            let load = "--warmup=1 --duration=1";
            let line =
                format!("bench {} {load} --start-at={start} --out=@{index}", drive.join(" "));
            let store = &store;
            scope.spawn(move || store.run(&line).unwrap()["scan"]["count"].as_u64().unwrap())
        };
        let machines: Vec<_> = store.drive.chunks(2).enumerate().map(machine).collect();
        machines.into_iter().map(|machine| machine.join().unwrap()).collect()
    });
    let report = store.run("check @0 @1 --clock-error-ms=1").unwrap();
    assert!(report["check"]["passed"] == true && report["machines"] == 2);
    assert_eq!(report["steal"]["most"].is_number(), cfg!(target_os = "linux"));
    assert_eq!(report["scan"]["count"], counts[0] + counts[1]);
    assert!(!verdict(&report).contains("their updates are not here"));

    store.bench("--out=@later");
    std::fs::write(store.dir.path().join("text"), "p99 = 3").unwrap();
    for (files, cause) in
        [("@0 @0", "both record"), ("@0 @later", "another run"), ("@text", "not saved")]
    {
        let error = format!("{:#}", store.run(&format!("check {files}")).unwrap_err());
        assert!(error.contains(cause), "{error}");
    }
}
