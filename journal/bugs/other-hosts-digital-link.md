# Commands disagreed about another host's Digital Link

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** `get` merged events that a library had stored under such a link, but `erase --key` left them, and `history` and conditions omitted them. `get` lost them with their row, and their hold once all were erased singly.
- **Cause:** Hosts cannot be enumerated, and the log indexed only hashes of keys. Only a view knew the spelling, while the row had a key.
- **Fix:** A replica also indexes such an event under a hash of its normalized key. Conditions look that hash up. `erase`, `history`, `get` and `holdings` read the listed records to learn the spellings.
  `erase` and `history` also ask a view, for events that no replica has indexed. Normalizing or refusing such keys would have broken programs that read the key that they wrote.
- **Tests:** `TestReplicasFindUnlistedSpellings`, `TestErasureOfAnotherHostsDigitalLinkWithoutViews`, `TestExpiredRowUnderAnotherHostsLinkCounts`, `TestEvictedEventsUnderAnotherHostsLink`.
- **Cost:** A replica spends under 0.2 µs more on an event with a normalized SSCC or GTIN, about 1 µs on another link and about 2 µs on a URN. A search for a GS1 identifier takes one more request to a majority.
  `erase --key` fails after its erasure if that search fails.

## Still open

A stub has only the hash of its key's bytes, so the new posting cannot be derived from it. Only another entry format would change that. Hence:

- No view that replays stubs can tell which shipment their hold is on (`TestEventsUnderAnotherHostsDigitalLink`). `get` of the stored link still shows it.
- An object's postings must not change with an erasure, so they lack the new ones, as does an index that is rebuilt from them (`TestEvictedEventsUnderAnotherHostsLink`) or that an earlier release built.
- Replicas can differ in these postings, so only the admitting replica uses them for a condition. An event after its lookup does not count (`TestConditionCoversSpellingsThatFollowItsLookup`).

A view does not search for a shipment that has such a spelling in memory, since each `get` would read all of that row's events. It then misses a second, expired one (`TestExpiredRowUnderAnotherHostsLinkCounts`).

## Attempts that were reverted

Each removed the expected failure of its test.

| Case | Change | Result |
|---|---|---|
| A concurrent event | Put `HashUnlisted` into the proposal's `SpellingHashes`, and normalize the proposal's own events. | **Replicas diverge.** After the lookup came a hold under another host's link, its erasure, and then the conditional release. An Applier whose lookup had the body failed the condition, one whose lookup had only the stub saved the release, and their roots differed. A safe fix needs recent normalized hashes in the replicated state, and so another state format. |
| A second spelling | Search even if such a spelling has a row in memory. | The search took 20 ms for a key with 500 events and 0.7 s with 20,500, on a loaded machine, and each `get` would repeat it. It also fails on an evicted event while the object store is down (`TestHoldsResolveWhileTheStoreIsDown`), which would extend to shipments that are wholly in memory. |
| A rebuilt index | Derive an evicted segment's postings from its records in place of its object's postings. | A rebuild then downloads all evicted history, and lookups wait for it. The index of an earlier release would need that same rebuild at the upgrade. Erased events stay missing either way. |
