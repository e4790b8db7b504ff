# Using one late renewal withdrew the acceptance of another

- **Found by:** an independent model-run review of 4ae7245, which caused it.
- **Symptom:** Both grants of a key with two subjects expired and were renewed. After one event under the first renewal, the second one's event types got `type_not_allowed`.
- **Cause:** A subject was renewable only if the key had used it since its first entry under its latest grant, and that event made the first renewal the latest grant.
- **Fix:** A renewal that the key first uses after another grant has arrived does not advance that position for the other grant.
- **Test:** `TestUseOfOneLateRenewalKeepsTheOtherAccepted`, and the model.
- **Limit:** A late renewal that arrives after the key has used its other subject's renewal still needs `accept`, because a former issuer's grant looks the same in the log. `TestLateRenewalIsAcceptedAfterTheUseOfAnother` is expected to fail.
