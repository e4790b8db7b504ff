# Legal holds

## Problem

Any key with `erase` could erase evidence, and retention will do so on a schedule. The first version, in 3ec91b88, had three faults: no port opened while its country's shard had a hold,
a held container's contents were unprotected, and `erase` succeeded after a recovery had lost the hold.

## Decision

Two kinds of entry under the permission `legal-hold`, and section 6 of the state. `verifier/legal_holds.go` has the rule, and `internal/tools/legalhold` the commands' plans.

| Question | Choice | Rejected, and why |
|---|---|---|
| What identifies a hold | Its case | A random ID: a command that failed in some shards would make a second hold when it is repeated. A hash of the case and the key: it confirms a guess of the key. The price is that a release ends the whole case. |
| Which shards | All of the country's | The named ones: the first version needed four rules for what a port's release leaves in its country's shard, and missed a shipment's next port. |
| How a port gets the keys | The command recovers them from the held events, in any shard | The keys in the entry: they would be permanent, and a key can be personal data. |
| Keys without an event | Refused | They are mostly misspelled, and no event could name them for a new port. |
| What completes a port's hold | A flag in the entry | The first entry of that hold, as first designed: with several entries, or another key placed under the same case, the port would erase before it had all keys. |
| A recovery | Its epoch makes the open holds incomplete | Only a notice: a script would erase anyway. Stopping erasure in every recovered shard: it changes stored verdicts, and delays the erasures that a recovery must repeat. |
| Contents | From the container's own events | From a view: its rows expire, and a hold must be placeable while views are down. |
| Depth | Contents of the named keys, and their containers, at any depth and time | Also the other contents of those containers: one reused container would reach most of a port. |

A port reads the holds from the state that its import proves anyway, so no fact type is needed.

`status` compares the shards' counts of holds. A node reports them only to keys with `read`, since their rise would warn a broker.
`legal_hold` entries may use the disk's reserve, as tombstones do. Otherwise a nearly full shard could erase but not hold.

## Left open

- A recovery that loses a shard's only hold leaves nothing to mark. `recover` says that holds may be lost, and `status` shows the difference if another shard kept it. `erase` does not compare shards.
- A key's hash in one shard cannot be turned into its hash in another. If only the recovered shard has the key's events, `confirm` cannot name the key, so it keeps that shard from erasing until someone places the key again.
- An erased packing lists no child, and its parent's link none. `place` then misses the contents, as it does if only the children have the event. It follows a child's link to its container.
- A packing above 1 MiB keeps only its first child in the parent's event. The first implementation held 2 keys of 6,001 for one. `place` now reads the following entries of that stream, which misses the rest of an upload that was interrupted for over a minute.
- In a country without a shard of its own, a new shard inherits nothing. It has no hold until `shard create` or `confirm` adds them, and `status` reports that.

## Times

Whole commands on a `dev` cluster with four shards and three shared cores, one run each, in ms:

| Case | `place` | `list` | `list --case` | `confirm` | `shard create` | `release` |
|---|---|---|---|---|---|---|
| One key | 198 | 144 | 141 | | | 231 |
| A ship with 200 containers of 200 items, beside that case | 1,863 | 205 | 1,678 | 1,910 | 2,397 | 251 |

## Checks

`TestLegalHoldsMatchAModel` runs 10 seeds of holds, releases, all forms of target, epochs and a port's opening, and restores the state after each step.
`TestRecoveryThatLosesALegalHoldStopsErasure` restores two ports from backups of different ages.
