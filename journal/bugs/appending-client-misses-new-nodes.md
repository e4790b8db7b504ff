# A client that only appends can miss a move of all nodes

**Found by.** The model that [removed such a client's long polls](../decisions/garbage-collection.md#the-length-of-a-collection).

**Symptom.** If every address that the Client knows vanishes between two of its checks, its appends fail with `unavailable` until it gets new seeds.

**Cause.** An idle Client that only appends checks the registry every 30 s.

**Fix.** None is complete. A client can learn an address only from one that it knows, and nodes cannot dial clients. Under any scheme, a client that is asleep or cut off while
all those addresses vanish is stranded. A faster check only narrows the window, and a seed's host name that follows the nodes avoids it.

Long polls make the append in the test succeed, but with them the ack p99 of 3,200 writers was 115 to 141 ms instead of 34. By
reading, they would also exceed the 1,024 connections that a node allows for callers without a grant in its shards.

**Test.** `client.TestClientThatOnlyAppendsFindsANodeThatMovedBetweenTwoChecks`, an expected failure.

**Cost.** None.
