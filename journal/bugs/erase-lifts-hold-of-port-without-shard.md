# `erase` lifts the hold of a port without a shard

**Found by** an independent model-run test of the [fix for other ports' releases](erase-applies-release-of-another-port.md), on real processes. 9733fbd has it too.

**Symptom.** A hold for `nl/vli`, which has no shard, was in `nl`. The only open port had a release. `erase 'nl/*'` exited with 0, and `get nl/vli` lost the hold.

**Cause.** The check let the open ports stand for the country's shard, although other ports still read and write it. The oracle in `hold_property_test.go` had the same exemption.

**Fix.** Both exemptions are deleted. A hold counts in each query that shows it.

**Tests.** `TestErasureIsRefusedForAHoldOfAPortWithoutAShard` was the expected failure. `TestErasureIsRefusedForAHoldThatOnlyAnotherPortHasReleased` now releases the hold in the country's shard before it erases.
The script `erase_targets.txtar` expects the refusal after the release in its port, and does the same.

**Cost.** To erase a shipment in the country's shard that was held there and released only in ports, release it there too, or name the hold with `--remove-hold`.
