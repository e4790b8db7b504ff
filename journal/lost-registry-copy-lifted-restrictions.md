# A lost copy of the registry lifted the allowlist

- **Found by:** a model's review of the code.
- **Symptom:** A node whose copy of the registry was damaged sent records outside the allowlist, and to a removed node, until it had read the registry again.
- **Cause:** It opened its intact replicas under the genesis, or under an older prefix.
- **Fix:** The write-ahead log records the allowlist and the removed nodes with their position. They apply while the copy is shorter. Refusing to open the replicas would have prevented `recover`.
- **Tests:** `TestNodeThatLostItsRegistryCopyKeepsTheAllowlist`, `TestNodeWithAnOlderRegistryCopyRefusesARemovedNode`.
- **Cost:** One more member in the log's identity. A node that keeps its log under a registry from an older backup applies them until that registry is as long.
- **Open:** An independent model-run review showed that this can keep two replicas apart after `recover` (`TestNodeAcceptsAPeerWhoseRemovalARecoveryLost`). No fix was attempted.
