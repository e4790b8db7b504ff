# `status --check` passed just after a handover, while the store lacked old receipts

**Found by** an independent model-run test of the runbooks, on real processes.

**Symptom.** A recovered country took appends for 15 s before `store take-over`. For about a second after that, `status --check` passed, and the store had none of those receipts.

**Cause.** Two loops check the ownership, each with its own backoff. While the uploader of the newest records still saw another owner, its problems were dropped, on the assumption that the archiver of segments reported `store_not_owned`. That had already stopped.

**Fix.** The uploader's problems are reported as `store_not_owned` in place of being dropped.

**Test.** `TestStoreThatLacksOldRecordsIsAlwaysAProblem`.

**Cost.** In a rehearsal, the registry can report `store_not_owned` too.
