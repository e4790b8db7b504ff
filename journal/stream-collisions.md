# Writers of one key collided without naming the cause

**Found by** an independent model-run test of the stated limits.

**Symptom.** Of 60,000 appends from 3,000 Writers of one key, over 900 failed as mere timeouts. Signed proposals got `sequence_conflict` with the advice to submit them again.

**Cause.** A grant has 256 streams, and each session took a random one.

**Fix.** A process takes a grant's streams in turn. Past 256 Writers, the error names that limit, and `submit` advises preparing again. More streams would need a new entry format, and proposals of separate processes cannot see each other, so both still collide.

**Test.** `client/streams_test.go`.

**Cost.** None.

**Open.** Every node and consumer keeps each stream's last sequence number for the life of its grant, since that is what makes a resend safe. So any format must bound the streams, and with
them the sessions in flight. In this format, two of 257 open proposals always share a stream and sequence number. Signing a proposal for several streams would let anyone submit it several times.
Two narrower fixes are possible and untried: Writers of one process could take turns on a stream, and a new entry version could give the root keys more streams.
Both collisions end in a refusal that names the remedy, and lose nothing.
