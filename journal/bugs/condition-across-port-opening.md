# A conditional release lifted an unseen hold in the country's shard

**Found by** an independent model-run check of clients' recorded requests.

**Symptom.** A hold was saved in `nl`, the port got its shard, and a release with `if_last_position` 0 was saved there and lifted the hold.

**Cause.** `get` merges both shards, but a condition covers one.

**Fix.** Before it sends a conditional entry to such a port, each client has a replica of the port compare the condition with both shards (`ConditionService`).
The node reads under its own key. An earlier fix searched from `append`, and so covered neither other clients nor a key without `read` in the country's shard.
An outbox asks before each submission. If the condition is false, it still sends the entry, with one that must fail, because an earlier attempt may have been saved.

**Tests.** `TestConditionOfPortCoversCountryShard`, `TestQueuedConditionOfPortCoversCountryShard`, `TestProxyConditionOfPortCoversCountryShard` and `TestConditionOfPortCoversCountryShardThatTheKeyCannotRead`.

**Cost.** A new service, which a node of e21c547 lacks. Each condition on such a port takes one request with up to three searches, is not pipelined, and needs a majority of the country's shard.
While that has none, a condition in an outbox holds up the entries behind it.
