# The TypeScript client altered unpaired surrogates

**Found by** a model-run search for the same mistake after the command was found to make it.

**Symptom.** An event whose key, type or string payload had an unpaired surrogate was not refused. Two such keys were one key.

**Cause.** `Buffer.from` substitutes U+FFFD.

**Fix.** Appends, searches and `verifyHistory` refuse such strings with `invalid_argument`.

**Test.** TypeScript's `refusals.test.ts`.

**Cost.** One scan of each string.
