# After the erasure of a wrong event, its declaration withdraws the correction

**Fixed for hand-overs, open for packings. Found by** an independent model-run test of holds, on real processes. Custody version 8 caused it, and no release has it.

**Symptom.** A log had an event with `"disposition":null`, its exact declaration, and the correction without that member. After the erasure of the first, the holder returned to the seller.
For a packing that 5366c9d2 had erased, the item lost its container's hold at the upgrade.

**Cause.** An erased event counts as never delivered, so the declaration matches loosely, and version 8 ignores such spellings there.
The log then equals one with an unrelated erased event and a respelled declaration, where the withdrawal is right. So only an uncertain answer is right for both.

**Fix, for hand-overs.** If the key has an erased event, a sole loose match in which either side has such a spelling makes the holder unknown.
`TestErasureOfARespelledHandOverDoesNotRestoreTheFormerHolder` fails without it.

**Cost.** An unrelated erasure also makes that holder unknown, until the right hand-over is appended with an `eventID`.

**Failed attempt, for packings.** With the same rule, the erasure of an unrelated scan revived a rightly withdrawn packing, and put the item under the container's hold.
`erase` does not check a scan for holds, so that would be silent. It would have to check every event of a key that has a declaration, which was not tried.
`TestErasureOfARespelledPackingKeepsItsCorrection` is an expected failure. `erase` refuses such an erasure while the hold is open.
