# A key with two issuers forgot one after a checkpoint

- **Found by:** an independent model-run review of the clients' fixes. e21c547 has the bug too.
- **Symptom:** A scanner had signed under a terminal's grant and one from customs. Once the terminal's was pruned, its renewal was refused. After the other ended, the key signed under a stranger's grant, although the renewal was live.
- **Cause:** Pruned grants were searched only if the key had used none of those that it still held.
- **Fix:** They are searched whenever the held ones leave a live grant unaccepted. The first version [trusted them too far](former-issuer-regains-trust.md).
- **Test:** `TestKeyWithTwoIssuersAcceptsTheRenewalOfAPrunedGrant`.
- **Cost:** While a key holds an unrelated issuer's live grant, listing its grants needs a replica with the shard's history, and the [lookups of a new key](grant-without-consent.md).
