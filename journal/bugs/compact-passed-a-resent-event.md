# `compact` passed the first copy of a resent event

- **Found by:** an independent model-run review of earlier fixes.
- **Symptom:** A writer repeated an event that a recovery had lost. After `erase --position`, `compact` reported the diverged former replica as compacted, although it kept the first copy.
- **Cause:** After the last common position, a target's position means nothing on the abandoned history.
- **Fix:** That replica does not confirm the compaction while one of its abandoned events has a body and that target's key. It does not erase such an event, which may be another one and a receipt's last copy. `erase --key` or a new disk ends the refusal.
- **Test:** `TestCompactNamesAFormerReplicaWithTheFirstCopyOfAResentEvent`.
- **Cost:** `compact` also fails if the abandoned event of that key is a different one.
