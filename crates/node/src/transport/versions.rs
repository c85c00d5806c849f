//! Members that were turned away for speaking another wire version.

use stillframe_core::NodeId;

use super::Transport;

impl Transport {
    /// Each with its version. One that is no longer `unheard` has changed version, and is forgotten.
    pub fn other_versions(&mut self, unheard: &[NodeId]) -> Vec<(NodeId, u16)> {
        self.other_versions.retain(|member, _| unheard.contains(member));
        self.other_versions.iter().map(|(member, version)| (*member, *version)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;
    use std::time::{Duration, Instant};

    use stillframe_config::hosts::{Host, places};
    use stillframe_config::{Config, Folder};
    use stillframe_core::message::{Lane, Message, WIRE_VERSION};
    use stillframe_rig::Ports;

    use crate::provision::create_cluster;
    use crate::transport::Greeter;
    use crate::transport::queue::length_of;
    use crate::transport::tls::Tls;

    fn get(node: &Config, path: &str) -> std::io::Result<String> {
        let (mut stream, mut answer) = (TcpStream::connect(node.api.listen)?, String::new());
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut answer).map(|_| answer)
    }

    fn until_shows(node: &Config, path: &str, text: &str) {
        let began = Instant::now();
        while !get(node, path).is_ok_and(|answer| answer.contains(text)) {
            assert!(began.elapsed().as_secs() < 30, "no {text:?} in {:?}", get(node, path));
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn pair() -> (tempfile::TempDir, Ports, [Config; 2]) {
        let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim(2));
        let host = |at: usize| Host { port: Some(ports.peer(at)), ..Host::loopback(1) };
        create_cluster(
            dir.path(),
            &places(&[host(0), host(1)], 1).unwrap(),
            Default::default(),
            1,
            vec![],
        )
        .unwrap();
        let configs = [0, 1].map(|slot| {
            let listen = format!("api.listen=127.0.0.1:{}", ports.api(slot));
            Folder::of(dir.path(), slot).load(&[listen]).unwrap()
        });
        (dir, ports, configs)
    }

    fn run(config: Config) {
        std::thread::spawn(|| crate::run(config));
    }

    /// Dials `node` as the member `from`, and sends it `frames`.
    fn send(from: &Config, node: &Config, frames: &[&[u8]]) -> TcpStream {
        let mut session = Tls::new(&from.roster, &from.keys).unwrap().dial().unwrap();
        let mut socket = TcpStream::connect(node.peer_listen).unwrap();
        for frame in frames {
            session.writer().write_all(&[&length_of(frame)[..], frame].concat()).unwrap();
        }
        while session.is_handshaking() || session.wants_write() {
            session.complete_io(&mut socket).unwrap();
        }
        socket
    }

    #[test]
    fn a_later_release_that_has_this_version_is_read_past_its_unknown_kinds() {
        let (_dir, _ports, [node, other]) = pair();
        run(node.clone());
        until_shows(&node, "/metrics", "stillframe_peer_messages_received_total 0");

        let mut greeting = Greeter::new(&other).greeting(Some(0), Lane::Control);
        greeting[..2].copy_from_slice(&(WIRE_VERSION + 1).to_le_bytes());
        let known = Message::Subscribe { on: false }.encode();
        let _connection = send(&other, &node, &[&greeting, &[200, 1], &[1, 200], &known]);
        until_shows(&node, "/metrics", "stillframe_peer_messages_received_total 3");
    }

    #[test]
    fn a_running_node_names_a_member_of_another_version_until_it_is_upgraded() {
        let (_dir, _ports, [node, other]) = pair();
        run(node.clone());
        until_shows(&node, "/v1/status", r#""other_versions":[]"#);

        let theirs = WIRE_VERSION + 1;
        let _connection = send(&other, &node, &[&theirs.to_le_bytes().repeat(2)]);
        let named = format!(r#""other_versions":[{{"slot":1,"wire_version":{theirs}}}]"#);
        until_shows(&node, "/v1/status", &named);
        until_shows(&node, "/v1/status", &format!("Wire version {theirs} is spoken by node 1,"));
        until_shows(&node, "/metrics", "stillframe_members_other_version 1");
        assert!(!get(&node, "/v1/status").unwrap().contains("check power"));

        run(other);
        until_shows(&node, "/v1/status", r#""other_versions":[]"#);
    }
}
