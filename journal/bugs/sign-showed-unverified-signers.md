# `sign` listed officials who had not signed

Found by an independent model-run review of the earlier fixes. The carrier of a proposal inserted an official's key with a zero signature, and the next official saw it under "signed by".

- **Cause.** `LoadProposal` verified no signature.
- **Fix.** It refuses a file with an invalid one.
- **Test.** `TestProposalWithAnInvalidSignatureIsRefused`.
- **Cost.** One verification for each signature.
