# Releases and erasures of inherited holds

**Found by** an independent model-run test with real processes. Only the last row was in a release.

| Symptom | Cause | Fix |
|---|---|---|
| A key with `erase` and without `hold` erased a pallet that had been released alone. Its cartons lost the container's hold. | The check of an erasure asked only for the pallet's own answer. | The check ignores such releases for a key that may be a parent. `--keep-links` or `--remove-hold` erases it. |
| `erase 'nl/*'` took a pallet out of a hold that `get nl/ams` showed, after another port had released the container. | The check read all shards together, where that release counts, and the country's shard alone, which lacked the packing. | It also reads each port with its predecessor. That is one more search for each port, for keys with a hold or a packing. |
| `hold release --inherited-from` gave `not_found` for a hold that `get nl/ams` showed, in that case or if another port had the unpacking. | The same two reads | It also reads each port. |
| A grant for the prefix `customs_release.` lifted the hold without a name for one shipment, although it cannot release the container. | The type was `customs_release.@POSITION.INDEX`. | It is `customs_release@POSITION.INDEX`, which both verifiers reserve to `hold`. |
| No caller of the proxy could name an inherited hold to `/v1/hold/release`, and none of the view's API could form its release. | The route lacked the flag, and `Hold` the shard and the event's index. | `inherited_from`; `Hold.shard` and `Hold.release_type` |
| A hold with a name of 113 to 115 bytes had no release. | `customs_release.` is 3 bytes longer than `customs_hold.`, and a type has at most 128. | Writers refuse such a name. Only the erasure of its key removes a stored one. |

**Open.** A single release is a fact of the shipment's row in the hold's shard. Erasing the whole key there removes it, and the hold returns if a port keeps the packing.
A fix must read the stubs of an erased key. The error keeps goods held, and another release corrects it.

**Tests.** `TestReleaseOfAnInheritedHoldCoversWhatEachPortShows`, `TestErasureTakesNoInheritedHoldFromContentsOrFromOnePort`, `TestProxyPlacesAndReleasesAHold` and `testdata/payload_vectors.json`.
