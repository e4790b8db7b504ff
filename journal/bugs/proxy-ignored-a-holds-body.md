# The proxy ignored the body of a hold or release

**Found by** an independent model-run test of the permission `hold`, before its release.

**Symptom.** A key had the hold `vet` and the one without a name. `POST /v1/hold/release?shard=nl/ams&key=p3` with the body `{"name":"vet"}` answered 200, lifted the hold without a name, and left `vet`.
`/v1/hold/place` likewise placed the wrong hold. `/v1/append` takes its event in the body, so that mistake is likely.

**Cause.** Both requests use the handler of the reads, which looks only at the query.

**Fix.** A body other than white space gets `invalid_argument`. Reading parameters from it too would have been a second syntax for the same request.

**Test.** `TestProxyPlacesAndReleasesAHold`.
