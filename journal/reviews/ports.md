# Review of port opening, port proofs and attesters

A model-run review, by a reviewer that wrote none of the code.

## Faults found and fixed

| Fault | Test |
|---|---|
| Below feature level 2, the previous release can open a port without a split. A running Go writer or outbox kept having conditions judged in the country's shard, so two claims of one key both won. `append` of c66c6c6 had checked the registry. | `TestWritersConditionCoversAPortThatOpenedWithoutASplit`, `TestOutboxsConditionCoversAPortThatOpenedWithoutASplit` |
| The TypeScript writer had the same fault. Below level 2 it again refuses a port without a shard, as in c66c6c6. | `routing.test.ts` |
| With one recovery before a split and another that lost it, released holds reopened. The import now records the country's epoch. | `TestRecoveryBeforeTheSplitReopensNoHoldThatFollowsAnEarlierRecovery` |
| An earlier port whose registry had a fast clock lifted holds that followed its later split. | `TestReleaseInEarlierPortWithFastClocksLeavesHoldAfterItsSplit` |

## Limits

| Case | Judgment |
|---|---|
| An earlier port compares clocks | Agreed only for holds before its later split. For those, the stored logs are identical whether the hold preceded the opening or a clock was ahead. |
| A condition misses a concurrent event that is addressed to the country's shard | Agreed, given that shards have no common order. Seeing it would make each such append wait for every port. |
| One holder with two subjects counts as two attesters | Agreed. The log equals that of two holders. |
| A key that is replaced during `shard copy-grants` is briefly live in the destination | **Not a limit, and not fixed.** A split from any shard would make the command unnecessary for new shards, and removing it would end the fault. It stays a known issue, with `TestCopyIssuesNoGrantToAKeyThatWasReplacedSinceItsSelection`. |
| The copy's correction overrides a holder's rotation of the copy | Not a fault. The replaced key signed it, as a thief would have: `TestCopyOverridesASecondRotationByAKeyThatReplacedItself`. |

## Checked by reading

- **`for_port` beside c66c6c6.** Both appliers refuse the element as malformed, and the fence needs a split, which admission refuses below level 2. The element precedes the condition, so the old applier still pairs that with its entry. It counts towards a proposal's bound on entries.
- **The embedded head.** Admission refuses `inherit` from clients, so only a port's replicas can omit a revocation. A proof still needs a signed chain from the country's genesis.
- **Facts without proof.** A reinstater fact widens authority, but no more than omitting the revocation's fact would, and either only lets a live issuer sign a new grant.

## Tests

Five tests of rotations and proposals had moved to ports with copies. `test/split/rotation_test.go` now covers a rotated grant and prepared changes in a port that inherits.

On three nodes and a heavily loaded 32-core machine, `shard create` took 0.4, 1.3 and 9.0 s with 1,000, 10,000 and 100,000 grants, one run each. The last is near a writer's default timeout.

## Second review

Another model-run reviewer read the four fixes above and changed none. Each of their Go tests fails with its fix disabled.

It also tried to design a small fix for the key that is replaced during a copy, and found none that is safe. The rotation must leave a fact in the destination, where the key holds no grant yet.

| Option | Why not |
|---|---|
| `rotate 'nl/*'` adds a `revoke_key` of the old key where that holds no grant | Its signer needs a live grant there, so it misses a key that rotates itself. It would also bar a later grant to that key in only some shards. |
| The same entry for the whole country | It ends the grants that the old key controls, which include one that it has just rotated. |
| Check the source before each batch | That only shortens the interval. |
| Issue each copy to a placeholder key, check the source, then rotate the copy | The same race follows the check. |
| Issue a grant that allows nothing, check the source, then issue the copy only if that grant still has its key | It would work, since `rotate` finds the first grant. It needs a new conditional entry, and doubles the entries of a copy. |
