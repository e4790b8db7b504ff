# Standard TLS and gRPC clients failed

**Found by.** An independent model-run test of the API.

**Symptom.** Python and Java refused a view's certificate, and BoringSSL a node's. `GetRecords` exceeded gRPC's default limit.

**Cause.** A view's certificate named no host, BoringSSL offers no Ed25519 for the handshake, and a response could exceed 4 MiB.

**Fix.** A server presents such a client [a certificate for the host that it dialed](../../docs/reference/api.md#standard-tls-clients), with a P-256 key if needed.
Lists of records end below 4 MiB.

**Test.** `test/commands.TestStandardClientsConnectWithTheirDefaultChecks`.

**Cost.** Such a client needs the server's anchor, from `key certificate`.
