# 100,000 homes

**Problem.** A process for each light site ends at about 10,000 of them, and a gateway seated 1,024. So nothing had run 100,000.

## The question for many machines

On one machine the homes, their 31 voters and one disk share everything, and the homes must share their pairings to fit. That leaves two questions.
Can 100,000 homes that each make every check be served beside 600 sites on real links? And how long does a change of a megabyte hold updates up when each voter has a disk of its own?
