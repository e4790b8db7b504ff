# A key signed under a grant that a stranger gave it

Found by independent model-run tests of audits and a code review. A scanner rotated its older grant to an inspector's key, whose events were then proved under the scanner's subject. `shard create` adopted the children of a grant that was rotated to the operator's key.

- **Cause.** Writers took the key's grant with the lowest position, and no grant needs its key's signature.
- **Fix.** A signature of the new key on each grant would break offline provisioning and existing logs. Instead the key's entries are its consent: nodes list only the grants that it has used or that come from their issuers, in the order of receipt (`internal/writerstate`). `accept` takes any other. Go, TypeScript and `shard create` follow that list. For a key with no used grant in the state, a node indexes the shard's grant and rotation records, and finds its entries under pruned or rotated grants in the index of sequence numbers. A key that has never signed accepts only the grants that it would accept whichever of its present and past grants its holder had asked for. Otherwise the refusal names the candidates.
- **Open, without a possible fix.** A key whose only grant ever in a shard is unsolicited signs under it. Take two runs in which a scanner is provisioned with its key, the seeds and the root keys, and a broker then issues it a grant. In one its holder asked that broker, and in the other it did not. The log and the client's input are equal in both, so every rule acts alike in both. The first must append (`TestOnlyAGrantOfTheSameIssuerIsARepeat` starts so), and therefore the second does. Only further input from the holder tells them apart, which `WriterOptions.Grant` is. Requiring it would stop every scanner that is provisioned before its grant.
- **Test.** `TestKeyIgnoresGrantsOfUnrelatedIssuersUntilItAcceptsThem`, `TestCopyAdoptsNoChildOfAGrantThatWasRotatedToTheOperator` and `TestWriterWaitsForItsIssuerAfterItsGrantIsPruned`. Also `TestNewProcessIgnoresAnUnrelatedGrantAfterItsOwnIsPruned`, `TestKeyKeepsItsIssuerAfterItsGrantIsRotatedAway`, `TestNewKeyWithUnrelatedIssuersMustSelectItsGrant`, `TestNewKeyIgnoresAnUnrelatedGrantAfterItsUnusedGrantEnds` and a TypeScript test. `TestNewKeyIgnoresAnUnsolicitedGrantThatIsItsOnlyOne` is the expected failure.
- **Cost.** A key with two unrelated issuers must accept the second, and before its first entry also the first, so a stranger can force that one `accept`. After each start, a replica reads all grant and rotation records for the first new key, and keeps each key and position in memory. One that lacks history leaves new keys to the other replicas. Each ended grant of a key with unrelated issuers costs up to 256 index lookups, once. With 5,000 such grants a query timed out, so only the first and last 64 are searched (`TestLookupsDoNotGrowWithAStrangersPrunedGrants`), and an issuer between them needs `accept` again.
