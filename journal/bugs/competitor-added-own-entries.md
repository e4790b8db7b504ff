# A competitor added entries to a pinned broker's own

**Found by** an independent model-run test of `read-own`, on c3ed626f.

**Symptom.** Broker B issued a grant with broker A's subject to a key of its own, appended an event, and rotated that grant to A's key.
A's `read --own`, `history --own` and proxy then printed the event under the subject of A, although A had pinned its issuer. Only `issuers` showed B.

**Cause.** The scope was that of every live grant of the key, and a rotation needs no consent. Pins applied only to signing.

**Fix.** A key with a pin for the shard sends its accepted grants in `FindOwnPositions`, which then lists only their lineages. It fetches them before each list, so a follower
notices a renewal. A node refuses a grant that has ended, since omitting it would hide entries, and the client then fetches them again.
Dropping the records under unaccepted grants in the client would miss those under ended grants of the competitor's lineage.

**Test.** `TestCompetitorAddsNothingToTheOwnEntriesOfAPinnedKey`.

**Cost and limit.** A pinned key makes one more call to the replicas for each list. A key without pins still reads under every grant: its acceptance follows its first entries,
and a key that has written none would get no answer.
