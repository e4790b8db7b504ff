# New addresses or expired certificates stopped a country for good

**Found by.** An independent model-run test of operations.

**Symptom.** After all nodes got new addresses, nothing resumed. Once their certificates had expired, `certificate renew` hung, and `status` advised
replacing the nodes.

**Cause.** Both repairs needed the registry's majority, which they were to restore.

**Fix.** Nodes and clients [look for a node's key among the seeds](../decisions/moved-nodes.md), and `node set-address` records the address. `certificate renew`
needs no majority, and `status` reports `certificate_expired`. An expired CA still cannot be replaced.

**Test.** `test.TestCountryResumesAfterEveryNodeChangesItsAddress`, `test.TestExpiredCertificatesAreNamedAndRenewed`.

**Cost.** An old address that drops packets adds 300 ms to each dial, until `node set-address` has run.
