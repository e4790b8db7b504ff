# The TypeScript client never finished a page on a slow link

**Found by** a model that read the code, and then reproduced on real nodes.

**Symptom.** At 384 kbit/s and a timeout of 20 s, `readShard` failed with `timeout` at a page of 1 MB. With the default timeout, a full page needs about 1.1 Mbit/s. Searches had the same deadline.

**Cause.** One deadline covered a page with all its retries, whether or not bytes arrived.

**Rejected.** Smaller pages do not help with one large entry.

**Fix.** The deadline of a page, a list of positions or a batch of records does not count the time in which the response arrives at 32 kbit/s or more, for up to 8 MiB.

**Tests.** `slow_link.test.ts`.

**Cost.** A faulty replica that trickles its response can delay a page by up to 35 minutes, where the read used to fail. The registry is still read within one fixed deadline, since its sources are not authenticated.

## The first fix was incomplete

**Found by** an independent model-run test with `tc` on one shared link. The first test had throttled each connection separately, and mocked the probes out.

**Causes.** A node closes a response that falls behind 16 KiB/s by 20 s, and the client asked for the same page again. The idle timeout of 3 s was shorter than one TLS record of 16 KiB. Probes took part of the link, and a late one closed a progressing transfer.

**Fix.** After an interrupted response, a read asks for pages of 32 KiB and a search for 8 records. A page's idle timeout is 7.1 s once its body has begun. A node is not probed for silence within twice the duration of its latest chunk, nor closed if a chunk came during the probe. Tests are in `slow_link.test.ts`.

`readShard` on real nodes, with a queue of 300 ms, one run each unless stated:

| Link | Entries | Before | After |
|---|---|---|---|
| 128 kbit/s | 500 of 2 kB | unfinished after 270 s | 200 s |
| 128 kbit/s | 1 of 600 kB | unfinished after 130 s | 66 s |
| 128 kbit/s, queue of 2 s | 1 of 500 kB | 70 to 234 s (three runs) | 54 s |
| 64 kbit/s | 300 of 2 kB | `timeout` | 211 and 214 s |
| 64 kbit/s | 1 of 250 kB | `timeout` | `timeout` |
| 40 kbit/s | 200 of 2 kB | not run | `timeout` |

**Failed attempts.** Without the pause of the probes, the entry of 600 kB did not arrive. A fixed pause of 7 s for all probes also delivered the last two rows, but would delay the replacement of a paused node on a fast link, so it was dropped. It did not deliver 250 kB at 40 kbit/s.

**Cost.** A read that loses a response for any reason finishes with small pages. A page that stalls while its node answers probes is abandoned after 7.1 s instead of 3 s.

**Open.** No smaller page helps with one large entry (`TestLargeRecordIsSentOverALinkOf64Kilobits`). A lower minimum rate would let slow callers hold a node's budgets for longer, and was not tried. The failure at 40 kbit/s has no test.

In one traced run at 40 kbit/s, `readShard` timed out after 23 s, and no probe had closed a connection. The link was full, with 119 kB sent and 58 packets dropped, so probes and retransmissions probably left the page less than 32 kbit/s. A test of that needs a shared link with loss, in real time, and would depend on the machine's load.
