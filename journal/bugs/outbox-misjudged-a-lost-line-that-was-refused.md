# An outbox misjudged a lost line whose repeat was refused

**Found by** the random runs against [the model](../decisions/outbox-order.md), in 9 of the first 200 seeds.

**Symptoms.** A restore loses a line, and its repeat is refused because the grant is narrower now. After a new grant:

- It stayed refused although it was the last line of its key.
- It was appended after a later line of its key, whose upload had been interrupted.
- It was reported as refused although a further restore had brought it back.
- After a third restore, it was appended behind the later line that had superseded it.

**Cause.** Refusals had an order of their own, with exceptions for lost lines, and a superseded line was never checked against the shard.

**Fix.** An entry has one order. A superseded one with a former receipt or signature is queued only to be checked, and stays superseded if it gets a receipt.

**Tests.** `TestRandomRunsAndRestoresMatchTheModel`, `TestLostLineThatIsRefusedIsRetriedIfItIsTheLastOfItsKey`, `TestSupersededLineHasTheResultOfEachHistoryThatARestoreBringsBack`.

**Cost.** The offline repeat of such a line is `unknown` instead of `refused`. An entry that was sent without an answer supersedes earlier refusals, whatever its own result.
