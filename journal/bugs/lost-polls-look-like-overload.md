# Lost polls were taken for an overloaded quorum

**Found by** `lossy_links_stall_no_update_while_f_are_down`, when another change gave it a new course. A scan took 6.4 s.

**Cause.** A scanner [thins out its repeats](overload-outlasts-its-load.md) once a poll has gone unserved for 1.5 s. On lossy links it then asked one hub every 0.8 s, and hardly ever the voters, although rounds went on.

**Fix.** That time counts only from the last new round.

**Test.** The same. Its waits fell from about 3 s to 1.4, and the longest of eight courses was 2.0 s. The tests of recovery from an overload still pass.

**Cost.** While rounds still end, an overloaded voter gets every scanner's repeats again. That was not measured apart.
