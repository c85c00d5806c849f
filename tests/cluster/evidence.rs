//! Proof that a site equivocated lasts until its key is replaced, and anyone can check it.

use std::fs;
use std::path::PathBuf;

use base64_simd::STANDARD as BASE64;
use stillframe_client::View;
use stillframe_config::{Folder, keys, read_roster};
use stillframe_core::NodeId;
use stillframe_core::crypto::encode;
use stillframe_core::lattice::{Equivocation, Published};

use crate::common::{Cluster, stillframe, succeed, until};
use crate::rosters::assert_says;

const LIAR: usize = 3;

/// Two entries for the liar's slot, signed with the key of `signer`.
pub fn two_values(cluster: &Cluster, signer: usize, values: [&'static str; 2]) -> Vec<u8> {
    two_values_at(6, cluster, signer, values)
}

fn two_values_at(seq: u64, cluster: &Cluster, signer: usize, values: [&'static str; 2]) -> Vec<u8> {
    let roster = read_roster(&cluster.dir.path().join("roster.toml")).unwrap();
    let keys = keys::read_secret(&Folder::of(cluster.dir.path(), signer).secret_key()).unwrap();
    let sign =
        |value: &'static str| Published::sign(&roster, &keys, LIAR as NodeId, seq, value.into());
    let [first, second] = values.map(|value| sign(value).signed_entry());
    encode(&Equivocation(first, second))
}

pub fn marked(view: &View) -> Vec<usize> {
    view.slots.iter().filter(|slot| slot.equivocated).map(|slot| slot.slot as usize).collect()
}

async fn until_all_have_stored_it(cluster: &Cluster) {
    for node in 0..LIAR {
        let file = cluster.folder(node).join("data/evidence");
        until("the proof is stored", async || file.exists()).await;
    }
}

/// A cluster in which node 0 alone had caught the liar, whose site is now off.
async fn with_a_proven_liar() -> Cluster {
    let mut cluster = Cluster::init(4);
    let lines = [two_values(&cluster, 1, ["a", "b"]), two_values(&cluster, LIAR, ["a", "b"])];
    let text = format!("{}\n{}\ndamage", hex::encode(&lines[1]), hex::encode(&lines[0]));
    fs::write(cluster.folder(0).join("data/evidence"), text).unwrap();
    cluster.start_all().await;
    cluster.update(1, "one").await;
    until_all_have_stored_it(&cluster).await;
    cluster
}

fn verify(cluster: &Cluster, view: &View) -> Result<String, String> {
    verify_json(cluster, &serde_json::to_value(view).unwrap())
}

fn verify_json(cluster: &Cluster, view: &serde_json::Value) -> Result<String, String> {
    fs::write(cluster.dir.path().join("saved.json"), serde_json::to_vec(view).unwrap()).unwrap();
    cluster.operate("verify saved.json --roster=roster.toml")
}

#[tokio::test]
async fn a_proof_verifies_in_whatever_order_the_node_took_up_its_evidence() {
    let mut cluster = Cluster::init(7);
    let roster = read_roster(&cluster.dir.path().join("roster.toml")).unwrap();
    let lines = [6, 5].map(|liar| {
        let keys = keys::read_secret(&Folder::of(cluster.dir.path(), liar).secret_key()).unwrap();
        let sign =
            |value: &'static str| Published::sign(&roster, &keys, liar as NodeId, 6, value.into());
        hex::encode(encode(&Equivocation(sign("a").signed_entry(), sign("b").signed_entry())))
    });
    fs::write(cluster.folder(0).join("data/evidence"), lines.join("\n")).unwrap();
    cluster.start_all().await;
    let view = cluster.client(0).with_proofs(true).scan().await.unwrap();
    assert_eq!(marked(&view), [5, 6]);
    verify(&cluster, &view).unwrap();
}

#[tokio::test]
async fn the_mark_outlasts_restarts_a_blackout_and_a_lost_disk() {
    let mut cluster = with_a_proven_liar().await;
    for stopped in [0..1, 1..2, 2..3, 3..4, 0..4] {
        stopped.for_each(|node| cluster.kill(node));
        cluster.start_all().await;
        for node in 0..LIAR {
            let client = cluster.client(node);
            assert_eq!(marked(&client.scan().await.unwrap()), [LIAR]);
            let names_it = async || client.status().await.unwrap().equivocators == [LIAR as NodeId];
            until("the status names the liar", names_it).await;
        }
    }
    cluster.kill(2);
    fs::remove_dir_all(cluster.folder(2).join("data")).unwrap();
    cluster.start_all().await;
    until_all_have_stored_it(&cluster).await;
    assert_eq!(marked(&cluster.client(2).scan().await.unwrap()), [LIAR]);
}

#[tokio::test]
async fn a_proof_outlasts_a_start_with_a_log_from_before_its_roster() {
    let mut cluster = Cluster::running(4).await;
    cluster.operate("roster move 1 --region=north").unwrap();
    cluster.kill(0);
    assert_says(cluster.submit(1, "roster.toml").unwrap(), "is in force");
    let proof = hex::encode(two_values(&cluster, LIAR, ["a", "b"]));
    fs::write(cluster.folder(0).join("data/evidence"), proof).unwrap();
    cluster.start_all().await;
    assert_eq!(marked(&cluster.client(0).scan().await.unwrap()), [LIAR]);
    cluster.update(1, "one").await;
    until_all_have_stored_it(&cluster).await;
}

#[tokio::test]
async fn only_a_new_key_clears_the_mark() {
    let mut cluster = with_a_proven_liar().await;
    let (client, scanner) = (cluster.client(1).with_proofs(true), cluster.client(1).scanner());
    let added = cluster.grow().await;
    let newcomer = cluster.client(added);
    until("a new site knows", async || marked(&newcomer.scan().await.unwrap()) == [LIAR]).await;
    assert_eq!(marked(&scanner.scan().await.unwrap()), [LIAR]);
    let saved = client.scan().await.unwrap();

    let (new, site) = cluster.new_site();
    cluster.operate(&format!("roster rekey {LIAR} {site}")).unwrap();
    cluster.submit_once_all_are_heard(1).await;
    assert!(marked(&scanner.scan().await.unwrap()).is_empty());
    cluster.kill(LIAR);
    cluster.start_with_roster(new).await;
    cluster.client(new).update("honest").await.unwrap();
    cluster.kill(1);
    cluster.start(1);
    cluster.ready(1).await;
    let mut view = cluster.client(1).with_proofs(true).scan().await.unwrap();
    assert!(marked(&view).is_empty());

    // The old proof still holds, but says nothing against the new key.
    assert_says(verify(&cluster, &saved).unwrap(), "slot 3 signed two values for seq 6");
    view.slots[LIAR].equivocated = true;
    view.proof.as_mut().unwrap().equivocations = saved.proof.unwrap().equivocations;
    assert_says(verify(&cluster, &view).unwrap_err(), "evidence against slot 3 is false");
}

#[tokio::test]
async fn verify_believes_a_mark_only_with_its_evidence() {
    let mut cluster = with_a_proven_liar().await;
    let node = format!("--node=http://127.0.0.1:{}", cluster.ports.api(2));
    let saved = cluster.operate(&format!("scan --proof {node}")).unwrap();
    assert_says(cluster.operate(&format!("scan {node}")).unwrap(), "3  lying");
    (0..4).for_each(|node| cluster.kill(node));
    let changed = |change: &dyn Fn(&mut View)| {
        let mut view: View = serde_json::from_str(&saved).unwrap();
        change(&mut view);
        verify(&cluster, &view)
    };
    assert_says(changed(&|_| ()).unwrap(), "Proven: the key of slot 3 signed two values");
    assert_says(changed(&|view| view.slots[1].equivocated = true).unwrap_err(), "not those");
    assert_says(changed(&|view| view.slots[3].equivocated = false).unwrap_err(), "not those");
    for (signer, values) in [(1, ["a", "b"]), (LIAR, ["a", "a"])] {
        let forged = BASE64.encode_to_string(two_values(&cluster, signer, values));
        let forge =
            |view: &mut View| view.proof.as_mut().unwrap().equivocations[0] = forged.clone();
        assert_says(changed(&forge).unwrap_err(), "is false");
    }
}

#[tokio::test]
async fn a_proven_liar_that_runs_is_no_part_of_the_margin() {
    let cluster = with_a_proven_liar().await;
    for node in 0..LIAR {
        let client = cluster.client(node);
        until("all four are heard and vote, and the margin is 0", async || {
            let status = client.status().await.unwrap();
            status.unheard.is_empty() && status.not_voting.is_empty() && status.margin == 0
        })
        .await;
    }
}

#[tokio::test]
async fn verify_believes_no_update_that_the_view_lacks_and_misses_no_restart() {
    let mut cluster = Cluster::init(1);
    cluster.operate("roster restart --empty").unwrap();
    cluster.begin(0, "").unwrap();
    cluster.start_all().await;
    let client = cluster.client(0).with_proofs(true);
    let seq = client.update("sold").await.unwrap().seq;
    let view = client.scan().await.unwrap();
    let with_update = |slot: NodeId, seq: u64| {
        let mut saved = serde_json::to_value(&view).unwrap();
        saved["update"] = serde_json::json!({"slot": slot, "seq": seq, "superseded": false});
        verify_json(&cluster, &saved)
    };
    with_update(0, seq).unwrap();
    for (slot, seq) in [(0, seq + 1000), (0, seq - 1), (0, 0), (99, seq)] {
        assert_says(with_update(slot, seq).unwrap_err(), "`update` is not in its view");
    }
    assert_says(verify(&cluster, &View { restarted: None, ..view }).unwrap_err(), "last restart");
}

#[tokio::test]
async fn a_restart_after_a_disaster_keeps_the_evidence_of_any_of_its_files() {
    let mut cluster = with_a_proven_liar().await;
    cluster.salvage(0, "older.json").unwrap();
    cluster.update(1, "two").await;
    let mut newer = cluster.client(1).with_proofs(true).scan().await.unwrap();
    newer.slots[LIAR].equivocated = false;
    newer.proof.as_mut().unwrap().equivocations.clear();
    fs::write(cluster.dir.path().join("newer.json"), serde_json::to_vec(&newer).unwrap()).unwrap();
    (0..4).for_each(|node| cluster.lose_data(node));

    assert_says(
        cluster.operate("roster restart older.json newer.json").unwrap(),
        "from newer.json",
    );
    (0..4).for_each(|node| drop(cluster.begin(node, " newer.json").unwrap()));
    cluster.start_all().await;
    assert_eq!(marked(&cluster.client(2).scan().await.unwrap()), [LIAR]);
    assert_says(cluster.operate("verify newer.json --roster=roster.toml").unwrap(), "Proven");
}

#[tokio::test]
async fn a_guest_keeps_a_mark_that_no_gateway_shows_it_again() {
    guest_keeps_a_mark("true", "true").await;
}

#[tokio::test]
async fn a_guest_keeps_a_mark_although_its_folder_is_read_only() {
    let mounts = format!("{} && mount -o bind,ro node-4 node-4", crate::copies::KEPT_VAR_TMP);
    guest_keeps_a_mark(&mounts, "true").await;
}

#[tokio::test]
async fn a_guest_keeps_a_mark_that_it_saved_as_a_voter() {
    guest_keeps_a_mark("true", "cd node-4; mkdir -p data; mv evidence data").await;
}

const OBSERVER: usize = 4;

/// Four voters that have the proof against the liar, and an observer. Gives the voters' files of proofs.
fn with_an_observer() -> (Cluster, [PathBuf; 4]) {
    let cluster = Cluster::empty(5);
    let mut init = stillframe("init", cluster.dir.path());
    succeed(init.args(["--nodes=4", "--observers=1"]).args(cluster.ports.args()));
    let files = [0, 1, 2, 3].map(|node| cluster.folder(node).join("data/evidence"));
    let proof = hex::encode(two_values(&cluster, LIAR, ["a", "b"]));
    files.iter().for_each(|file| fs::write(file, &proof).unwrap());
    (cluster, files)
}

const NO_WRITABLE_DISK: &str =
    "mount -t tmpfs -o ro none /var/tmp && mount -o bind,ro node-4 node-4";

#[tokio::test]
async fn a_guest_keeps_a_mark_until_the_next_boot_although_it_can_write_to_no_disk() {
    let memory = "mkdir -p shm && mount --bind shm /dev/shm";
    guest_keeps_a_mark(&format!("{memory} && {NO_WRITABLE_DISK}"), "true").await;
}

#[tokio::test]
async fn a_guest_saves_a_mark_that_it_shows_once_its_disk_is_mended() {
    let (mut cluster, _) = with_an_observer();
    // No file can be put in the place of a folder.
    cluster.shell("mkdir -p node-4/evidence node-4/data/evidence");
    let no_refuge = "mount -t tmpfs -o ro none /var/tmp";
    cluster.nodes[OBSERVER] = Some(cluster.spawn_after(no_refuge, "node --dir node-4"));
    cluster.start_all().await;
    let client = cluster.client(OBSERVER);
    until("it shows the mark", async || marked(&client.scan().await.unwrap()) == [LIAR]).await;
    cluster.shell("rmdir node-4/evidence");
    let file = cluster.folder(OBSERVER).join("evidence");
    until("it has saved the proof", async || file.is_file()).await;
}

/// The guest runs after `mounts`, and the shell runs `meddling` between its two starts.
async fn guest_keeps_a_mark(mounts: &str, meddling: &str) {
    let (mut cluster, files) = with_an_observer();
    for is_first in [true, false] {
        cluster.nodes[OBSERVER] = Some(cluster.spawn_after(mounts, "node --dir node-4"));
        cluster.start_all().await;
        let client = cluster.client(OBSERVER);
        let is_marked = async || marked(&client.scan().await.unwrap()) == [LIAR];
        if is_first {
            until("it shows the mark", is_marked).await;
        }
        assert!(is_marked().await, "the guest has lost the mark");
        cluster.blackout();
        if is_first {
            cluster.shell(meddling);
            files.iter().for_each(|file| fs::write(file, "").unwrap());
        }
    }
}

#[tokio::test]
async fn a_voter_keeps_a_mark_that_it_saved_as_a_guest() {
    let mut cluster = Cluster::running(4).await;
    cluster.kill(0);
    let proof = hex::encode(two_values(&cluster, LIAR, ["a", "b"]));
    fs::write(cluster.folder(0).join("evidence"), proof).unwrap();
    cluster.start_all().await;
    assert_eq!(marked(&cluster.client(0).scan().await.unwrap()), [LIAR]);
}

#[tokio::test]
async fn a_voter_stops_at_a_proof_against_its_own_key() {
    let mut cluster = Cluster::running(4).await;
    cluster.kill(0);
    let proof = hex::encode(two_values_at(1 << 20, &cluster, LIAR, ["a", "b"]));
    fs::write(cluster.folder(0).join("data/evidence"), proof).unwrap();
    cluster.start(0);
    assert_eq!(cluster.nodes[LIAR].take().unwrap().exit().await.code(), Some(4));
}
