# Packages

**The problem.** A program that was built on a new system needed its glibc, and each site took several commands to make a user, a folder and a unit.

| Question | Chosen | Instead of |
|---|---|---|
| How to run on older systems | conda-forge's compilers, with glibc 2.28. They have aarch64 too | musl, whose speed and name lookups we would have had to measure again |
| Who makes the keys | The operator, after installing | The package, which would put one key in every copy of a disk image |
| Whether an upgrade restarts the node | No | Yes, which stalls a fleet half way through a change of wire version |

**What the first try got wrong.** Those compilers write their own folder into the program as a place to look for libraries. At a site, whoever could make that folder could run code as the node. `scripts/release` now removes it, and `scripts/check-release` looks.

That script installs the amd64 package on the system that runs it, which was Debian 12, and runs one arm64 node under qemu. Debian 11 itself, a real ARM processor, the packaged unit under systemd and the container file have not been tried.
ChaCha20 is offered only in TLS. Datagrams are small, and keep AES.
