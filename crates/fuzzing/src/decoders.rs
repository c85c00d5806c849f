//! Everything that reads bytes from a peer, a node's answer or a file.

use std::fs;
use std::sync::LazyLock;

use stillframe_client::wire::{Answer, Format};
use stillframe_config::hosts::{self, Host};
use stillframe_config::{Address, Folder, keys};
use stillframe_core::Message;
use stillframe_core::members::Members;
use stillframe_history::{Assumptions, History, check};
use stillframe_node::provision::create_cluster;
use stillframe_store::format::{Identity, recover_beside};
use stillframe_store::{Locked, Log};

use crate::nodes::Testbed;
use crate::script::Script;

/// A message has one encoding, so a signature on it cannot be carried over to other bytes.
pub fn message(input: &[u8]) {
    static SAMPLES: LazyLock<Vec<Vec<u8>>> =
        LazyLock::new(|| Testbed::eventful().samples().iter().map(|(.., m)| m.encode()).collect());
    for bytes in [input.to_vec(), Script(input).damaged(&SAMPLES)] {
        if let Ok(message) = Message::decode(&bytes) {
            assert_eq!(message.encode(), bytes);
        }
    }
}

/// A damaged log yields some first records exactly as they were written, or nothing.
pub fn store(input: &[u8]) {
    type File = Vec<u8>;
    static LOG: LazyLock<(Vec<Vec<u8>>, [File; 3])> = LazyLock::new(|| {
        let folder = tempfile::tempdir().expect("there is a folder for temporary files");
        let read = |name| std::fs::read(folder.path().join(name)).expect("it was written");
        let records = Vec::from_iter((0..6).map(|at| vec![at + 1; usize::from(at) * 90]));
        let identity = Identity { cluster: [1; 16], member: [2; 32] };
        let create = |data| Log::create(data, identity, &[&records[0], &records[1]]);
        let mut log = Locked::take(folder.path()).and_then(create).expect("the disk has room");
        let receipts = [2, 4].map(|at| {
            log.commit(false, &[&records[at], &records[at + 1]]).expect("the disk has room");
            read("receipt")
        });
        let [earlier, receipt] = receipts;
        assert_eq!(recover_beside(&read("log"), &receipt).expect("it is sound").records, records);
        (records, [read("log"), earlier, receipt])
    });
    let (records, [log, earlier, receipt]) = &*LOG;
    let bytes = Script(input).damaged(&[log]);
    for receipt in [&Vec::new(), earlier, receipt] {
        if let Ok(found) = recover_beside(&bytes, receipt) {
            assert_eq!(found.records, records[..found.records.len()]);
            assert!(
                found.confirmed.is_none_or(|it| it.end <= found.end) && found.end <= bytes.len()
            );
        }
    }
}

/// What a client makes of a lying node's answer to a scan.
pub fn answer(input: &[u8]) {
    const JSON: &[u8] = br#"{"round":8,"id":"ab","slots":[{"slot":0,"seq":7,"value":"aGk="},
        {"slot":1,"seq":0,"value":null}]}"#;
    const CBOR: &[u8] = b"\xa3eround\x08bidbabeslots\x81\xa3dslot\x00cseq\x07evalue\x42hi";
    for (format, sample) in [(Format::Json, JSON), (Format::Cbor, CBOR)] {
        Answer::decode(format, &sample.into()).expect("the sample is well formed");
        _ = Answer::decode(format, &Script(input).damaged(&[sample]).into());
    }
}

/// A history file, damaged beneath its compression, is refused or can be checked.
pub fn history(input: &[u8]) {
    static FILE: LazyLock<(Vec<u8>, Vec<u8>)> = LazyLock::new(|| {
        let mut file = Vec::new();
        let history = Testbed::eventful().world.clients.history(&Members::default());
        history.write(&mut file).expect("it is written to memory");
        let body =
            file.split_off(file.iter().position(|byte| *byte == b'\n').expect("a header") + 1);
        (file, zstd::decode_all(&body[..]).expect("it is compressed"))
    });
    let (header, body) = &*FILE;
    let body = zstd::encode_all(&Script(input).damaged(&[body])[..], 1).expect("it is in memory");
    if let Ok(history) = History::read(&[&header[..], &body].concat()[..]) {
        check(&history, &Assumptions::default());
    }
}

/// The text files of a node's folder, and host lists.
pub fn settings(input: &[u8]) {
    thread_local! {
        static CLUSTER: tempfile::TempDir = {
            let dir = tempfile::tempdir().expect("there is a place for temporary files");
            let places = hosts::places(&[Host::loopback(1)], 11_400).expect("one node has a place");
            create_cluster(dir.path(), &places, Default::default(), 7400, vec![]).expect("the folder is new");
            dir
        };
    }
    let folder = CLUSTER.with(|dir| Folder::of(dir.path(), 0));
    let mut script = Script(input);
    let path = &[folder.settings(), folder.roster(), folder.secret_key()][script.below(3)];
    let sound = fs::read(path).expect("it was just made");
    fs::write(path, Script(script.0).damaged(&[&sound])).expect("it is writable");
    _ = folder.load(&[]);
    fs::write(path, sound).expect("it is writable");

    let lists =
        ["host,region,nodes\nsite-1:9000,north,2\n[::1],south,1\n", "\u{feff}\"a b\";x\r\n"];
    let text = String::from_utf8_lossy(&script.damaged(&lists)).into_owned();
    _ = hosts::parse(&text, &["line"]).map(|list| hosts::places(&list.hosts, 11_400));
    _ = (text.parse::<Address>(), keys::parse_public(&text));
}
