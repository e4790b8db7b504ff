# An erasure takes effect at the position that it read

## Problem

The client simulated the custody rules with and without an erasure's targets, and then raced with the log under [a condition](tombstone-condition.md).
That took 2,100 lines, 14 rows of the manual, 17 fixed bugs and 7 open ones. It also defended a property that ended with the tombstone:
erasing an item's packing succeeded while the container had no hold, and then hid every later one.

## Decision

Two forms of tombstones at [feature level 5](feature-level-5.md#tombstones), and one planner in the package `erasure`, whose comment has the invariants.

| Question | Choice | Rejected, and why |
|---|---|---|
| How storage finds a bound | One bound for each tombstone, with a posting for each of its set bits | Reading the tombstone: it can be damaged, or evicted with the events that it covers, so a read of that object would need itself. A bound for each target costs about 20 postings a target. |
| How a reducer learns that a link counts | The view looks ahead: `Event.FindErasure`, in a second pass of the history | Handing the tombstone to the reducer: 1,000 stubs and 1,000 links would be pending in a row that keeps 32 facts |
| Which links count | Those under their tombstone's grant | "Under a grant with `erase`" needs one more fact in verdicts, record buffers and the grant cache |
| A row with an event after the bound | It becomes a stub and is rebuilt. The tombstone changes no deadline. | Deleting or restarting it when the rebuild ends: views end theirs at different positions. Keeping the old state meanwhile: a removed hold would keep the row in a slow view, past a checkpoint that removes it in a fast one. |
| A link's effect on retention | It restarts the row's time, in views that reduce links | Keeping the deadline: a pinned row and a replay that lacks the pin then move to different pages |
| Users' views | They ignore links | A link would be the "latest event" of `Expiry`, and keep its row for ever |
| Subscribers | The whole key if it has no event in the gap, and otherwise each event | A bounded target: a released subscriber would delete one event, and keep the others |
| An abandoned history | A bound after the fork erases the whole key there | The bound itself: its position names other events |
| The default of `erase --key` | No links | Links keep the key, and a user who erases a key expects it to go |
| The check for holds | The view's `Merger`, over proved histories, one search for each level of containers and 2,048 keys | A view: an erasure must work without one. `custody.Reader`: it answers one key at a time. |
| Between the upgrade and `finalize` | An unbounded target on the condition that its key has no later event. It equals the bounded one whenever it is saved. | Single targets for all events: they leave the row, its holds and the abandoned copies, so the same command would mean something else for some days |
| `submit` | It checks again | Only the bound: root keys take days, and an inspector may have seen the container's new hold on the item |
| A link whose event another eraser erases without links | Each eraser searches its keys from its position to its last entry, and erases such links | A condition: busy keys would fail again |

Nodes keep the conditions of tombstones, with watched keys. Programs of 8709d7a4 send them during the upgrade, and write-ahead logs have them. They can go with level 4.

## What users lose

- An erasure without links that *adds* a hold, as of an unpacking, is no longer refused. It errs on the safe side, and links avoid it.
- A container's hold that is placed between the check and the tombstone shows briefly on the key that is being erased.
- An eraser of a port's key needs `read` in the country's shard. The former fallback read the port's whole shard.
- `Client.Erase` cannot stay, since the planner imports `client`.

## Cost

The command's CPU seconds against a `dev` cluster that shared three cores with it. These are single runs at a load average above 100, so only large differences count.

| Erasure | 8709d7a4 | Now |
|---|---|---|
| One key | 0.04 | 0.04 |
| One packing | 0.03 | 0.04, with its link |
| 50,000 keys with one plain event | 1.06 | 1.09 |
| 10,000 packed keys in 500 containers | 1.34 | 0.75 |
| 10,000 packings | 1.49 | 0.93, with their links |

## Checks

- The views' equivalence test, the storage fixtures and the change feed's model draw bounded targets and links. `TestViewsAgreeAfterBoundedTargetsAndLinks` adds pins, a delayed rebuild, a replay and a restore.
- `TestNoAcceptedErasureChangesAHoldThatIsNotNamed` compares a real view before and after 80 random histories' erasures in three shards. It found that a link matches a declaration in another shard only loosely, which can add a hold. That is a known issue.
- A wrong guess: the first pass of a rebuild seemed complete if an earlier tombstone had no links and covered only stubs. But it decides whether a later tombstone's links count. The model of links found that.
- The same test of views passed 8,000 seeds, after seed 848 had found a search for checkpoints from position 0.
- `TestErasureReachesAQuarantineWhoseForkIsEvicted` found that a bound among a quarantine's evicted records was taken for common to both histories.

## Changed tests

The tests of the simulation, its retries and its watched keys went with them: `concurrent_erasures_test.go`, `partial_erasure_test.go`, `unrelated_erasures_test.go`, and those that expected a refusal for an event after the plan.
`TestEventsBetweenAPlanAndItsTombstoneStay` and `TestErasureBeforeFeatureLevel5IsRefusedOrExact` replace the last group.
The property test no longer limits needless refusals, which measured the simulation; it requires a hold for each. Tests whose marker is a holder, or that need a packing gone, pass `--no-links`.
Of the earlier reproductions, one adds that flag, one now requires the outcome of an erasure before the concurrent hold, and three programs call `erasure.EraseKeys`.

## The planner stays in `client`

It first became a package `erasure` above `client`. That removed `Client.Erase` and the other documented methods, since they would have needed an import cycle, and users gained nothing from the break.
The planner needs only the rules, and not the package `custody`, so it moved back under the released names. Only the planners that returned tombstones without links are gone.
