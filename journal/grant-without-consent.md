# A key signed under a grant that a stranger gave it

Found by independent model-run tests of audits and a code review. A scanner rotated its older grant to an inspector's key, whose events were then proved under the scanner's subject. `shard create` adopted the children of a grant that was rotated to the operator's key.

- **Cause.** Writers took the key's grant with the lowest position, and no grant needs its key's signature.
- **Fix.** A signature of the new key on each grant would break offline provisioning and existing logs. Instead the key's entries are its consent: nodes list only the grants that it has used or that come from their issuers, in the order of receipt (`internal/writerstate`). `accept` takes any other. Go, TypeScript and `shard create` follow that list. Open: a key with no used grant in the state, because it is new or its grants are pruned, takes the first that it received.
- **Test.** `TestKeyIgnoresGrantsOfUnrelatedIssuersUntilItAcceptsThem`, `TestCopyAdoptsNoChildOfAGrantThatWasRotatedToTheOperator` and `TestWriterWaitsForItsIssuerAfterItsGrantIsPruned`. `TestNewProcessIgnoresAnUnrelatedGrantAfterItsOwnIsPruned` is the expected failure.
- **Cost.** A key with two unrelated issuers must accept the second. A node reads old records for a key with several grants, of which one was rotated.
