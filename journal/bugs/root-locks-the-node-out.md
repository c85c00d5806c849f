# A command run as root locked the node out of its log

A model tester ran `first-start` with plain `sudo`. It said "ready", and the node could not read `data/log`. The node's own advice named no user.

**Cause.** The command makes a new log, of mode 600, which belongs to whoever runs it. So do `roster begin`, `keygen` and `node`.

**Fix.** As root, each refuses a folder whose `secret.key` (or, with none, the folder itself) is another user's, before it writes anything, and says what to run. A node whose log is root's already still starts.
Handing the new files to the owner was considered, but root would then give away files by names that the owner controls.

**Test.** `root_writes_nothing_in_another_users_folder`. It needs root.

**Cost.** To run a node as root in a folder that was copied with another owner, run `chown -R root` on it first.
