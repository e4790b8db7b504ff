# A rehearsal failed while the running country wrote to the store

**Found by** an independent model-run test of restores, in 6 of 12 attempts at 10,000 events a second.

**Symptom.** `restore --from-store` failed with "no such file", or asked to repair a healthy store.

**Cause.** The owner deletes chunks once their segment is stored. The restore listed once, and read each chunk again for the verification and for each disk.

**Fix.** It keeps up to 128 MiB of a shard's chunks in memory. If it meets an unusable object while the chunks change, it lists again, up to 8 times.

**Test.** `TestRestoreSucceedsWhenTheOwnerSealsASegmentBeforeAnyOfItsRequests`.

**Cost.** That memory, for each of up to 16 shards at a time. A larger tail is still read twice, and its rehearsal must be repeated if the owner deletes it in between.
