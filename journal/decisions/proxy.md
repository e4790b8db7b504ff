# A local proxy for other languages

**Problem.** A Python or Java program had to encode and sign binary entries, could not check a receipt, and had no
subscription. A client library for each language would repeat the verifier.

**Reads** run the commands `read`, `get`, `history` and `holdings` inside the proxy, with the response as their output, so
the two cannot differ.

**Idempotency.** A map in memory forgets a key in a crash, which is when callers retry. A key inside the entry would change
the signed format. The outbox already syncs an entry's signature before it sends it, so it was reused; the other two were
not built. Its ID is the key followed by a hash of the events, so a reused key is refused and no event is silently dropped.
It costs three bbolt commits and a few round trips: 31 ms against 5.3 ms for a lone caller, on an overloaded machine.
Concurrent requests share them (2,900 against 7,100 a second from 256 callers). Requests without a key therefore go
through a plain Writer. Keeping an upload's session between batches would save two of the round trips.

**Access.** Neither Python's `urllib` nor Java's `HttpClient` takes a Unix socket, so the proxy uses loopback TCP and a token
in a file of mode 0600. While the proxy is down another user can take its port and receive the token, so each start has a new one.
