# A query of two countries sent one's keys to the other

**Found by** a model's reading of `custody.Reader`, and confirmed on real processes for `get` and `holdings`.

**Symptom.** A query of `nl/rtm` and `de/ham` for an item sent the German view the key of its container, which only a Dutch record names. `holdings` sent every key of the party. No payload was sent.

**Cause.** The Reader asked every shard's view for each key that an answer depends on, and views found rows, aliases and children only by the key.

**Fix.** `countrySource` decides what a view receives. It sends a key only if the caller gave it, if a view of that country has returned it, or if that country's log has an event under it. Otherwise it sends two hashes.
The view answers those with the spellings that it has in memory and with the key's children, since its index now lists parents and aliases by hash. The replicas are searched by hash for expired and erased events, postings of unlisted spellings, and hold references.
A key that turns out to be known is read again. A view cannot get a key by claiming a match, because it has to return the key itself.

| Alternative | Why not |
|---|---|
| Refuse such queries | It removes a documented use: nearly every `holdings` of two countries has a key that only one of them knows. |
| Only search the replicas | It misses the contents of a container whose packing is only under the child's key, and reads the whole history of each key that both countries have. |
| A new request field | `custody.Source` is public. A hashed key passes through it unchanged, and a view also reads it as a plain key, so a stored key of that form still works. |

**Tests.** The four `TestQueryOfTwoCountries...` tests, on real processes. `TestQueryOfTwoCountriesSendsNoStoredKeyToTheOther` was the expected failure. It and the test of unlisted spellings fail without the fix; the other two fail without the searches.
`TestHashedKeyListsItsSpellingsAndChildren` and `TestChildKeysKeepAParentThatExpiresDuringTheRefresh` cover the view.

Two further checks ran once. With each shard treated as a country of its own, the tests of `internal/viewservice`, which expire and change rows during a call, passed, except one that counts searches.
And 5366c9d2 and this version gave the same 96 answers on three random logs of four shards in three countries, with packings, holds and erasures.

**Cost.** Such a query needs a majority of each shard that gets a hash, also with `--min-position`, and the object store if the search finds an evicted event. In a shard that has existed at feature level 1, it waits for every stub of a snapshot.
`holdings` of 38,000 GS1 identifiers in those four shards took 3.1 s, against 3.2 s, in one run each on a loaded machine. A view hashes each parent that it adds to, removes from or looks up in its index.
The views must be version 8, which the Reader already requires.

**What remains.** A hash confirms a guess of its key, as the log's public key hashes do. A country that has erased a key can receive it again from another country's records.
