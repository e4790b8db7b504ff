# `recover` asked for no loss when an old image and a lost disk formed a majority

**Found by** a model-run review of the documented limits against the guarantees.

**Symptom.** Two nodes held a receipt. One rebooted from an older image, and the other lost its disk. `recover` exited with 0 without any flag, and the receipt was gone.

**Cause.** It asked for an accepted loss only if a quorum knew that it had lost data. [No node can tell](recover-trusted-a-rebooted-disk.md) this run from a power failure with one damaged disk, and the harmless reading was chosen.
The guarantee is that `recover` refuses whenever it cannot rule a loss out.

**Fix.** The survey also counts the replicas that have rebooted and are unconfirmed. If they and a replica that has lost data may be a quorum, `recover` needs a head, `--accept-loss-after`, or that replica's node in `--lost-node`.

**Tests.** `TestRecoverAsksForALossThatAnOldImageAndALostDiskMayHide`. `TestRecoverKeepsEveryReceiptAfterARebootWithACorruptLog` now gives the flag that the refusal names, and still requires every receipt.

**Cost.** A power failure with one damaged disk needs that flag, and so records an epoch and needs `store take-over`.
Two earlier cases with a reboot and one lost disk ran `recover` without a flag. Repeated with the one that a dry run names, they still find every receipt.
