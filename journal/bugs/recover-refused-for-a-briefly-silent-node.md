# `recover` advised `--lost-node` for a node that was only slow

**Found by** a failure of `TestRecoverPrefersStoredRecordsToAContradictingLogOfEqualLength`, repeated under the race detector on a starved core.

**Symptom.** With all nodes running, `recover` resumed two shards and refused the third: `nodes nl-3 do not answer node nl-1`.

**Cause.** A recovery waited only for the nodes that the failure detector counted as alive. That detector serves elections, and suspects a node after 200 ms of silence.

**Fix.** Each round waits up to 2 s for a node that is connected and not named as lost.

**Test.** `TestRecoverWaitsForANodeThatIsBrieflySilent`.

**Cost.** The refusal for a paused or cut-off node takes 2 s longer in each round, until its connection is closed.
