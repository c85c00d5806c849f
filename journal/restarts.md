# Starting again when too few sites have their data

With f+1 empty disks no quorum can vote, since an empty disk must first catch up from one. The only way out was a new key at every site.

| Option | Why not |
|---|---|
| A flag that makes an empty disk sound | It stays in a unit file, and the next disaster is then repaired in silence, with seqs used again |
| A restart in `roster.toml` makes any empty disk sound | The same: the file stays |
| A hand-over that the operator signs, spread by the members | It reuses the most code, and survivors follow unasked. But a restart that was signed and dropped would let any liar roll the running fleet back. Empty disks still need a step of their own |
| The operator signs each running process's nonce | No replay at all, but it needs every site's client port, and fails if a process restarts |
| **A change that names a view, and one command at each stopped site** | Chosen. No message begins a restart, so a quorum of operators' hands is what ends the old roster |

The first idea was to give the view a seal that never lapses. A certificate with no votes is less: the empty view already has one, so the
kernel gained a second case of that and one record, and nothing new on the wire. The record must state a last vote at that view. Without it an
empty node would take the empty view for fresh.

The view comes from running nodes and not from their disks. A disk holds the newest values only as shards, and its last whole view can be minutes old.

The restart goes on top of the file's last change, even one that was never submitted. Taking that change's number would be neater, but if it had
been in force after all, its seqs would be used again.

Two drills ran on 16 nodes under load, with 6 disks lost. With the other 10 left running, the whole history passed. With those killed too, the restart
lost one round that a scan had shown: a disk has the last vote's seals, but not the certificate that they became. Salvaging the survivors' locks
would recover it, and is not built.
