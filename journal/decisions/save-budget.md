# Each round of a save is charged

**Problem.** A save writes the changed rows, then those that changed meanwhile, for up to 24 rounds. Its budget was checked only before the first.
One that began on an empty view followed its growth to 1.44 million rows, and added at least 5 µs an event for over 14 s, while that view was behind.

| Option | Verdict |
|---|---|
| Require credit for each round | A save starts as soon as the credit covers its first round, so the second would always be refused. A large quiet view would write for ever and never commit. |
| Charge the bytes written | Rounds of up to 16,384 changes stay in memory until the last one, so 23 of them would cost nothing. |
| **Charge each round's estimate to the credit plus an overdraft** | Chosen. The overdraft is 16 MiB plus the first round, so rounds that halve always end. The credit keeps growing meanwhile, so a budget that covers the rate of changes is never exceeded. |

A refused round leaves its changes in the log, and the earlier rounds stay appended. The next save continues from there. A view that is closing ignores the budget, as before.

A save that begins on a small table now stops after about 32 MiB. In `TestSaveThatFollowsAGrowingTableStopsAndContinuesWithinItsBudget` the earlier code saved 64 MiB within a second,
at a budget of 1 MiB/s. The effect on a lagging view's CPU time was not measured again.
