# The proxy could not restart on a full disk

**Found by** an independent model-run test of clients.

**Symptom.** After a first keyed request for a shard had failed on a full disk, every start failed with `no space left on device`.

**Cause.** The request left an uninitialized outbox file, which the start tried to initialize.

**Fix.** The start skips a file without a committed transaction, which never held an entry. The shard's next keyed request initializes it.

**Test.** `TestStartWritesNothingToAnOutboxThatAFullDiskLeftUninitialized`.

**Cost.** None.

[The first read of a shard](proxy-refused-a-first-read-on-a-full-disk.md) was fixed later.
