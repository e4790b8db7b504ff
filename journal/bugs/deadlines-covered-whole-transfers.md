# Deadlines covered whole transfers

**Found by** independent model-run tests of replication and of exhausted resources, on real processes.

**Symptoms.** With one replica down and 2 Mbit/s between the others, one entry of 1 MB stopped its shard. An emptied node with 60 shards behind 40 Mbit/s
received 755 MB in 150 s and stored nothing.

**Cause.** A peer connection had 3 s for each frame, and the failure detector counted only complete frames. A fetch of records had 15 s, however many shared the link.
Each timeout discarded the transfer and started it again.

**Fix.** Each received byte renews a peer connection's deadline, and shows that the peer is alive. These responses now time out only after a pause: records, proofs, checkpoint states
and snapshot files from peers, pages of the registry, a view's key histories, and ranges of S3 objects.

A leader with a long backlog had counted as dead, and would now have counted as healthy until its first late ping arrived: an append took 1.58 s in the simulation, against a limit of 1.5.
So a ping that waits behind other traffic is late before it arrives.

**Tests.** `TestLargeEntryCrossesTheSlowLinkOfTheOnlyMajority`, `TestEmptiedNodeRefillsThroughASlowLink` and `TestReadTimesOutOnlyWithoutProgress` fail without the fix.

**Cost.** A source that sends very slowly is no longer left for another, [except for records and proofs](catch-up-stayed-with-a-slow-source.md).

**Open.** A follower fails a forwarded entry after 2 s, and a Writer changes its replica after 3 s. Each resend crosses the link again, so an entry with a transfer time of 4 s took 9 to 24 s, and
one of 20 s took 88 to 337 s. The shard resumes once the copies have passed. `TestResendsOfALargeEntryDoNotCrossASlowLinkAgain` is expected to fail. Since [a later fix](overloaded-link-of-the-only-majority-stopped-a-shard.md) each replica holds one copy: 11 to 18 s and 45 to 98 s in four runs each.
The copy through the second replica remains, since neither replica knows of the other's before it has crossed the link.

**The same mistake in two more transfers**, found by a model's reading. An attester had 30 s for a chunk and 10 s for a manifest, and a Go client 2 s for a background update of the registry.
An upload now ends after 30 s without a sent byte. The update has 2 s for the head, and then reads pages as every other reader does, so a source that stalls after its head holds it for 30 s.
`TestChunkUploadTimesOutOnlyWithoutProgress` and `TestClientThatOnlyAppendsUpdatesALongRegistryOverASlowLink` were their expected failures.
