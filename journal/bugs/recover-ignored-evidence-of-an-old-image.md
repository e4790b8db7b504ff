# `recover` ignored evidence of an old disk image

- **Found by:** a model's review of the code.
- **Symptom:** A replica rebooted from an old image and heard of a later entry, whose only holder then lost its disk. `recover` gave up that receipt without an accepted loss.
- **Cause:** The replica still claimed all its acknowledged entries while below its floor, or after a leader had shown that it lacked one.
- **Fix:** It counts as having lost data in both cases.
- **Test:** `TestRecoverDoesNotTrustAReplicaBelowItsFloor`, `TestRecoverDoesNotTrustAReplicaWhoseLossALeaderHasShown`.
- **Cost:** A lost disk while a rebooted replica is still catching up can need `--accept-loss-after`, although nothing is lost.
