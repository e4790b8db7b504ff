# A Writer chose the wrong grant, or none

Found by independent model-run tests of histories, audits and clients. A renewed broker could not revoke its scanner. A Writer kept a wider grant after one use, refused for good after a rotation away and back, and missed a renewal in the first second of its session. The TypeScript Writer took the newest grant.

- **Cause.** The client guessed a target's ancestors, chose only when a session opened, never forgot `wrong_key`, and refused from a state that a refusal had outdated.
- **Fix.** The node names the grants that control each target. Each entry is checked against the earlier grants, and a Writer keeps an idle session for each grant. An ended grant discards the state, and `wrong_key` excludes nothing beyond it.
- **Test.** `TestRenewedBrokerRevokesItsScannerAndRotatesItsKey`, `client/grant_selection_test.go`, and the TypeScript test of a writer's first grant.
- **Cost.** Each change of grant waits for the entries in flight. Bulk revocation reconnects for every 64 targets.
