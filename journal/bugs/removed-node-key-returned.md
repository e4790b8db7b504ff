# A removed node's key returned

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `node add` with the name of a removed node registered its old key, so the old machine could read again.

**Cause.** The command reused any key in the directory, to finish an interrupted attempt.

**Fix.** It replaces a key that the confirmed registry lists as removed. The rules of the registry are unchanged, since existing
logs may hold such an entry, so replicas refuse it at admission instead. That check uses the applied registry. A model's review found that it missed a removal
that was still being committed, so it also refuses a current node's key under a new number.

**Test.** `TestNodeWithARemovedNodesNameGetsANewKey` and `TestAdmissionRefusesAKeyWhoseRemovalIsStillBeingCommitted`.

**Cost.** None.
