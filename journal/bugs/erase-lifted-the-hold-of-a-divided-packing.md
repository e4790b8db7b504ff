# `erase` lifted a container's hold from contents whose packing was divided between shards

**Found by** an independent model-run test of the clients, on real processes.

**Symptom.** A port opened between the copies of one packing: the container's was in `nl`, the pallet's in `nl/rtm`. The container had a hold in `nl` and a scan in the port.
`erase nl/rtm --key CONTAINER --port-only` exited with 0, and the pallet lost the hold.

**Cause.** The view ends a link at any erasure of the parent's key in the shard of the child's copy. The check assumed that only a row with a packing event can be a parent's: it skipped other rows, and ignored their erasure in `mayChangeContents`.

**Fix.** Any erased key counts as a possible parent. If a covered shard is not named, the check reads each whole key there too, and compares the holds of those that have a hold or a packing in it (`addPossibleParents`).
It repeats that before and after the tombstone, as for a packed key. If all are named, the rows with the hold are targets themselves.

Changing the view to keep the link was rejected: a packing that is stored only under its child's key would then outlast the erasure of its container.

**Test.** Three cases of `TestErasureIsRefusedForAHoldThatDependsOnBothSidesOfAPortsOpening`, and `TestTombstoneOfAKeyWithoutPackingsIsRefusedForALaterHoldInAnotherShard`.

**Cost.** A key that keeps a hold through another shard needs `--remove-hold`, although it may have no contents. The property test's refusals that change nothing rose from 11 to 19, beside 60 needed ones.
An erasure of whole keys in only a port, or only its country's shard, reads their histories again and those in the other shards, and needs `read` and a majority there, also with `--port-only`.
Its tombstones are not pipelined: 50,000 keys of such a port took 2.4 s instead of 1.6 s, in one run each on a loaded machine.

**Later.** This fix [refused and slowed the erasure of plain keys](plain-erasure-needed-every-port.md), which lowered those costs, and [missed a row without a key](submit-lifted-the-hold-of-an-erased-container.md).
Without an event of the container in the port, [the link outlasts the erasure](erased-container-kept-its-content.md).
