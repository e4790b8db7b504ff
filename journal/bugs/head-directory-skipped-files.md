# `--head DIRECTORY` skipped a saved head

Found by an independent model-run test of the operator's tools. `audit` passed a truncated log, because the later head was in `chainlog-rtm.head`.

- **Cause.** Every name with the prefix `chainlog-` was taken for a consumer's evidence of a conflict.
- **Fix.** Such a file is skipped only if, like evidence, it is a JSON object without `head`.
- **Test.** `TestKnownHeadsIncludeAHeadThatIsNamedLikeEvidence`.
- **Cost.** None.
