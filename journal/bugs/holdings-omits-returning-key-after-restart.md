# `holdings` omitted a returning key if a view restarted during the call

- **Found by:** an independent model-run review of [the fix for rows with only erased events](holdings-omits-returning-erased-key.md).
- **Symptom:** The omission recurred if the indexed keys came from a view that had started after the key's return.
- **Cause:** Only a process that had seen the row without its key recorded the return.
- **Fix:** The client [lists the candidates again](holdings-omits-child-at-eviction.md), which any view can answer.
- **Test:** `TestHoldingsKeepKeyThatReturnsBeforeAnotherViewAnswers`.
- **Cost:** That of the further listing.
