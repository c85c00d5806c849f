# 100,000 homes beside 600 sites, profiled

## The questions for the fleet

One machine cannot run 121 voters, 479 followers and 100,000 homes that each make every check. A smaller model lacks a voter's two shared cores, its links, and the batches that are stored as shards.

1. Where does a voter's time go under the homes' load, in their admission, and after all voters restart?
2. What do the cures gain there, in turn with 0.5.0? And does the final build meet the aims for calm, empty disks, blackouts and liars on the same machines?
