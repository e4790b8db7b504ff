# `chainlog read` failed on a link of 128 kbit/s

**Found by** a model that repeated [the TypeScript client's test](typescript-read-stalled-on-a-slow-link.md) with the command, on real nodes behind `tc`.

**Symptom.** With 400 to 500 entries of 2 kB, `read` failed after 11 to 13 s at 64 and 128 kbit/s: `source nl-1 is at position 0, 525.1ms after a head had size 502`.

**Cause.** `replaceLaggingSources` doubles its window of 0.5 s only if it cuts a stream off inside a frame. The stream saw only decrypted bytes, and a TLS record of 16 KiB takes 1 s at 128 kbit/s. So each source seemed to send its status and then withhold the page.

**Fix.** The stream counts the bytes that arrive below TLS, both for that decision and as progress. The windows and the silence timeout are unchanged.

**Rejected.** Doubling the window for a silent source too would keep consumers longer on a relay that withholds pages. A silence timeout below TLS would keep them longer on a source whose own link is slow. Neither was tried.

`read` on real nodes, with a queue of 300 ms, one run each unless stated:

| Link | Entries of 2 kB | Before | After |
|---|---|---|---|
| 256 kbit/s | 450 | 97 s | 98 s |
| 128 kbit/s | 450 | failed after 11 s (two runs) | 199 s (two runs) |
| 64 kbit/s | 100 | failed after 12 s | 107 s |
| 40 kbit/s | 100 | failed after 15 s | 211 s |
| 64 kbit/s | 450 | unfinished after 420 s | `unexpected EOF` after 263 s |
| 40 kbit/s | 450 | not run | `unexpected EOF` after 265 s |

**Test.** `TestConsumerProgressesIfATLSRecordTakesLongerThanTheLagWindow` reads 1 MB at 40, 64 and 128 kbit/s, and fails at each rate without the fix. `TestConsumerProgressesOverALinkOf40Kilobits` still fails with the fix, and stays as an expected failure. Its link delivers packets of 8 KiB, so no byte at all arrives for 1.6 s, and it keeps sending the pages of closed connections. The new test limits each connection separately, with packets of 1,460 bytes, and its node has no minimum rate.

**Cost.** A source that is cut off inside a page's first TLS record now doubles the next window, as one that is cut off later in the page already did. A slow link still carries the start of the first page once for each doubling.

**Open.** In the last two rows the node ends the stream. That fits its minimum rate of 16 KiB/s (`TestLargeRecordIsSentOverALinkOf64Kilobits`), but was not confirmed.
