# An erasure by position hit another abandoned event

- **Found by:** an independent model-run review of [an earlier fix](erasure-missed-abandoned-records.md).
- **Symptom:** `erase --position` on a recovered shard also erased the event with the same key and position on a diverged former replica, which was its last copy.
- **Cause:** That replica applied targets whose position follows the last common one.
- **Fix:** It skips them, and [does not confirm the compaction](compact-passed-a-resent-event.md) while it has an abandoned event of their key.
- **Test:** `TestErasureByPositionKeepsTheAbandonedEventAtThatPosition`.
- **Cost:** An event that was resent to the same position needs `erase --key`.
