# A repeated call drops periods from a list that 0.4.0 filled (open)

**Found by** a model tester. After the upgrade, repeating a granted call dropped 4 periods at a light site, and 7 at a voter. Nothing was oversold.

**Cause.** By reading, a grant now makes spare room in the list, in `crates/reserve/src/desk.rs`, and so does its repeat. 0.4.0 left no such room.

**Fix.** None has been tried.

**Test.** None, since it needs the program of 0.4.0.
