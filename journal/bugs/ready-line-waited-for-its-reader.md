# The line "ready" waited for its reader

**Found by** an independent model-run test of blocked logs, on real processes.

**Symptom.** With standard output and standard error on one full pipe, a node ignored SIGTERM. If the pipe was closed, it exited with 1 at its start.

**Cause.** Log lines go through a queue, but "ready" was written directly, and its failure ended the command.

**Fix.** From that line on, standard output has such a queue too. A first fix covered only the line, and an independent model-run test then stopped a controller at the report of its first move.

**Test.** `TestNodeServesAndStopsWithAFaultyStandardError` now gives both outputs that pipe, and timed out before. `TestServerPrintsResultsWithoutWaitingForItsStandardOutput` covers later results.

**Cost.** None.
