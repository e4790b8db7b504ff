# `holdings` altered keys that are not UTF-8

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Pages of six Latin-1 keys omitted four, or never ended.
- **Cause:** The response and the JSON output replaced invalid bytes with U+FFFD, and the next page started after that altered key.
- **Fix:** Views return `raw_keys` on request. The output gains `keys_base64`, which `--after-base64` takes. `--after` refuses U+FFFD, which is ambiguous.
- **Test:** `TestHoldingsPagesCoverKeysThatAreNotUTF8`.
- **Cost:** Two protocol fields. A script that pages over such keys must use the new flag.
