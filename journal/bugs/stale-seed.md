# A stale seed failed appends and head files

**Found by** independent model-run tests of clients and views.

**Symptom.** One seed was a replaced node that was cut off from its peers. A tenth of appends failed. Consumers refused valid head
files and advised deleting them. A view blamed a refused head file on a valid snapshot, for the life of the process.

**Cause.** A client took the registry from the first seed that answered and judged by that copy. A view took every integrity
error of its stream for the snapshot's.

**Fix.** A client asks its other seeds too, and keeps the longest registry. It refuses a head file only by a confirmed registry.
A view refuses a snapshot at that step only if the state hash differs.

**Tests.** `TestClientTakesTheLongestRegistryOfItsSeeds`, `TestHeadFileIsJudgedByTheCurrentRegistry`,
`TestDamagedHeadFileIsNotBlamedOnTheSnapshot`.

**Cost.** One handshake with each seed when a client starts, and 300 ms if a seed is silent.
