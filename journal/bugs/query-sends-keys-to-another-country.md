# A query of two countries sends one's keys to the other (open)

**Found by** a model's reading of `custody.Reader`, and confirmed on real processes for `get`. `holdings` uses the same reads.

**Symptom.** A query of `nl/rtm` and `de/ham` for an item sends the German view the key of its container, which only a Dutch record names. No payload is sent.

**Cause.** The Reader asks every shard's view for each key that an answer depends on, and views find rows by key.

**Options, none built.** Refusing such queries would remove a documented use. The client could first search the other country by hash, and send only keys that have events there.
But a container without events there can have contents there, which the view's index finds only by the key, and each query would need a majority. Requests by hash need a new index and protocol.

**Test.** `TestQueryOfTwoCountriesSendsNoStoredKeyToTheOther`, which is expected to fail.
