# Review of the tests and CI against c66c6c6

A model-run review, by a reviewer that wrote none of the reviewed changes. It read the changes to `.ci/`, the [runner](../decisions/test-runner.md),
the harness, the existing tests of the fan-out, the simulation and the promises, and the client's move to virtual time. In other areas
it compared the tests' names, and searched short hunks for changed timeouts, counts and seeds. It did not run the whole suite.

## Faults found and fixed

| Fault | Change |
|---|---|
| The runner succeeded although a package without tests, which no test imports, did not compile. `.ci/run` compiles those in other jobs, but the README's command did not. | A job compiles them. `TestEveryKindOfFailureFailsTheRun` failed without it. |
| The random fault simulation accepted every loss with an epoch. That changed 23 of its 300 runs, and left none that accepts a loss as feature level 1 does. | Each such seed also runs without the epoch. All pass. |
| `TestViewLeavesThreeSlowLinks` accepted any delay above 50 ms as its expected failure. | The delay must be below 2 s. Five runs had 1.23 to 1.25 s. |
| `TestOneSlowClockOfTwoChangesNoEpochNumber` passed if one of three seeds failed. | Each seed must fail. |

## Removed tests

Of the 1,611 Go tests, fuzz targets, examples and benchmarks, 41 tests are gone by name. No fuzz target, example, TypeScript test or
test script is gone; the runner replaces `.ci/go-test`. The decisions name 32 of the 41 with their replacements, and describe these without naming them:

| Removed | Replacement |
|---|---|
| `TestLostNodeWithholdsARegistryThatMovedItsReplicas` | `TestLostNodeGivesUpARegistryThatMovedItsReplicas` |
| `TestNodeThatWithholdsItsRegistryServesNoRecordOutsideTheAllowlist` | `TestLostNodeServesNoRecordOutsideTheAllowlist` |
| `TestShardIsRecoveredFromANodeThatWithholdsItsRegistry` | `TestShardIsRecoveredFromANodeWithAnAbandonedRegistry` |
| `TestStatusWithoutALeaderDoesNotReportAWithheldRegistrysPosition` | `TestStatusWithoutALeaderDoesNotReportAnAbandonedRegistrysPosition` |
| `TestOnlyTheIssuersKeyRenewsADisputedGrant`, `TestRenewalOfADisputedGrantDependsOnItsSigner`, `TestRenewalUnderARenewedChainSurvivesARotation`, `TestRotationOfAKeyWithTheIssuersSubjectForgesNoRenewal` | Their subject, `hasRenewal`, is gone. `TestNoRenewalExtendsAGrantWhoseExpiryIsDisputed` tests the present rule. |
| `TestLinesAfterACorrectedOneWithoutADigestAreRecognized` | `TestLinesAfterACorrectedOneOfTheFirstReleaseAreRecognized`, where the user must state the repeat. |

## CI

By reading, each of the former 17 steps is a job or part of the setup, with the same exceptions from the race detector.
The runner links with `-vet=off`; the linter and the new `go test -short ./...` run vet.
`TestEveryKindOfFailureFailsTheRun` covers a failed test, example and fuzz seed, a panic in a test or in `init`, a timeout, `os.Exit(0)` and compile errors.
By reading, a job stays unstarted only after a failed predecessor or a signal, and both fail the run.

With the call of `dropPagesBefore` deleted from `feed.Server.Run`, `TestRelayDropsPagesBySizeAndAge` fails.

## Expected failures

No call of `ExpectFailure` depends on the outcome, and each has a known issue in the README. Each known issue has a call, except two
that say so: the slow unfiltered `snapshots`, and the wait of `recover` on the outgoing replica of an open move.

## Differences that were accepted

- Under the race detector each test has its own process, so it no longer finds a race between two tests on a package's variable.
- The fan-out's simulation covers fixed seeds in place of new trees in each run. The strict seeds for slow relays were chosen to avoid the known issue, which seed 70 reproduces.
- A client test's limit in virtual time bounds waiting, and no longer CPU time.
- `TestIdleConsumerHoldsItsPollsAndStillSeesAFork` allows one head of the registry, which the Client requests by design. It still allows none of the shard.
- `TestShardThatTheRegistryLostDoesNotBlockErasureOfTheWriteAheadLog` allows `log_erasure_overdue` in its setup, since the lost shard causes that problem after 10 s. Its later assertions are unchanged.
- `TestPortGrantsAttestersWithoutAMajorityOfTheCountryShard` must now succeed, within the harness's timeout in place of the 15 s that its expected failure waited.
