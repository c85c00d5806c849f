# Joining with one visit, applying a host list, and names

**The problem.** A model that tried 0.3.0 as a new user needed two visits to each site: one to make its key, and one to bring the roster that lists it. Adding 20 sites to 16 was refused with no hint of a size, and it found 8 + 12 by trial.
`submit` wanted a site's write token, and the host list's names were dropped. Options with no figure were ruled out by argument, and not built.

| Question | Options | Choice |
|---|---|---|
| How a new site gets its roster | A one-time token that lets a site add itself would put a part of the operator's power on the voters. A push from the operator needs a way into each site | The site has any old roster, and knocks at voters as a guest does. Once its key is listed, a gateway serves it as it serves a retired guest: with the changes, and nothing else. That took no new message |
| How large a step is | The largest that H4 allows is 8 among 16, but then one more failure stalls the fleet until the new sites run | The largest that leaves room for half of f |
| How `apply` resumes | A file of progress could disagree with the roster | It signs the whole plan first, so the roster file is the progress |
| What shows that the operator submits | The signed change alone is in every copy of the file, even one that was never meant to come into force. A signed time needs the site's clock | A signature on the node's challenge, which is a hash of its own secret and its uptime |
| Where names live | A new field in `Member` would change every released roster's digest | Edits of their own. A first roster's are signed together with its pools |

**Measured,** once, with a debug build on a busy machine. 16 sites grew to 36 in steps of 5, 6, 7 and 2, in 10 s. The new sites had only the first roster, and had waited for 12 s. None of 152 updates with scans at one site failed meanwhile.
A site that has waited long knocks only every 20 s, so each step can take that much more.

**Costs.** A waiting site sends about 3 KB a knock, by our estimate. A node that the operator talks to can pass on another node's challenge, and so read there and submit signed changes for ten minutes. A member can do both anyway.
Other columns of a host list now reach every site, so those with a heading such as `password` are left out.
