# A restart forgot an unreadable object

**Found by** an earlier model-run review, and reproduced by an independent model-run test.

**Symptom.** After a restart, `status` passed until a read met the object again.

**Cause.** The failed reads were only in memory. A probe also accepted either of two stores.

**Fix.** A read that fails twice invalidates the object's reference, which is on disk, so the archiver reads the object until that succeeds. Probes and retries go to each store.

**Test.** `TestUnreadableObjectIsStillReportedAfterARestart`.

**Cost.** After an outage, the objects whose retries failed are verified again.
