# Clocks ordered two recoveries

**Found by.** An independent model-run review of the documented limits.

**Symptom.** In the simulation, a shard was restored under a slow clock and issued a receipt. A node from before the restore returned, and the next `recover` preferred its log.

**Cause.** A founder that reaches no node of the last generation takes its number from the clock, and the higher number won unchecked.

**Fix.** The chosen log must include every answering node's records, by Merkle root. If it may have been superseded, it also must not meet unapplied
entries of another generation. Otherwise `recover` refuses until one side is named with `--lost-node`.

**Tests.** `TestRecoverDoesNotOrderGenerationsByTheirClocks`.

**Cost.** A diverged node must be named again in each later recovery, until its disk is replaced.
