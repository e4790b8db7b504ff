# A node of the previous release took a summed condition for a position

- **Found by:** an independent model-run review of 6e45db3, which caused it.
- **Symptom:** During a rolling upgrade, a conditional release lifted a hold whose position equalled the sum.
- **Cause:** The request's field changed its meaning, and the response did not say which the node had applied.
- **Fix:** The response has `supports_sum`. The Go and TypeScript clients ask another replica without it.
- **Test:** `TestClientRefusesResolutionOfNodeThatComputesNoSum`.
- **Cost:** A new client's conditions on a port with a predecessor can get `unsupported_version` until a majority of its replicas is upgraded.
- **Limit:** A client of an earlier release makes no such check, so it must send no sum before all replicas are upgraded.
