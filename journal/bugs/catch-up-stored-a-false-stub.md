# A catch-up stored a stub without a tombstone

**Found by.** An independent model-run test of a faulty replica.

**Symptom.** One peer withheld an event's content. After further disk replacements, all three replicas held only the stub.

**Cause.** A stub has its event's digest, and catch-up did not compare it with the tombstone that it cites.

**Fix.** Storage takes only [verified batches](../decisions/verified-batch.md). A refused page is fetched from the next peer.

**Test.** `internal/server/node.TestStubWithoutATombstoneDoesNotSpreadThroughCatchUp`,
`internal/server/history.TestCatchUpRefusesAStubWithoutATombstoneAndAsksAnotherPeer`.

**Cost.** Backups and restores take about 10 to 20% longer. A page is also refused until the replica knows the tombstones that its peer has compacted.
A backfill then continues at that page, so constant erasure does not restart it:
`internal/server/history.TestBackfillKeepsItsProgressWhileThePeerErasesAhead`.
