# `holdings` omitted keys whose hand-over was withdrawn during the call

- **Found by:** an independent model-run test of clients and views.
- **Symptom:** For a party with more than one page of keys, each answer lacked keys that it held at the reported position.
- **Cause:** Later pages of candidates come from later positions, and an error declaration removes the hand-over that made its key a candidate.
- **Fix:** A later page also lists each key with a declaration after the first page's position. The rows at that position then decide.
- **Test:** `TestLaterPageKeepsCandidateThatWasWithdrawnAfterTheFirst`.
- **Cost:** One more index term for a row with a declaration. Each later page of candidates visits those rows.
