# Tests that were relaxed or removed

**Found by** model-run reviews that compared each test with 85b67b10b040, or with its own first version.
[Longer timeouts and repetitions](../reviews/flaky-tests.md#the-longer-timeouts-and-the-repetitions-were-undone) were undone first. These remained.

## Rated weaker

| Test | Difference | Result |
|---|---|---|
| `TestEntriesGoOnlyToRegisteredNodes` | It accepted `unknown` in place of `refused`, because a Writer now sends to followers, and its timeout can interrupt an attempt. | It requires `refused` again, for an append with no attempt in flight. |
| `TestS3ListingSpansPagesAndVersioningIsRefused` | It called the bucket's check, so nothing showed that a node makes that check. | `TestNothingIsUploadedToABucketThatKeepsDeletedObjects` does, and fails without the check. |
| `TestProbesAndMetricsFollowTheMajority` | It resends until an entry is saved. | So did `appendEvents` in 85b67b10b040. It now checks the counts of the other outcomes too. |
| `TestUnfinishedLargeRequestsAreBoundedAndDelayNoSmallOne` | It accepts a closed connection in place of status 429. | Only after 2 s, when the server must evict a stalled request. Before that, it requires 429. |
| `rebootWithCorruptLog` | It damages the oldest of eight entries that the log still holds, in place of one fixed entry. | The same ten appends, the same fault and the same assertions. The fault misses less often. |
| `TestHoldingsPageIsExactDespiteEntriesBetweenSteps` | It restarts a scan that has lost its page. | `ListHoldings` does so too. The page must still equal the expected keys. |
| `TestConsumerPrefersFollowers` | The lookup of the leader has no 200 ms limit. | 85b67b10b040 made no lookup in this test, since a Writer had found the leader. It injects no fault. |
| The custody model | Five sequences under the race detector. | CI also runs the full count without it. |

## Removed since 85b67b10b040

| Tests | Replacement |
|---|---|
| `TestStandbyAndSourceDeliverEachRecordOnce`, `TestStandbySendsOnlyWhatItsSubscriberLacks`, `TestOnlyALeafWithRoomIsAStandby`, `TestOnlyLiveRelaysOnOtherHostsOfABusyFeedAreAdvisedAStandby`, `TestHostReplacesItsFailedRelay` | Stripes replaced standbys: `TestFailedRelaysDelayNoOtherView`, `TestFailedReplicaDelaysNoView` |
| `TestAlteredPageOfAStandbyIsBlamedOnIt` | `TestRelayThatAltersOrWithholdsFragmentsIsReplaced` |
| `TestCongestedSourceDropsOneStreamAndTakesNoOther`, `TestOnlyAStandingQueueIsCongestion` | `TestSourceOverBudgetRedirectsToItsRelays`, `TestSlowestViewsStopRelayingAndStayLeaves` |
| `TestIdleTreeIsBalancedWithOneStreamToEachHost`, `TestRelayRefusesItsOwnAncestor` | `TestTreeReachesEveryMemberWithinTheCapacities`, `TestTreeIsShallowAndADepartureMovesFewEdges`, `TestRedirectLoopEndsAtAReplica` |
| `TestReplicaPacesItsPagesForTheReportedTree` | None: subscribers report no tree any more. |
| `TestReplicaReadsLivePagesOnceAndOlderOnesAfresh` | `TestReplicaSendsLivePagesFromMemoryAndThoseBeforeATombstoneFromStorage` |
| `TestConsumerFollowsRedirectsAndReportsTheUpstreamPath` | `TestConsumerFollowsARedirectAndReportsARelayThatDeliversNothing` |
| `TestOnlyASourceThatLosesGroundWhileTheConsumerWaitsIsSlow` | `TestConsumerLeavesASourceThatIsSlowerThanTheShardGrows` |
| `TestReadAheadIsBoundedAndEndsItsProducer`, `TestReadAheadYieldsEveryValueBeforeTheError` | None: `wait.ReadAhead` was removed. |
| `TestFollowerForwardsAStreamThatAsksForIt`, `TestStreamAnswersPipelinedRequestsAndFollowersNameTheLeader` | `TestStreamAnswersPipelinedRequestsAndFollowersTakeAppends` |
| `TestForwardedEntryIsRefusedOnlyIfItWasNeverSent` | `TestForwardedEntryIsRefusedOnlyIfNoLeaderMayProposeIt` |
| `TestFullCacheKeepsTheLatestTombstoneAndItsBound` | `TestFullTombstoneCacheKeepsTheLatestAndItsBound` |
| `TestErrorDeclarationWithdrawsOneOfLastFourEvents` | `TestErrorDeclarationRestoresPreviousHolder`, `TestErrorDeclarationWithdrawsEveryDelivery` |
| `TestGuaranteesNameEveryPromiseAndOnlyTestsThatExist` | `TestDocumentsNameEveryPromiseAndOnlyTestsThatExist` |

**Cost.** None: only tests changed.
