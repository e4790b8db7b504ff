# `holdings` omitted a reused key that changed during the call

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** Under load, the answer lacked shipments that the party held at the reported position, if they or their containers had an expired row.
- **Cause:** A row that changed after the refresh of the history index was confirmed only if its incomplete facts already named the party.
- **Fix:** Every changed row that may have expired history is confirmed at the page's position, with its contents.
- **Test:** `TestHoldingsCoverReusedKeysThatChangeDuringTheCall`.
- **Cost:** On a shard older than a day, a call also searches the histories of the rows that are created during it.
