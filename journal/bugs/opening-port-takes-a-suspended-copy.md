# A port saves a suspended copy's events until it has compared

**Found by** an independent model-run test of [suspended copies](identified-flattened-copy-stayed-usable.md). **Open.**

**Symptom.** A key whose copy is suspended in the country's shard kept appending during `shard create`. The port saved 13 of 152 and 9 of 164 appends.

**Cause.** A suspension is in one replica's memory. A new replica starts without any, and compares only once its port is open. By reading, the same holds after a move or a catch-up.

| Option, none built | Why not |
|---|---|
| Hold all copies until the first comparison | That needs every shard from feature level 1, so an unrelated outage would stop valid keys. |
| The port asks the country's replicas before it opens | It looks possible. It needs a peer call that tells suspended copies from reported ones, and their positions in the port. |

**Test.** `TestOpeningPortSuspendsTheCopyThatItsCountryHasSuspended` is the expected failure.
