# A subject was shown without its issuers

**Found by.** An independent model-run test of delegation.

**Symptom.** A broker gave its own key the subject "Maersk". `read` printed only that name, and `Reduce` could not tell.

**Cause.** An issuer chooses the subject, and records did not name the issuer.

**Fix.** `view.Event` and printed records carry the grant and its issuers. A later model-run review found the TypeScript client's `readShard` without
them; its records now have `issuers`.

**Test.** `test/commands/testdata/script/shipments.txtar`, `custody.TestTailingReplayingAndRestoredViewsMatchModel`,
`clients/typescript/test/issuers.test.ts`.

**Cost.** A history also fetches its grants' records, together for each level of delegation.
