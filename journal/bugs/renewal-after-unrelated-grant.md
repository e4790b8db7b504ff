# A stranger's grant preceded the issuer's renewal

Found by an independent model-run review of the changes to grants. When a key's used grant expired, it signed under a stranger's grant with the same subject, although the renewal was live.

- **Cause.** Another issuer could continue a subject as soon as every used grant had ended.
- **Fix.** It can do so only while no accepted grant that allows more than `read` is live.
- **Test.** `TestRenewalPrecedesAnUnrelatedGrantWithTheSameSubject`.
- **Cost.** A scanner that holds such a grant needs `accept` to change brokers.
