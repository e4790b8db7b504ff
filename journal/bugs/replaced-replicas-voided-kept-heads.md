# Replacing the replicas after a restore voided kept heads

**Found by** an independent model-run test of the operator's tools, on 9733fbdfae7e.

**Symptom.** After a lossy `restore --topology`, or a move before the shard had regrown, `verify` rejected real fork evidence, `audit --head` and `recover --head` called a genuine head invalid,
and a restarted view advised deleting its head file. So an operator could make a rollback deniable.

**Cause.** The former replica set ended below the lost heads, and every check used the newest registry's ranges.

**Fix.** `VerifyKeptHead`, in Go and TypeScript, accepts a majority of any of the shard's sets. Only checks that show a loss or a fork use it; such a head vouches for no record.
`recover` refuses it with `truncated` and does not choose a history by it.

**Tests.** `TestKeptHeadProvesAForkAfterItsSignersWereReplacedBelowIt`, `TestKeptHeadProvesATruncationAfterItsSignersWereReplacedBelowIt`, and "a kept head stays valid after its replica set has ended below it".

**Cost.** The keys of a retired majority can sign fork evidence for any size. They already could, with an older registry in the file. Earlier releases reject the evidence that this fix accepts.
