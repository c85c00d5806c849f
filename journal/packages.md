# Packages

**The problem.** A program that was built on a new system needed its glibc, and each site took several commands to make a user, a folder and a unit.

| Question | Chosen | Instead of |
|---|---|---|
| How to run on older systems | conda-forge's compilers, with glibc 2.28. They have aarch64 too | musl, whose speed and name lookups we would have had to measure again |
| Who makes the keys | The operator, after installing | The package, which would put one key in every copy of a disk image |
| Whether an upgrade restarts the node | No | Yes, which stalls a fleet half way through a change of wire version |

**What the first try got wrong.** Those compilers write their own folder into the program as a place to look for libraries. At a site, whoever could make that folder could run code as the node. `scripts/release` now removes it, and `scripts/check-release` looks.

That script installs the amd64 package on the system that runs it, which was Debian 12, and runs one arm64 node under qemu. It passes with link-time optimisation on. A real ARM processor has not been tried, nor has the container file, for want of a container engine.
ChaCha20 is offered only in TLS. Datagrams are small, and keep AES.

**Debian 11 found two faults that no test on a full, newer system could.** The package ran under qemu with that release's own kernel (5.10) and systemd: start, watchdog, `upgrade now` and removal worked.
But `systemctl reload` failed, since a minimal system has no `/bin/kill`. And in the tutorial's fleet, OpenSSL 1.1.1 made the manual's certificate with one extension twice, which a node refuses.

The tutorial found a third. With the read-only token in the environment, `roster apply` signed its plan and was then refused, because any token that opened the status went before the operator's key.
Grafana was not to be had, so the dashboard has never been drawn. Each of its queries gets data from a real Prometheus in that fleet.
