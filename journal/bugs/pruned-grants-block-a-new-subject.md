# A stranger's pruned grants block a change of subject

- **Found by:** an independent model-run review of the acceptance rule.
- **Symptom:** After 140 unsolicited grants were pruned, a key refused its only issuer's grant with a new subject until it ran `accept`.
- **Cause:** A node searches at most 128 past grants, and then does not know which one the key used last.
- **Fix:** None. Assuming that it knows would let a former issuer choose the subject by a flood of grants, and an unbounded search would let any issuer delay the key.
- **Test:** `TestStrangersPrunedGrantsBlockNoChangeOfSubject`, an expected failure.
- **Cost:** None.
