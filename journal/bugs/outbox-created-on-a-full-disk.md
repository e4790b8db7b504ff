# An outbox that was created on a full disk never opened

**Found by** an independent model-run test of writers, on 9733fbdfae7e.

**Symptom.** With 8 KiB free, the first keyed request of a shard failed. After space was freed, the file counted as truncated, and the proxy no longer started.

**Cause.** bbolt's first write of four pages was cut short, and the remainder looked like a damaged outbox.

**Fix.** Under the file's lock, `OpenOutbox` empties a file that is shorter than four pages and whose first meta page has the transaction ID 0. The first commit
overwrites that page, so the file never held an entry. This also repairs the files that earlier releases left. Any other short file is still reported as damaged.

**Test.** `TestOutboxWhoseCreationWasCutShortOpens`.

**Cost.** None.
