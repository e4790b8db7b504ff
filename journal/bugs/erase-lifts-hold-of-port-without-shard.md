# `erase` lifts the hold of a port without a shard

**Found by** an independent model-run test of the [fix for other ports' releases](erase-applies-release-of-another-port.md), on real processes. 9733fbd has it too.

**Symptom.** A hold for `nl/vli`, which has no shard, was in `nl`. The only open port had a release. `erase 'nl/*'` exited with 0, and `get nl/vli` lost the hold.

**Cause.** `listReleaseQueries` lets the open ports stand for the country's shard, although other ports still read and write it. The oracle in `hold_property_test.go` has the same exemption.

**Fix.** Open; none was tried. Deleting the exemption is the candidate. Every shipment that was held before its port opened and released afterwards would then need `--remove-hold`.

**Tests.** `TestErasureIsRefusedForAHoldOfAPortWithoutAShard` is the expected failure.
