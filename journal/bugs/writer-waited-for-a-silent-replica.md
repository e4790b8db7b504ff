# A Writer waited for a silent replica after another had returned

**Found by** an independent model-run test of replication, on real processes.

**Symptom.** One node of three was paused, and a second restarted after 20 s. The shard resumed at once, but a sixth of the Writers got no receipt for another 10 to 15 s.

**Cause.** An attempt to connect omitted every replica that had failed, and waited for the only other one for a timeout that the outage had raised to 8 to 16 s.

**Fix.** The failed replicas come last in the attempt's hedge, and one whose dial fails is dialed again every 1 to 1.5 s while the attempt lasts. The replica of a stalled connection is left out.
On real processes, the longest wait is now 2.5 s.

**Test.** `TestWritersResumeWithARestartedReplicaBesideASilentOne` saw waits of up to 17 s before.

**Cost.** A Writer whose connection takes over 300 ms can start one more handshake with each replica that has failed.
