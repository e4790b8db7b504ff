# A broker's grants disabled the operator's key

Found by independent model-run tests of audits and limits. After 2,100 large grants to its key, the operator could neither erase nor revoke.

- **Cause.** Every writer first fetched all its key's grants, in one message.
- **Fix.** The list has pages, and omits the grants that the key has not accepted. A Go Writer stops at the first page that allows its entry.
- **Test.** `TestKeyIgnoresGrantsOfUnrelatedIssuersUntilItAcceptsThem` checks that they are not listed.
- **Cost.** None beyond the rule of acceptance.
