//! Makes a network namespace for each host, and carries the packets between them.

mod links;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use links::{Links, Shape};
use parking_lot::Mutex;
use tun_rs::{DeviceBuilder, SyncDevice};

/// Joins network namespaces named NAME-0, NAME-1 and so on, until its input ends. It needs root.
///
/// The input line `cut 0,1 2,3` loses all that the first hosts send to the second, and `heal` ends
/// every cut. `slow 0,1` has those hosts add 60 ms and 1% loss to all that they send.
#[derive(Parser)]
struct Args {
    /// At most ten characters
    name: String,
    #[command(flatten)]
    shape: Shape,
    /// The largest packet, in bytes
    #[arg(long, default_value_t = 60_000)]
    mtu: u16,
}

type Packet = (Instant, Vec<u8>);

struct Namespace(String);

impl Drop for Namespace {
    fn drop(&mut self) {
        ip(&format!("netns delete {}", self.0)).ok();
    }
}

fn ip(words: &str) -> Result<()> {
    let status = Command::new("ip").args(words.split(' ')).status().context("cannot run ip")?;
    ensure!(status.success(), "`ip {words}` failed");
    Ok(())
}

fn main() -> Result<()> {
    let Args { name, shape, mtu } = Args::parse();
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..shape.hosts).map(|_| channel()).unzip();
    let links = Arc::new(Mutex::new(Links::new(shape, Instant::now())));
    let mut namespaces = Vec::new();
    for (host, packets) in receivers.into_iter().enumerate() {
        let name = format!("{name}-{host}");
        let device = Arc::new(DeviceBuilder::new().name(&name).build_sync()?);
        ip(&format!("netns add {name}"))?;
        namespaces.push(Namespace(name.clone()));
        ip(&format!("link set {name} netns {name}"))?;
        ip(&format!("-n {name} address add 10.99.0.{}/24 dev {name}", host + 1))?;
        ip(&format!("-n {name} link set {name} mtu {mtu} txqueuelen 10000 up"))?;
        ip(&format!("-n {name} link set lo up"))?;
        let (reader, links, senders) = (device.clone(), links.clone(), senders.clone());
        std::thread::spawn(move || collect(host, &reader, &links, &senders));
        std::thread::spawn(move || deliver(&device, &packets));
    }
    println!("ready");
    for line in std::io::stdin().lines() {
        let hosts = |list: &str| list.split(',').map(str::parse).collect::<Result<Vec<usize>, _>>();
        match line?.split_whitespace().collect::<Vec<_>>()[..] {
            ["heal"] => links.lock().cuts.clear(),
            ["slow", list] => links.lock().slow.extend(hosts(list)?),
            ["cut", from, to] => {
                let (from, to) = (hosts(from)?, hosts(to)?);
                let pairs = from.iter().flat_map(|from| to.iter().map(|to| (*from, *to)));
                links.lock().cuts.extend(pairs);
            }
            _ => bail!("the commands are `cut FROM TO`, `slow HOSTS` and `heal`"),
        }
    }
    Ok(())
}

/// Takes what `host` sends.
fn collect(host: usize, device: &SyncDevice, links: &Mutex<Links>, hosts: &[Sender<Packet>]) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length) = device.recv(&mut buffer) {
        // An IPv4 header has its version in the first byte, and its destination from byte 16.
        let (0x45, &[10, 99, 0, last @ 1..=255]) = (buffer[0], &buffer[16..20]) else { continue };
        let to = usize::from(last - 1);
        let Some(sender) = hosts.get(to) else { continue };
        // Sending wakes a thread, which is too slow to do under a lock that every host shares.
        let arrival = links.lock().arrival(host, to, length, Instant::now());
        if let Some(at) = arrival {
            sender.send((at, buffer[..length].to_vec())).ok();
        }
    }
}

/// Hands a host each packet at its time.
fn deliver(device: &SyncDevice, packets: &Receiver<Packet>) {
    let mut waiting = BinaryHeap::<Reverse<Packet>>::new();
    loop {
        let wait =
            |Reverse((at, _)): &Reverse<Packet>| at.saturating_duration_since(Instant::now());
        match packets.recv_timeout(waiting.peek().map_or(Duration::from_secs(1), wait)) {
            Ok(packet) => waiting.push(Reverse(packet)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        while waiting.peek().is_some_and(|first| wait(first).is_zero())
            && let Some(Reverse((_, packet))) = waiting.pop()
        {
            device.send(&packet).ok();
        }
    }
}
