# An erased release counted in some queries only

**Found by** an independent model-run campaign, whose checker expected a country's hold to return after `erase --port-only --key` of the port that had released it. The custody rules did not say. A kept history of that campaign has no violation under the rule below.

**The rule.** Within one row no erasure reopens a hold: a release's stub keeps its type, and the erasure of the whole key removes the hold with it. So a release counts after any erasure, also for another row's hold.
The opposite rule was considered. It would put shipments that customs has released on hold at an upgrade, and let a key with only `erase` withdraw an authority's release. So the port's answer was right, and stays.

**Symptom.** A test of that rule in each case found one exception. A container number's hold was released under its BIC URN, at feature level 1. `PlanErasure` of only that URN reported no change, and `get` then showed the hold again.

**Cause.** `ResolveHold` reads the log, which keeps the stubs. `get` skipped that read if no other spelling had a row, and the erasure of a whole key removes its row.

**Fix.** `ResolveHold` decides in every case. In a shard that has existed at feature level 1 it searches for the URN although that has no row.

**Test.** `TestErasedReleaseStillLiftsItsHold` erases releases singly and by key, in the hold's row, under other spellings and in a port, and checks again after `compact`.

**Cost.** In those shards, `get` of a container number on hold asks one replica. It needs no majority, since a replica that omits the release only keeps the hold.
