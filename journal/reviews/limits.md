# Known issues that no fix can remove

An independent model reviewed each known issue outside "Speed", and tried to design a fix for it. It read the journal and part of the code, and ran nothing.
A fix that costs speed or needs a new format counted as possible. Of 72 causes, it agreed that 15 have none. These seven had lines of their own, and are now the README's limits.
Their expected failures stay, so that a change of the behavior is noticed.

| Limit | Why no fix exists | Argument |
|---|---|---|
| Former nodes issue receipts | They see only an outage of the store. A lease would stop appends in each such outage. | [restore-took-silence-for-a-stop](../bugs/restore-took-silence-for-a-stop.md) |
| An abandoned history serves its clients | Nothing that they reach knows of the recovery. | [abandoned-history-serves-its-clients](../bugs/abandoned-history-serves-its-clients.md) |
| A revocation that no reachable node has | Waiting for it would stop a shard whenever another is down. | [returning-node-missed-a-revocation](../bugs/returning-node-missed-a-revocation.md) |
| A majority hides revoked attesters | It takes a majority of faults, and only a replay refutes it. | [majority-hides-revoked-attesters](../bugs/majority-hides-revoked-attesters.md) |
| One holder counts as two attesters | No node knows who holds a key. | [one-holder-counts-as-two-attesters](../bugs/one-holder-counts-as-two-attesters.md) |
| A port's condition and a concurrent event in its country's shard | The two shards would have to stop together. | [conditions-were-false-or-got-the-wrong-code](../bugs/conditions-were-false-or-got-the-wrong-code.md) |
| One replica down and another full | Two of three replicas have failed. | Its expected failure, in `reserve_linux_test.go` |

A second model reviewed three more after their authors had fixed what they could:

| Limit | Why no fix exists | Argument |
|---|---|---|
| The entries after one that no disk has | A majority is damaged, and their chain hashes depend on it. | [accepted-gap-deleted-logged-entries](../bugs/accepted-gap-deleted-logged-entries.md) |
| First disk images on a majority | Every replica has failed, and the disks equal those of a first start. | [first-image-founded-the-country-again](../bugs/first-image-founded-the-country-again.md) |
| A port whose creation no copy has | Every disk and that chunk are gone. | [restore-dropped-a-port-that-only-the-store-had](../bugs/restore-dropped-a-port-that-only-the-store-had.md) |

It rejected four others. For the backlog of revocations and a node that overstates them, a replica could ask that peer for just the keys of a grant.
An outbox of 9733fbdfae7e could take the lost port's epoch from the operator, and `restore --upload-missing` could read the running replicas' tombstones.

A third model argued that [a repeat that is not queued](../bugs/outbox-stored-the-repeat-of-an-erased-event.md) and [an outbox's hashes](../bugs/outbox-kept-a-refused-key.md) have no fix. A fourth found the designs below, so both stay known issues.

The first also agreed to one clause of these known issues, which stay listed for their other clauses or until those are fixed:
a signer that was already replaced in a shard; a tombstone that no copy records; a forged reference that is already saved;
a spelling that was erased before its index; a broker's first grant during an outage of the country's shard; a late renewal without a pin; and a client that was cut off while all its addresses vanished.
A later model-run review named untried designs for [the reference](../bugs/forged-hold-reference.md) and [the spelling](../bugs/level-1-condition-missed-another-spelling.md).

## Fixes that it proposed for issues that are still open

None has been tested.

| Issue | Design |
|---|---|
| A hold that is opened in another shard during `erase` | Lock the key in the covered shards, or keep the link's hashes until a second check has passed. |
| The same, from a later review | Save an intent, read the other shard, and then commit or cancel. The other shard never waits. |
| A replica of a shard that a restored registry lacks | A tombstone that names that shard's ID. |
| A store that was replaced under an earlier release | `compact` fails until the operator has declared the former stores. |
| A busy container, and a packing under only its child's key | A tombstone target for a whole key up to a position. |
| A copy from c66c6c6 that equals its correction | Read the first payload at query time, for an ambiguous row only. |
| A signer's rotation in another shard | Verify it from that shard's majority, and refuse the key at admission. |
| Segments before a lost one | Adopt them as a second range, under their stored heads. |
| An outbox's hashes | Keep only the ID, position and digest, and let a new request compare a repeat with the writer's own entry. |
| A repeat that is not queued | Spill to disk under a key in memory; across restarts, use a key for each event that a service outside the backup holds. |
| A kept head at an evicted position | Keep every chain hash on the replicas, at 32 bytes an entry. |
| Colliding proposals | A wider stream number. |
| The log's time ahead | A root-signed entry that lowers it after a checkpoint. |
