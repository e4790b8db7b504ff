# The erasure of a plain key needed every port

**Found by** an independent model-run test of erasures, on real processes. 412a0d1b caused it, and no release has it.

**Symptoms.** `erase nl --key K` failed while an unrelated port had no majority, and `--port-only` needed `read` in the country's shard.
Beside 10 ports, `submit` failed 6 of 9 times for a key with 30 to 100 events a second, and 30,000 GS1 keys took 29 s instead of 5 s.

**Cause.** [Any key may be a container](erase-lifted-the-hold-of-a-divided-packing.md), so the check looked each up in every unnamed shard: in all its spellings, and after it had fetched the head for the condition.

**Fix.** A key is harmless if it has no hold elsewhere, or no contents here. If the other shards cannot be read, the check now proves the second, by one scan of the key's shard that later checks continue (`findParents`).
A repeated check reads the other shards before it fetches the head. A shard that has never existed at feature level 1 is asked only for canonical keys.

Skipping an unreadable shard was rejected, since it lifts the hold in silence again.

**Tests.** `TestEraserWithoutReadInOtherShardsErasesOnlyKeysWithoutContents`. The outage, the busy key (no failure in the runs) and the time (4.6 s, with 5.6 s of CPU) were measured only on real processes, once each on a loaded machine.

**Cost.** A port without a majority delays the erasure by one timeout. The scan reads the whole shard, which can take hours, and fails while the object store is down. Ports from feature level 1 still get every spelling.
