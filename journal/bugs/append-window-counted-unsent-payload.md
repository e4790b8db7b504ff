# `append` timed out on a slow link after one large failed condition

- **Found by:** an independent model-run review of the clients' fixes.
- **Symptom:** At 400 kbit/s, a condition on a 900 KB line failed on a port. Only about 210 of the next 600 lines were saved.
- **Cause:** The client refused the entry without sending its payload, but its size raised both the send window and [its bound](append-window-grew-unused.md).
- **Fix:** A failed condition enlarges the window only by `eventOverheadBytes`. Pending bytes beyond the window do not raise the bound.
- **Test:** `TestSendWindowIgnoresThePayloadOfAFailedCondition`.
- **Cost:** The window grows more slowly while conditions fail, and takes a few more round trips to fit several large entries.
