# Two stores shared one tail

**Found by** an independent model-run test of the object store.

**Symptom.** A chunk that reached only the second store kept `compact` failing. While either store was down, neither got new records.

**Cause.** Each chunk was committed to both stores in turn, and counted only if both had it. A damaged chunk that left no gap got no successor.

**Fix.** Each store has an uploader and chunks of its own. A damaged chunk is always rewritten. Segments still go to both, since a replica's reference names one object.

**Test.** `TestRecordsReachOneStoreWhileTheOtherHangs`, `TestDamagedChunkIsReplacedThoughEarlierOnesHaveItsRecords`.

**Cost.** Each chunk is read and compressed twice. During a rolling upgrade, a node of 9733fbdfae7e uploads to both stores again the chunks that it finds in only one.
