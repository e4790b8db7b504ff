# Deferred inherited entries

## Problem

A recovery's founder must keep its uncommitted entries, since a lost node may have completed their majority. It committed and applied them alone.
A later recovery that named it as lost need not find them, so it [kept a record that the shard lacked](../bugs/two-recoveries-leave-a-diverged-founder.md).

## Design

The provisional membership records `originCommit`, the last inherited entry that is known to be committed. The code is in `replica/inherited.go`.

- **No replica applies a later proposal** until a proposal or change is committed after the change that ended the provisional state. A leader appends those only once that change
  is committed, so a majority has stored that the generation outranks its origin. Every later recovery hears from one of that majority. The leader adds an empty change for this purpose.
- **A snapshot precedes the deferred entries.** The applied point is repeated with each provisional membership, so that it lists the joiner.
- **A joiner stores the deferred entries first.** It requests them in its queries, writes them as fragments, and installs the snapshot together with them.
  So a provisional log still always holds its origin, and a joiner drops no entry of its own that has a receipt. A point without those entries ranks below the origin.
- **A joiner that has applied more** refuses the snapshot. The leader then applies up to that joiner's position, since applied records were committed.

## Options

| Option | Result |
|---|---|
| The founder waits until a majority are members | 9 of 300 runs still failed, in place of 208: a learner has no log yet. |
| The recovery copies the entries to a majority before the generation starts | Not built. A returning node with a later term of the old generation outranks those copies. |
| The same, with an entry of a higher term after them | Not built. That log would outrank a returning node's receipts before any peer had joined. |
| Drop the uncommitted entries | Loses a receipt that the founder and the lost node issued. |
| Send the entries in the snapshot message | Not built. The leader repeats that message at each heartbeat, and the entries can take many megabytes. |
| **Defer them on every replica** | Chosen. |

## Measurements

In the simulation, B has an entry that no other node holds, recovers with C, and is isolated 0 to 399 ms later. A and C then recover without B.
Each delay runs with three seeds, two of which reboot every node in between (`-delay-step 1ms`).

| Test | Failing delays of 400, without deferral | With deferral |
|---|---|---|
| `TestFounderThatIsNamedAsLostKeepsNoRecordWithoutAReceipt` | 238 | 0 |
| `TestFounderAppliesNoEntryThatALaterTermOfTheOldGenerationReplaces` | 226 | 0 |
| `TestJoinerKeepsAnInheritedReceiptWhenTheFounderIsLost` | 0 | 0 |

The first replaces an expected failure of the same name, which compared two applied positions at one delay. It now requires one chain on all nodes, and B's return.

Of seeds 1 to 5,000 of `TestRandomFaults`, 2592, 3405 and 4528 made no progress; 2592 did so before this change too, as did seed 956 of `TestRandomFaultsWhileReplicasJoin`. In each, a majority appeared to have lost data, and `recover`
asked for `--lost-node` for a node with unapplied entries of another generation. The simulated operator followed only the advice to accept a loss. It now follows both, and must still lose no receipt.

## Costs and limits

- A join with deferred entries takes at least one more heartbeat interval of 50 ms, and one query for each 2 MiB. Other joins are unchanged.
- The membership and the write-ahead log have an optional field, so a recovery sets it only at feature level 2. Below that, a node that was named as lost must be emptied before it starts, as for epochs.
- An old image of a founder more often has unapplied entries, so a recovery that must accept a loss more often needs that `--lost-node` too.
- A joiner's records may be ones whose loss the operator accepted. The leader ignores those of a generation before that of `originCommit`. A restored backup has no generation, so for one
  the leader replays the deferred entries on a copy of its state, and applies them only if they yield the joiner's root.
- At feature level 1 a peer may be a released node, which joins only through a snapshot after the inherited entries. The founder must then apply them alone, or drop them and risk a receipt.
  So `recover` [now refuses in that case](../bugs/founder-applied-entries-alone-at-level-1.md), and defers in every other.
- A founder's records from a backup, or from a majority whose other disks are lost, are already applied. If a later recovery accepts their loss, the node quarantines them.
