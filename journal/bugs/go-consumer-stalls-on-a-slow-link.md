# `chainlog read` fails on a link of 128 kbit/s

**Open. Found by** a model that repeated [the TypeScript client's test](typescript-read-stalled-on-a-slow-link.md) with the command, on real nodes behind `tc`.

**Symptom.** With 400 to 500 entries of 2 kB, `read` failed after 11 to 13 s at 64 and 128 kbit/s: `source nl-1 is at position 0, 525.1ms after a head had size 502`. At 256 kbit/s it took 102 s. One entry of 900 kB at 64 kbit/s was unfinished after 280 s.

**Likely cause, not confirmed.** `replaceLaggingSources` doubles its window only if it cuts a stream off inside a frame. If the first bytes of a page need longer than the window, the source looks as if it withheld the page, and each next one is cut off as early.

**Not attempted.** Doubling the window for a silent source too would keep consumers longer on a relay that withholds pages.

**Test.** `TestConsumerProgressesOverALinkOf40Kilobits`, expected to fail.
