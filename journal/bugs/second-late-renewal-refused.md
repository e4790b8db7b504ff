# Using one late renewal withdrew the acceptance of another

- **Found by:** an independent model-run review of 4ae7245, which caused it.
- **Symptom:** Both grants of a key with two subjects expired and were renewed. After one event under the first renewal, the second one's event types got `type_not_allowed`.
- **Cause:** A subject was renewable only if the key had used it since its first entry under its latest grant, and that event made the first renewal the latest grant.
- **Status:** Open. `chainlog accept` of the second renewal restores its use. A later model-run test showed the same refusal after a timely renewal of the first subject; 174df3d does not have it.
- **Attempt:** In c172339, a renewal that the key first used after another grant had arrived did not advance that position for the other grant. That missed the timely renewal, and was undone because it
  [kept a former issuer's grant accepted](former-issuer-survives-accept.md), which looks the same in the log.
- **Tests:** `TestUseOfOneLateRenewalKeepsTheOtherAccepted` and `TestUseOfATimelyRenewalKeepsALateOneAccepted` are expected to fail.
