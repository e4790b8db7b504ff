# A copied grant is issued to a pending key first

## Problem

`shard copy-grants` read the source, issued the copies, and then corrected those whose key had changed. A `rotate 'nl/*'` between the first two steps found no grant
in the destination and succeeded. The replaced key could then append there until the correction, or for good if the command was killed.

## Decision

1. The copy is issued to `DerivePendingKey` of its holder: a curve point with a fixed 16-byte prefix, for which nobody has a private key.
2. The command selects again, from confirmed states of both shards.
3. It rotates each copy that is still selected to its holder, starts again for a changed key, and revokes its remaining pending copies.

`rotate` and `revoke` already check each shard after their last entry. Nodes now list a key's pending copies in that answer. If the check precedes step 1, step 2 sees the change.
Otherwise the check sees the pending or finished copy, and the command fails with `unsafe_change` and names it. Either remedy fences a paused copy at apply:
step 3 fails on a revoked grant, and `CheckKeyReuse` refuses it on one that was rotated to another key.

| Option | Result |
|---|---|
| Remove both commands | The split serves neither a country without a country's shard nor an existing port. Users would script `grants` and `grant`, with the same race. |
| `rotate` bars the key in the destination | A key that rotates itself has no grant under which to sign there. |
| A grant that allows nothing, then a conditional copy | `rotate` would succeed more often, but it needs a new signed format or condition, and a third entry to end the first grant. |
| One marker for a whole copy | It stops every key's rotation, and removing a killed copy's marker does not fence a paused one. |
| **A pending key for each holder** | Chosen. No new entry kind, field or verdict. |

[An earlier review](../reviews/ports.md) rejected a placeholder key, because the same race follows the check. That holds only if `rotate` cannot find the placeholder.

## Costs

- A copy takes two entries and a second selection, and a proof under it has one rotation. The time for a large copy was not measured.
- It needs feature level 2: older nodes neither list pending copies nor track former keys.
- After a killed copy, `rotate` and `revoke` of its keys take effect but fail, until the issuer repeats the copy or the named grant is ended.
  Any broker can cause that failure by a grant to a pending key, as it can by an unsolicited grant to the key itself.
- Two concurrent copies by one key to one shard [at first revoked each other's pending copies](../bugs/concurrent-copies-revoked-each-other.md).

## Changed tests

| Test | Change |
|---|---|
| `TestCopyIssuesNoGrantToAKeyThatWasReplacedSinceItsSelection` | No longer expected to fail, and also checks rotations. |
| `TestCopyOverridesARotationByAReplacedKey`, `TestCopyOverridesASecondRotationByAKeyThatReplacedItself`, `TestCopyKeepsARotationByTheReplacementKey` | They needed the replaced key to hold a copy. `TestKeyThatTheOperatorReplacedCannotUseItsPendingCopy` and `TestKeyThatReplacedItselfCannotUseItsPendingCopy` require that it can neither append nor rotate at that point. |
| `TestCopyKeepsARotationByTheOperator` | Replaced by `TestKeyChangeFailsWhileAPendingCopyCanReachTheKey`. |
