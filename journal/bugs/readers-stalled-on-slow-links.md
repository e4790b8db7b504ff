# Readers made no progress on a slow link

**Found by** an independent model-run test of the clients and views.

**Symptom.** At 8 Mbit/s, a view never got past one entry of 1 MB. At 10 Mbit/s, a view never restored a snapshot of 32 MB. At 4 Mbit/s, `history` of 3 MB timed out. At a round-trip time of 350 ms, many views never got a first page.

**Cause.** Two deadlines ignored moving bytes. A subscriber left a source that completed no page within 500 ms, and the next sent the same page. A call to the replicas ended after 10 s, while three copies of its response shared the link.

**Fix.** The window of a subscriber doubles each time that it cuts off a handshake or a page, until it has caught up. The default timeout of a call to the replicas spares a response that was requested in time, for as long as its connection delivers bytes. HTTP/2 frames are at most 64 KiB, so that this shows.

A model-run review then found that `read` failed at 1 Mbit/s: its timeout counted only verified records, and ended before the window fitted a page. It and `GetVerifier` now also wait while new bytes of a page arrive.

**Test.** `TestReadWaitsOnlyWhileAPageArrives`, `TestGetVerifierWaitsForAPageThatNeedsLongerThanTheTimeout`, `TestConsumerGetsAPageThatTakesSecondsToArrive`, `TestStreamThatWasCutOffWhileItConnectedGivesTheNextMoreTime`, `TestRecordsArriveOverALinkThatNeedsLongerThanTheTimeout`.

**Cost.** A slow link still carries a page up to three times, and a response from each replica. If no other replica answers, one that trickles its response prolongs the call; a deadline of the caller still ends it. `read` can take two timeouts to report a stall.

## A source that fails inside a page

**Symptom.** At 800 kbit/s, `read` timed out when its connection broke late in a page of 500 kB.

**Cause.** The bytes of the next attempt counted only beyond the point that the failed one had reached.

**Fix.** They count from the page's start, for up to 8 failures in one page. A page that always breaks off therefore still ends in a timeout.

**Test.** `TestPageThatAnotherSourceRestartsCountsAsProgress` and `TestPageThatAlwaysBreaksOffStopsCountingAsProgress`.

**Cost.** That timeout comes up to 8 attempts later.
