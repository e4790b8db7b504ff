# A conditional release lifted an unseen hold in the country's shard

**Found by** an independent model-run check of clients' recorded requests.

**Symptom.** A hold was saved in `nl`, the port got its shard, and a release with `if_last_position` 0 was saved there and lifted the hold.

**Cause.** `get` merges both shards, but a condition covers one.

**Fix.** `append` looks up the key in the country's shard first. An outbox, the proxy and the libraries still check only the shard that they name.
An outbox stores its condition offline, and a view cannot tell a conditional release from another, since an entry does not contain its condition.

**Tests.** `TestConditionOfPortCoversCountryShard`.

**Cost.** Up to two searches for each conditional line of such a port. `TestQueuedConditionOfPortCoversCountryShard` is an expected failure.
