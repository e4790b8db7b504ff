# A checkpoint state above 16 MiB could not be read

**Found by.** An independent model-run test of the stated limits.

**Symptom.** With 2,100 grants of the largest size, new views never started, a wiped replica could not rejoin, and `prove` failed. A checkpoint
stalled appends for 1.1 s.

**Cause.** The state had to fit in one message, and each checkpoint sorted the grants three times.

**Fix.** A state [travels in parts of 2 MiB](../decisions/budgets.md#checkpoint-states), and grants stay in order. An entry that would outgrow the state's limit is
refused.

**Test.** `test.TestEntriesAtEveryLimitReachEveryInterface`, which reaches the limit on the number of grants only with `-max-grants`;
`internal/authority.TestFullStateRefusesGrowthUntilGrantsArePruned`.

**Cost.** One call for each part. A checkpoint still takes time in proportion to the grants: 0.22 s for 200,000.
