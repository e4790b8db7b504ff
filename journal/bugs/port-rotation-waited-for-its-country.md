# A port refused every rotation of a key with an undecided grant

**Found by** an independent model-run test of recorded suspicions, on 9733fbdfae7e.

**Symptom.** While the country's shard had no majority, `rotate` in a port failed with `unavailable` if the key had any grant whose acceptance only that shard knew. A stranger's grant thus stopped the rescue of a stolen key.

**Cause.** The plan required the complete list of accepted grants.

**Fix.** It rotates those that are accepted with any answer, and those that the signer has issued, since it could issue them to the new key anyway. The final check names the others.

**Test.** `TestPortRotatesTheGrantsThatDoNotDependOnItsCountryShard`.

**Cost.** None.

**Still open.** If the key has only a broker's unused grant, `rotate --public-key` by the operator or the key itself still fails, and advises `--grant` (`TestPortRotatesAnUnusedKeyWithoutItsCountryShard`).
The port's log is the same if that grant is a stranger's and the key's own was pruned before the split. The new key accepts whatever the operator rotates to it, so it would then sign under the stranger's subject.

Rotating it anyway was built and undone. It passed that test, but on real processes the new key then accepted a stranger's subject, which the old key had refused while the country's shard was up.
That turns a refusal with a remedy into entries under a wrong subject. Keeping the rotated grant provisional would work, but `rotate --grant` must still
count as consent and is the same entry. So it needs a new field of `rotate`, and a request for the former key's pins to the country's shard. That was not built.
