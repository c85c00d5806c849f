use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use stillframe_client::wire::Answer;
use stillframe_client::{Ack, View};

use crate::common::{Cluster, until};
use crate::{assert_fails, command, printed, with_input};

#[tokio::test]
async fn what_one_node_saves_another_shows() {
    let cluster = Cluster::running(4).await;
    let run =
        |node, words: &[&str], input: &[u8]| with_input(command(&cluster, node, words), input);
    assert!(printed(run(0, &["update", "-5"], b"")).starts_with("Saved in slot 0"));
    printed(run(1, &["update"], b"\x1b[2J\n"));
    let binary: Vec<u8> = (0..=255).cycle().take(65_536).collect();
    let both: View =
        serde_json::from_str(&printed(run(2, &["update", "--scan", "--json"], &binary))).unwrap();
    assert_eq!(both.slots[0].value.as_deref(), Some(&b"-5"[..]));
    assert_fails(&run(2, &["update"], &[0; 65_537]), 1, "at most 65536 bytes");

    let table = printed(run(3, &["scan"], b""));
    let ends = ["3 of 4 slots written", "VALUE", "-5", r"\u{1b}[2J\n", "1617…", "(never written)"];
    assert!(table.lines().zip(ends).all(|(line, end)| line.ends_with(end)), "{table}");
    assert_eq!(table.lines().count(), ends.len());
    assert!(run(3, &["scan", "--slot=2"], b"").stdout == binary);
    assert!(printed(run(3, &["status"], b"")).starts_with("Node 3 is serving"));
}

#[tokio::test]
async fn lines_are_published_in_order_and_a_bad_one_stops_nothing() {
    let cluster = Cluster::running(4).await;
    let line = |number: usize| match number {
        7 => "x".repeat(70_000),
        _ => format!("{number:>width$}", width = if number.is_multiple_of(9) { 60_000 } else { 1 }),
    };
    let input: String = (1..=2000).map(|number| line(number) + "\r\n").collect();
    let output =
        with_input(command(&cluster, 1, &["update", "--lines", "--json"]), input.as_bytes());
    assert_fails(&output, 3, "line 7: a value holds at most");
    let acks = output.stdout.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap());
    let acks: Vec<Ack> = acks.collect();
    assert_eq!(acks.len(), 1999);
    assert!(acks.is_sorted_by_key(|ack| ack.seq));
    assert_eq!(cluster.scan(2).await[1], "2000");

    let alone = with_input(command(&cluster, 1, &["update", "--lines"]), line(7).as_bytes());
    assert_fails(&alone, 1, "line 1: a value holds at most");
}

#[tokio::test]
async fn an_update_that_cannot_be_reported_is_not_said_to_have_had_no_effect() {
    let cluster = Cluster::running(1).await;
    let run = |words: &[&str], output: Stdio| {
        let mut command = command(&cluster, 0, words);
        command.stdout(output);
        with_input(command, b"line\n")
    };
    let closed = || Stdio::from(std::io::pipe().unwrap().1);
    let full = || Stdio::from(File::create("/dev/full").unwrap());
    assert_fails(&run(&["update", "full"], full()), 3, "No space left");
    assert_eq!(cluster.scan(0).await, ["full"]);
    printed(run(&["update", "--scan", "closed"], closed()));
    assert_eq!(cluster.scan(0).await, ["closed"]);
    assert_fails(&run(&["update", "--lines"], closed()), 3, "Broken pipe");
}

#[tokio::test]
async fn without_a_quorum_each_command_says_so() {
    let mut cluster = Cluster::running(4).await;
    cluster.kill(2);
    cluster.kill(3);
    let run = |words: &[&str]| command(&cluster, 0, words).output().unwrap();
    until("node 0 misses the others", async || {
        let status = cluster.client(0).status().await.unwrap();
        !status.ready && status.unheard == [2, 3]
    })
    .await;
    assert_fails(&run(&["scan", "--timeout-ms=2500"]), 1, "not heard from a quorum (3 of 4 nodes)");
    assert_fails(&run(&["update", "x", "--timeout-ms=2500"]), 3, "No recent sign of 2 nodes (2-3)");
    assert_fails(&run(&["status"]), 1, "not ready");
    assert_fails(&command(&cluster, 3, &["update", "x"]).output().unwrap(), 1, "cannot reach");
}

#[tokio::test]
async fn a_stalled_watch_holds_up_nothing_and_skips_to_the_present() {
    const UPDATES: usize = 100;
    let cluster = Cluster::running(4).await;
    let value = |number: usize| format!("{number:>60000}");
    for node in 0..4 {
        cluster.update(node, &value(0)).await;
    }
    let mut watch =
        command(&cluster, 0, &["watch", "--json"]).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut views = lines.map(|line| serde_json::from_str::<View>(&line.unwrap()).unwrap());
    let mut last = views.next().unwrap();
    for number in 1..=UPDATES {
        cluster.update(0, &value(number)).await;
    }
    let mut seen = 0;
    while last.slots[0].value != Some(value(UPDATES).into()) {
        let view = views.next().unwrap();
        assert!(view.slots.iter().zip(&last.slots).all(|(new, old)| new.seq >= old.seq));
        assert!(view.slots.iter().all(|slot| slot.value.is_some()));
        (last, seen) = (view, seen + 1);
    }
    assert!(seen < UPDATES / 2, "it sent {seen} views");

    drop(views);
    cluster.update(0, "to a closed pipe").await;
    assert!(watch.wait().unwrap().success());
}

#[tokio::test]
async fn a_watch_can_print_only_what_changed() {
    let cluster = Cluster::running(4).await;
    // A node's first update also takes its slot, in rounds that change no value.
    tokio::join!(cluster.update(0, "idle"), cluster.update(1, "idle"), cluster.update(2, "idle"));
    cluster.client(0).scan().await.unwrap();
    let mut watch = command(&cluster, 0, &["watch", "--json", "--changes", "--count=3"]);
    let mut watch = watch.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut answers = lines.map(|line| serde_json::from_str::<Answer>(&line.unwrap()).unwrap());
    let mut last = answers.next().unwrap();
    assert_eq!((last.since, last.view.slots.len()), (None, 4));
    for (node, value) in [(0, "first"), (2, "second")] {
        cluster.update(node, value).await;
        let answer = answers.next().unwrap();
        assert_eq!(answer.since, Some(last.view.id));
        let [slot] = &answer.view.slots[..] else { panic!("it printed {answer:?}") };
        assert_eq!((slot.slot as usize, &slot.value), (node, &Some(value.into())));
        last = answer;
    }
    assert!(watch.wait().unwrap().success());
}

#[tokio::test]
async fn a_watch_begins_with_the_present_view_even_in_a_quiet_cluster() {
    let mut cluster = Cluster::running(1).await;
    let first =
        |cluster: &Cluster| printed(command(cluster, 0, &["watch", "--count=1"]).output().unwrap());
    assert!(first(&cluster).contains("(never written)"));
    cluster.update(0, "before the restart").await;
    cluster.kill(0);
    cluster.start_all().await;
    assert!(first(&cluster).contains("before the restart"));
}
