# A ping could end a new append stream

**Found by** CI, in `TestReceiptsAndHeadsDoNotWaitForAFaultyFollower/paused`.

**Symptom.** An entry of 512 KiB ended as `outcome_unknown` after two minutes, with a healthy majority. Its last failure was
`shard name "" is not valid`.

**Cause.** A node takes a stream's shard from its first request, and a ping named none. A Writer marks a batch as in flight before it
signs and writes it. If that took over 50 ms, the ping went first, and the node ended the stream. The next stream could end in the same way.

A build that delayed one batch by 150 ms gave this error in 3 of 3 runs, and then saved the entry on the next stream. Under the race detector, on a busy
machine, preparing one such entry took up to 74 ms. With seven other tests in the process, the test's 90 appends took 155 s instead of 23, so CI
probably met the delay on every stream. The two minutes themselves were not reproduced.

**Fix.** A ping names the shard.

**Test.** `client.TestPingBeforeTheFirstBatchNamesTheShard`.

**Cost.** The shard's name in each ping.
