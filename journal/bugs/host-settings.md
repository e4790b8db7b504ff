# Ordinary settings of a host

An independent model-run test of 8709d7a4 found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With `HTTP_PROXY` set, uploads of records went to that host. | The S3 library's default transport reads the environment. No other client of a node does. | Only the store's parameter `proxy` selects one. | `TestOnlyAProxyInTheURLGetsRequests` |
| A `credential_process` of 0.5 s ran 318 times in 40 s. | The key always counted as expired. | All buckets of a process reuse it until the file changes or half of its lifetime has passed. A program that hangs is abandoned. | `TestCredentialProcessRunsOnlyForANewKey` |
| A path in `endpoint` was dropped silently. | Only the host was used. | It is refused. | `TestOnlyTheConfiguredHostGetsRequests` |
| A full `/dev/shm` kept a node from starting. | The marker is replaced through a new file. | The node runs without a marker, so its next start waits for its peers. Writing in place was rejected: it does not help a first start, and a second process could share the mapping. | `TestLogOpensWithoutSpaceForItsMarker` |
| `site-a` and `Site-A` counted as two failure domains. | An exact comparison | Case and surrounding space are ignored. | `TestRespelledFailureDomainsCountAsOne` |
| `get` failed behind a load balancer. | The client learned a view's key on one connection, and pinned it on a second. | The connection that carries the call is authorized, which also saves a handshake. The check of a view's history is by connection too. | `TestEachConnectionToOneAddressIsAuthorized` |
| With a dead first nameserver, commands warned that no majority answered. | Each dial looked the name up again, within timeouts of 0.5 to 3 s. | A lookup outlasts its dial, and a dial takes the latest answer after 100 ms. A client waits once for a majority of the nodes' names; waiting for all would let one bad name delay every command. | `TestSlowNameserverDelaysOnlyTheFirstLookup` |
