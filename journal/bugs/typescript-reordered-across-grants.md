# A TypeScript Writer with two grants reordered its entries

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A release timed out at a paused node, and was saved after the hold that the same Writer appended next.
- **Cause:** Only the reuse of its sequence number excluded a delayed copy, and each grant has its own numbers.
- **Fix:** Before it changes its grant, the Writer takes that number with an empty entry, as the Go Writer does.
- **Test:** "an unknown entry is not saved after a later one under another grant", in `refusals.test.ts`.
- **Cost:** One more entry in that case.
