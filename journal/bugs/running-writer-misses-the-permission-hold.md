# A running Writer signs a plain release under the grant without `hold`

**Open.** An independent model-run test confirmed it, and found the second trigger.

**Symptom.** A key has two grants, and the later one gains `hold` while a Writer runs: by the rule's entry, or because it is only then issued. `released` goes under the first grant, is saved, and lifts no hold.
The test saw the second trigger through the proxy and the TypeScript client too. The hold stays, which is the safe side.

**Cause.** A Writer fetches its grants again only after a refusal, and no grant's plain release is refused. `customs_release` is, so that type always reaches the right grant.

**Why it is not fixed.** The Writer would have to fetch its grants before every plain release under a grant without `hold`. That is each carrier's ordinary `released`, and in Go such a fetch drains the pipeline and replaces the connection.
A race would remain too. A fix needs the replicas to tell a connection that its key's grants have changed.

**Test.** `TestRunningWriterSignsAPlainReleaseUnderAGrantThatHasGainedThePermission` is expected to fail for both triggers.
