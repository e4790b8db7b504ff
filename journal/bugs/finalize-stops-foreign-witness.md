# `upgrade finalize` stops a witness that nothing names

**Found by** an independent model-run test of upgrades.

**Symptom.** `upgrade status` listed no outdated program. After `finalize`, a witness on another country's older node cosigned no new port, and after its restart nothing.

**Cause.** That node reads the registry without a grant, and nodes list only clients with one.

**Fix.** `upgrade status` asks each registered witness that is a node for its level. `finalize` refuses while one answers with a lower level. One that does not answer is listed and blocks nothing, since no country may depend on another.
Anonymous readers of the registry, such as auditors, cannot be listed, so the changelog names them.

**Test.** `TestFinalizeRefusesWhileAWitnessRunsAnEarlierRelease`.

**Cost.** Both commands wait up to 2 s for a silent witness.
