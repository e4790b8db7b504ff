# Erasing its events hid a reopened hold under an unlisted spelling

**Found by** an independent model-run test of the promises, on data of 85b67b10b040.

**Symptom.** A hold under another host's link was released in a port, and then opened again in the country's shard. After the erasure of both hold events, `get` of the port showed no hold.
The check of `erase` had the same mistake, also for a release under the canonical key in one shard, and so let a packed key lose that hold.

**Cause.** A row without a key gave only the first opening of each hold, under the canonical key. `ResolveHold` lifted that one, and searched for later openings under the wrong key hash.

**Fix.** The view gives every unreleased opening, and `get` keeps the first that stays open. The check resolves the last opening of such a row.

**Test.** `TestReopenedHoldUnderAnUnlistedSpellingOutlastsTheErasureOfItsEvents`.

**Cost.** One resolution for each such opening. Against a view of this version, `get` of 6ee425e9 can list the hold once for each; views and the machines that run `get` are upgraded together.
