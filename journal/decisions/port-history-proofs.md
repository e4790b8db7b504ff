# A port's history proof has its predecessor and its split

**Problem.** A hold was appended for a port before the port had a shard. `prove --key` read only the port's shard, and `verify` called that history complete.

| Option | Result |
|---|---|
| Print a notice | `prove` already did, but the auditor sees only `verify`, and a script only its exit code. |
| Add the country's history under any head | The prover can choose a head from before the hold. |
| End the country's part at the split | It would hide a later tombstone, and events that `history` prints. |
| **Add it under a recent head that includes the split** | Chosen. |

The file's registry shows that the port has a predecessor, so removing that part fails verification unless the auditor allows it.

Two valid files are still not called complete. A port without a split has no entry that dates the country's head, and comparing two logs' clocks would be a guess.
Key hashes depend on the shard, so in a file without content only a reader who knows the key can tell that both parts are of one key.

Tests: `TestPortHistoryIsCompleteOnlyWithItsPredecessorAndSplit`, its vectors in TypeScript, and the script `port_history_proof`.
