# A view's wait exceeded the stated minute

- **Found by:** an independent model-run test of the API's limits.
- **Symptom:** A request without a grant and with a large `wait_ms` was still open after 75 s.
- **Cause:** The view did not apply the limit of one minute.
- **Fix:** It does. The commands repeat the request until their own timeout.
- **Test:** `TestQueryWaitsAtMostOneMinute`.
- **Cost:** None.
