# Writers of one key collided without naming the cause

**Found by** an independent model-run test of the stated limits.

**Symptom.** Of 60,000 appends from 3,000 Writers of one key, over 900 failed as mere timeouts. Signed proposals got `sequence_conflict` with the advice to submit them again.

**Cause.** A grant has 256 streams, and each session took a random one.

**Fix.** A process takes a grant's streams in turn. Past 256 Writers, those of one Client queue for a stream, and its holder passes it on with the next sequence number once its
entries in flight are settled. Each turn is a new session. All 60,000 appends are now saved. Separate Clients and their proposals cannot see each other, so there the error names the limit, and `submit` advises preparing again.

**Test.** `client/streams_test.go`.

**Cost.** None up to 256 Writers. Beyond that, an entry that waits for a stream throughout an outage is refused with `overloaded`, not `no_quorum`.

**Proposals of separate commands.** Of 64 proposals that were prepared before any was submitted, several were refused after the root keys had signed them. `--prepare` now reads the other proposals in its file's directory,
and takes a stream on which none is open: `TestProposalAvoidsTheStreamsOfOpenOnesInItsDirectory`. A counter in the nodes would also cover other directories, but each replica would have its own, and lose it at a restart.

**Open.** Every node and consumer keeps each stream's last sequence number for the life of its grant, since that is what makes a resend safe. So any format must bound the streams, and with
them the sessions in flight. In this format, two of 257 open proposals always share a stream and sequence number. Signing a proposal for several streams would let anyone submit it several times.
A new entry version could give the root keys more streams. That is untried.
Both collisions end in a refusal that names the remedy, and lose nothing.
