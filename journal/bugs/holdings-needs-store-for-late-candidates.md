# `holdings` needs the object store for a key that the party receives during the call

- **Found by:** an independent model-run test of d3560d9, which caused it.
- **Symptom:** During a store outage, `holdings` of two shards failed with `unavailable` while keys with evicted events were handed to the party and unrelated keys were erased.
- **Cause:** `holdings` lists the candidates again after a view has advanced, and reads their rows at the pinned position. Any erasure empties the view's undo log, so each such row needs its history.
- **Status:** Open; no fix was tried. d3560d9 stays, because without it `holdings` omits keys and reports no error.
- **Test:** `TestHoldingsReadNoHistoryOfAKeyReceivedDuringTheCall` is expected to fail. It shows the history search, without a store outage.
