# An unused scanner accepted no grant of its only broker

- **Found by:** an independent model-run review of the clients' fixes.
- **Symptom:** A broker was revoked and granted again, renewed an unused scanner twice, and rotated its own key after each renewal. The scanner got `unknown_grant`.
- **Cause:** The [rule for a new key](grant-without-consent.md) intersected the trusted keys and the trusted grants separately. One grant trusted the first renewal's signer by key and another by grant, so neither intersection contained it.
- **Fix:** If all of a key's grants have one subject, its first live one is checked against each of them separately.
- **Test:** `TestNewKeyAcceptsTheRenewalOfARegrantedAndRotatedBroker`.
- **Cost:** None.
