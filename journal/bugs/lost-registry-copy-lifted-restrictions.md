# A lost copy of the registry lifted the allowlist

- **Found by:** a model's review of the code.
- **Symptom:** A node whose copy of the registry was damaged sent records outside the allowlist, and to a removed node, until it had read the registry again.
- **Cause:** It opened its intact replicas under the genesis, or under an older prefix.
- **Fix:** The write-ahead log records the allowlist and the removed nodes with their position. They apply while the copy is shorter. Refusing to open the replicas would have prevented `recover`.
- **Tests:** `TestNodeThatLostItsRegistryCopyKeepsTheAllowlist`, `TestNodeWithAnOlderRegistryCopyRefusesARemovedNode`.
- **Cost:** One more member in the log's identity.
- **Follow-up:** An independent model-run review showed that this kept two replicas apart after `recover` had lost the removal. The node now discards the record once a majority of the registry's replicas confirms the shorter registry (`TestNodeAcceptsAPeerWhoseRemovalARecoveryLost`). Removed nodes do not count, or they could readmit themselves.
