# Two opposite recoveries leave a diverged founder

**Found by** seed 1988 of `TestRandomFaults`, the only failure in seeds 1 to 2,500. It fails at e21c547 too, and was not reproduced on real processes.

**Symptom.** `recover` ran on node 2 with node 1 named as lost, and then on node 1 with node 2 named as lost. Node 1 stopped before anyone joined it, and node 2
reconnected and resumed with node 3. Node 1 had applied another record at position 90. That record had no receipt, since no majority held it.

**Cause.** A provisional founder commits its inherited entries alone. After a mere reconnect, the other founder resumes without an answer from every node.

**Not fixed.** It needs a node that was named as lost to keep running, which the runbook forbids. Waiting for every node would close it,
but a shard with a node gone for good would then stop at any reconnect during its recovery.

**Test.** `TestOppositeRecoveriesLeaveNoDivergedFounder`, which is expected to fail.
