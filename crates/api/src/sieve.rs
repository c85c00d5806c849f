//! Has the kernel drop new connections from sources that already have a long line.
//!
//! They could otherwise fill the kernel's queue, where callers from elsewhere would wait behind them. TCP tries a dropped
//! connection again by itself, so no caller is refused.

use std::collections::BTreeSet;
use std::net::IpAddr;

use tokio::net::TcpListener;

/// A source is held back once its line is this long, and until it is half as long.
const LINE_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Sieve(BTreeSet<IpAddr>);

impl Sieve {
    pub fn is_on(&self) -> bool {
        !self.0.is_empty()
    }

    /// Only the line of `newcomer` can have grown since the last call.
    pub fn adjust(
        &mut self,
        listener: &TcpListener,
        newcomer: Option<IpAddr>,
        length_of: impl Fn(IpAddr) -> usize,
    ) {
        let staying = self.0.iter().copied().filter(|it| length_of(*it) > LINE_MAX / 2);
        let crowds =
            BTreeSet::from_iter(staying.chain(newcomer.filter(|it| length_of(*it) >= LINE_MAX)));
        if crowds != self.0 {
            #[cfg(target_os = "linux")]
            if let Err(error) = socket2::SockRef::from(listener).attach_filter(&filter(&crowds)) {
                tracing::debug!(%error, "cannot hold a crowd back");
            }
            self.0 = crowds;
        }
    }
}

/// A program in classic BPF that drops the SYNs of `crowds`. Its packets begin at the TCP header.
#[cfg(target_os = "linux")]
fn filter(crowds: &BTreeSet<IpAddr>) -> Vec<socket2::SockFilter> {
    use libc::{
        BPF_ABS, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_RSH, BPF_W,
    };
    const TCP_FLAGS_AT: u32 = 13;
    const SYN: u32 = 2;
    const IP_HEADER_AT: u32 = libc::SKF_NET_OFF as u32;

    let step = |code: u32, operand| socket2::SockFilter::new(code as u16, 0, 0, operand);
    let load = |size, at| step(BPF_LD | BPF_ABS | size, at);
    let skip = |test: u32, operand, if_so, if_not| {
        socket2::SockFilter::new((BPF_JMP | test) as u16, if_so, if_not, operand)
    };
    let (pass, discard) = (|| step(BPF_RET, u32::MAX), || step(BPF_RET, 0));

    let mut program = vec![load(BPF_B, TCP_FLAGS_AT), skip(BPF_JSET, SYN, 1, 0), pass()];
    for crowd in crowds {
        // The IP version, and the words of the header that name the source. For IPv6 that is a /64.
        let (version, words) = match crowd {
            IpAddr::V4(it) => (4, vec![(12, it.to_bits())]),
            IpAddr::V6(it) => {
                (6, vec![(8, (it.to_bits() >> 96) as u32), (12, (it.to_bits() >> 64) as u32)])
            }
        };
        let mut rest = 2 * words.len() as u8 + 1;
        program.extend([
            load(BPF_B, IP_HEADER_AT),
            step(BPF_ALU | BPF_RSH, 4),
            skip(BPF_JEQ, version, 0, rest),
        ]);
        for (at, word) in words {
            rest -= 2;
            program.extend([load(BPF_W, IP_HEADER_AT + at), skip(BPF_JEQ, word, 0, rest)]);
        }
        program.push(discard());
    }
    program.push(pass());
    program
}

#[cfg(all(test, target_os = "linux"))]
#[tokio::test]
async fn only_a_crowds_connections_wait_and_only_until_its_line_is_short() {
    use std::time::Duration;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let [crowd, other] = [2, 3].map(|last| IpAddr::from([127, 0, 0, last]));
    let connect = |source| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(std::net::SocketAddr::new(source, 0)).unwrap();
        socket.connect(listener.local_addr().unwrap())
    };
    let mut sieve = Sieve::default();
    for source in ["10.0.0.1".parse().unwrap(), crowd, "2001:db8::".parse().unwrap()] {
        sieve.adjust(&listener, Some(source), |_| LINE_MAX);
    }
    let mut held = std::pin::pin!(connect(crowd));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut held).await.is_err());
    connect(other).await.unwrap();
    sieve.adjust(&listener, None, |_| 0);
    held.await.unwrap();
}
