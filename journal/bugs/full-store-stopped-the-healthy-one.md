# A full store stopped the chunks of the healthy one

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One of two stores was full, and the other returned from an outage of five segments. It got no further record, so a disaster would have lost them all.

**Cause.** A tail waits while over four segments await their upload, unless the other store's tail reports an error. That tail waited too, and a full store still lists, so it had none.

**Fix.** With two stores, a tail also passes the segments while a store has failed the archiver's last step.

**Test.** `TestChunksDoNotWaitForSegmentsThatAFullStoreRefuses`.

**Cost.** After such a failure, records may be uploaded as chunks first and as segments later.
