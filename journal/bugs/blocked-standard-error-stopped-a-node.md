# A blocked or closed standard error stopped a node

**Found by** independent model-run tests of exhausted resources and of recorded suspicions, on real processes.

**Symptom.** A node whose standard error was a full pipe stopped replicating at its next log line, while its pings and probes continued.
The shards that it led took no append, although their other replicas were a current majority. If the pipe's reader had exited, the node died of SIGPIPE.

**Cause.** The logger wrote synchronously, also from Raft steps and from the readers of peer connections.

**Fix.** A command that serves queues its standard error, up to 4 MiB. It drops further lines, and reports their number once the reader resumes.
It handles SIGPIPE, and at its exit waits only while the reader takes lines. That covers nodes, views, relays, proxies and the controller. Other commands still write directly.

**Tests.** `TestNodeServesAndStopsWithAFaultyStandardError` fails in both cases without the queue. `TestBlockedLogKeepsItsFirstLinesAndCountsTheRest` covers the limit.

**Cost.** A crash can lose the lines that are still queued, and a blocked reader loses those beyond the limit.
