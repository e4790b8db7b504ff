# Ordinary settings of a host

An independent model-run test of 8709d7a4 found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With `HTTP_PROXY` set, uploads of records went to that host. | The S3 library's default transport reads the environment. No other client of a node does. | Only the store's parameter `proxy` selects one. | `TestOnlyAProxyInTheURLGetsRequests` |
| A `credential_process` of 0.5 s ran 318 times in 40 s. | The key always counted as expired. | It is reused until the file changes or half of its lifetime has passed. A program that hangs is abandoned. | `TestCredentialProcessRunsOnlyForANewKey` |
| A path in `endpoint` was dropped silently. | Only the host was used. | It is refused. | `TestOnlyTheConfiguredHostGetsRequests` |
| A full `/dev/shm` kept a node from starting. | The marker is replaced through a new file. | The node runs without a marker, so its next start waits for its peers. Writing in place was rejected: it does not help a first start, and a second process could share the mapping. | `TestLogOpensWithoutSpaceForItsMarker` |
| `site-a` and `Site-A` counted as two failure domains. | An exact comparison | Case and surrounding space are ignored. | `TestRespelledFailureDomainsCountAsOne` |
