# A condition on tombstones

## Problem

The client checked for open holds and then sent the tombstone. A hold that committed in between was removed, and only `erase` noticed, afterwards.
A bulk erasure is paced, so that interval lasts seconds. `TestTombstoneIsRefusedForAHoldThatFollowsItsPlan` showed it.

## Options

| Option | Finding |
|---|---|
| Holds in the verifier's state | Changes the state that checkpoints hash, and cannot cover containers, whose links are in erasable payloads. |
| A check at admission | Leaves the interval from admission to commit, and needs history from the object store. |
| A condition "no hold or packing since P" | Only the payload shows that an event packs; its type is arbitrary. A replica that has caught up can hold a stub where another holds the payload, so their verdicts would differ. |
| A condition "no hold type since P" | Deterministic, but misses a key that is packed into a container that was held already. |
| A condition "no event since P" (chosen) | Needs only the key index and the proposal element of conditional appends. |

The condition covers the whole-key targets and every container that the check followed in that shard. The admitting replica searches from P, so no
earlier history is needed, and each replica searches the rest when it applies the proposal. A Writer's tombstone has a fallback, so the tombstones behind it
are not delayed and a resend after a leader's failure gets the same verdict. Root keys sign no fallback; `submit` sends the same bytes with a newer P.
A delayed copy is harmless, because each copy carries a check that passed.

The price is that a harmless event also fails the condition. The client checks that tombstone's targets again, up to 32 times. A key that gets an event in every
such interval was refused until its writer stopped or `--remove-hold all` was given.
[The review](../reviews/holds.md) made that a known issue, and added the bisection that saves the other targets of its tombstone.

A container's hold in another shard takes no condition. The tombstone does not erase that hold, and shards have no common order, so the result equals that of
erasing first.

## Continuously written keys

After its last attempt, the client erases such a key's events singly, up to a confirmed head. That covers no later hold or packing, so it needs no condition and no new format.
It costs one target an event, and a rebuild of the row in each view, so the whole-key tombstone comes first.

This is no fix for a key with a packing: erasing that event takes the key out of a hold that its container gets meanwhile. That needs the condition "no hold type since P" on the
containers, and a permanent mark on events that pack, for a container that is itself packed meanwhile. It remains a known issue.

## A tombstone without the condition

It removes any hold, like `--remove-hold all`. Refusing it would protect nothing: its signer could name the log's end as P without having read anything.
A node cannot repeat the check, which needs old payloads, and erasure must work while the object store is down or a record is damaged. So the `erase` permission is
the authority to remove a hold, and the condition prevents doing so unawares.

At feature level 1 a replica of the previous release would ignore the condition and fork the chain. Nodes refuse it there, and clients omit it, because an erasure cannot wait for `upgrade finalize`.

## Two readers of holds

`custody` imports `client`, and `Client.Erase` needs the check, so the client cannot call the view's resolver. Both now use `holdtype.ApplyChange` for opening, releasing and overflow.
The client still follows packings with its own, conservative rules. Those missed one case: erasing the error declaration of an unpacking makes the unpacking count again,
which takes the child out of the hold (`erase_declaration.txtar`).

## Cost

The check read every matched record a second time. The plan's scan now marks the keys with a hold or a packing, and only those are read again.
These are medians of the command's CPU time, in alternating runs on 3-node clusters, for keys with one plain event. The 32-core machine had a load average above 300, so wall times say little.

| Keys | Runs | c66c6c6 | With the second read | Now |
|---|---|---|---|---|
| 1 | 15 | 0.075 s | 0.079 s | 0.070 s |
| 1,000 | 9 | 0.108 s | 0.129 s | 0.107 s |
| 100,000 | 3 | 2.70 s (wall 10.2 s) | 5.20 s (14.7 s) | 2.77 s (9.4 s) |

One writer appended in a closed loop during erasures of 200,000 keys, at load averages of 90 to 250. Its median latency was 3.2 to 6.3 ms in 9 runs with the condition, and 2.2 to 6.9 ms in 12
with `--remove-hold all`. Its 99th percentile was 16 to 63 ms, and once 151 ms, against 12 to 58 ms. A quiet machine is needed to resolve a difference.
In three of those runs, 408 of the 1,800 applications of a tombstone needed an index search, with a median of 0.65 ms and, including waits for a core, a 90th percentile of 12 ms.

## Changed tests

`TestHoldBetweenPlanAndTombstoneIsReported` went with the search after the tombstone. `TestTombstoneIsRefusedForAHoldThatFollowsItsPlan`, no longer expected to fail, has both its cases, and requires that no tombstone is saved.

## Later changes

The client now runs the view's rules and covers other shards ([the bug](../bugs/erase-lifts-holds-across-a-port.md)), and [erases a busy key with a packing](../bugs/busy-packed-key-cannot-be-erased.md).
From feature level 5, [bounded targets](bounded-erasure.md) replace the condition, and the simulation is gone.
