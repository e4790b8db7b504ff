# Review of admission by delay

Model-reviewed: d94c497 to f3e5576, and 4d2deaf. [The decision](../decisions/admission.md) has the figures.

## Found and fixed

- Results behind an unread response held the budget for 10 s, and the test for it had been given smaller payloads.
- A slow replica's answer to a ping removed the Writer's credit limit.
- The rate estimate was up to twice too high.
- An upload's entries expired in its Writer.
- No replica reported an overload for a moment after its writers had moved, and the report could name a live writer first.
- A slow batch whose last entry the verifier rejected halved the rate, like a timeout. This was found by reading, and has no test.

## Agreed, from reading

- `refused` is still final: `refuseBacklog` and `maxQueueDelay` refuse only entries that were never submitted.
- Each admitted entry leaves the window once, by `Release` or `Reject`.
- `getFetchDelay` returns at most `lossDelay`, which is below `holdTimeout`, so a lost bundle is fetched before its append is dropped.

## Timers and caps that stay

| Name | Why the signal does not replace it |
|---|---|
| `maxQueueDelay` | Writers of earlier releases ignore credit. It gives them `refused` in place of `unknown`. |
| The leader's caps | Followers of earlier releases have no window, and revocations bypass it. |
| `cacheTimeout`, `holdTimeout` | They release the bundles and appends that a lost message leaves behind. |
