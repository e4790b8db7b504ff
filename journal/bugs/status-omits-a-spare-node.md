# Status omitted a node without replicas

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** `status --check` exited with 0 while the certificate of a node without replicas expired in one day.

**Cause.** A node's problems were listed only under its shards.

**Fix.** The registry's status includes the problems of every running node without a replica. A stopped one is no problem, as
after a drain.

**Tests.** `TestStatusReportsTheProblemsOfANodeWithoutReplicas`.

**Cost.** None.
