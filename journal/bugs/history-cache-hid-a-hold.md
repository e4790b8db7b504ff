# The history cache hid a hold

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A hold's event was appended and erased during a `holdings` of several shards. That view's `get` then showed no hold until the key's next event.
- **Cause:** A state's last position ignores erased events. So a history up to the pinned position was cached for the row of a later one.
- **Fix:** A history for the cache is read up to the position at which its row was copied.
- **Test:** `TestReadAtAnEarlierPositionCachesNoStateWithoutALaterHold`.
- **Cost:** Up to one more search for each read of rows.
