# An attester's grant in a port needs a majority of the country's shard

- **Found by:** an independent model-run review of 3835745, which caused it.
- **Symptom:** With two nodes of `nl` down, no attester of a healthy port could be granted or renewed.
- **Cause:** The [check for a second attester](attester-renewal-saved-in-port.md) reads the rotations of the country's shard up to a confirmed head.
- **Fix:** The renewal of keys that already attest in the port adds no attester, and omits that shard.
- **Open:** A new attester still needs that majority. One replica can lack the latest rotation, so a check against it could let one holder attest twice.
- **Test:** `TestPortGrantsAttestersWithoutAMajorityOfTheCountryShard`, whose second grant is expected to fail.
- **Cost:** If two keys that only the country's rotations link both attest in a port already, their renewals are not refused.
