# A view behind a slow link never restored its snapshot

**Found by** an independent model-run test of slow links, on real processes. 9733fbdfae7e has it too.

**Symptom.** Over 2 Mbit/s, a snapshot of 8.7 MB was refused about every 35 s with "connection reset by peer". After 180 s and 45 MB the view had no rows.

**Cause.** A server required 16 KiB/s of each response, although the documents promise that rate for a connection. A view has up to 72 responses open for each shard.

**Fix.** The requests of a key with a grant count the bytes of their whole connection. Those of anonymous callers do not, since one transfer could then hold the share that they all use.

**Test.** `TestTransfersOfOneConnectionNeedTheMinimumRateOnlyTogether`. The real view then started after 23.5 MB, without a refusal.

**Cost.** A key can keep stalled requests within its own share while its connection moves 16 KiB/s. The view still asks several replicas for a slow chunk, so it transfers almost three times the snapshot.
