# `hold release` missed a hold that one port had released

**Found by** an independent model-run test of the permission `hold`, before its release.

**Symptom.** `nl` took a hold, and then `nl/rtm` and `nl/ams` opened. A release was appended to `nl/rtm`. `get nl/ams` still showed the hold, as documented,
but `hold release nl/ams` failed with `not_found: ... it has no open hold`.

**Cause.** The command read only the merged answer of all shards, in which one port's release lifts a hold from before its split.

**Fix.** It also reads the country's shard alone, which costs one more query. A port's own hold is lifted only in that port, so the merged answer has each of those.

**Test.** `TestReleaseLiftsAHoldOfTheCountryThatOnePortHasReleased`.
