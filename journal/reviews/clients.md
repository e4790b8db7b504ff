# Review of erasure, outboxes, cursors, refusals, S3 and the feature level

This is a model-run review, by a model that wrote none of the code. It read the changes and their tests, and ran the binary,
also on a country that c66c6c6 had created.

## Fixed

| Finding | Test |
|---|---|
| An outbox dropped an equal scan and reported it as saved: after a failed run, after a stop at an ambiguous line, and after an input of an earlier release. | `TestEqualInputIsAmbiguousHoweverThePreviousRunEnded` |
| The retry of an interrupted `--assume-new` matched its remaining lines with the earlier input's. | `TestRetryOfANewInputDoesNotRepeatTheEarlierEqualOne` |
| `erase` ignored `"Position"`, and erased that line's whole key. | `TestPositionInAnotherCaseNamesOneEvent` |
| The proxy recorded nothing of a subscription that began during an outage. | `TestSubscriptionDoesNotBeginWithoutARecordOfItsDeliveries` |
| Two callers waited for a refusal that `Submit` now reports as unknown. A port whose planned split had a rotated key never opened. | `TestPlannedSplitOfARotatedKeyIsReplaced`, `TestReinstatementSkipsAShardInWhichItsSignerHasNoGrant` |
| A view, `read --follow` and a proxy's subscription of c66c6c6 stalled without a message after `upgrade finalize`. | `TestPreviousReleaseUpgradesOneNodeAtATimeUnderLoad` |

Tests that retry a pipe or correct a file now state `--assume-repeat`, and expect the same logs.

## Programs of c66c6c6 that run across `upgrade finalize`

| Program | Result |
|---|---|
| `append` | Exits with 4. The entries in flight are `unknown`, with `unsupported_version` in the message. The unsent ones are refused as `unavailable`, which that program prints for any refused stream. |
| An outbox, and a proxy's | They queue, and name `unsupported_version`. After their upgrade the log had 14,278 of 14,278 and 1,087 of 1,087 events. |
| A view or subscriber | Stops with `permission_denied: unsupported_version`. It would retry the latter code without end. |
| The TypeScript client | Every call fails with `unsupported_version`. |

An old view that reads through an upgraded relay was not tried.

## Limits

| Claimed limit | Decision |
|---|---|
| An equal input after a failed run | Not a limit: `append` can stop, as it does after a successful one. Fixed. |
| A file that is written again, and begins with its previous content | Not a limit, for the same reason. Fixed in the second review. |
| A late upload | Not a limit. A multipart upload can be aborted before the erasure counts as finished, or an upload can require a placeholder's ETag. Both add requests to each small object. The first [was built later](../decisions/late-uploads.md). |
| A copy of a proposal's file knows of no attempt | Agreed. Signed bytes stay valid, so a second holder can always submit them. |
| Soft delete needs the operator's statement | Agreed. The S3 API does not report it. |
| A power failure can lose the proxy's latest cursor | Agreed for a bare position, which also names no history at another proxy. `after` is exact. |

## Inputs and cost

Of 70 variants of files for `erase` and `append`, as editors and spreadsheets save them, none was misread.
On a busy 32-core machine, 5,000 and 50,000 lines took 0.25 and 2.6 s of user CPU time with random IDs, and 0.21 and 1.9 s if all were equal.

## Second review

Another model, which wrote neither the code nor the fixes above, read those fixes and ran random faults under load.

| Finding | Test |
|---|---|
| A file that was written again with its old content and more lost its first lines. Every longer file is now ambiguous. | `TestRewrittenFileIsNotTakenForAGrownOne` |
| With `--assume-repeat`, a grown file's new lines matched those of another, finished input with its first line. | `TestGrownFileRepeatsOnlyItsOwnLines` |
| After a stop at a later line, `--assume-new` dropped the first lines of another input that began alike. | `TestAssumeNewContinuesOnlyTheInputThatStopped` |
| A node panicked at every start if it had to copy a snapshot that preceded a key's revocation. | `TestCopyAppliesTheRevocationOfAKey` |

The first review kept the guess about a longer file, because a job that always passes `--assume-repeat` can lose more.
That job has an exact alternative, the `id`, whereas the guess lost events without any statement by the user.

### A fence for late uploads

It [was built](../decisions/late-uploads.md) after this review. Making every upload a multipart one is not enough. By reading, a fence needs all of these:

- The upload exists in the store before `uploadSuccessor` catches up. Now it is created afterwards, in a directory store too, so an uploader that pauses in between escapes the abort.
- `settleSegment` lists after its abort. Now it lists first, and misses an upload that completes in between.
- All replicas upload during `compact`, so they would abort each other's small uploads too. `WaitUntilErased` must not report that as a failure.
- The test buckets model unfinished uploads. `memoryBucket.AbortUploads` does nothing.
