# One slow clock of two delays expiry

Found by an independent model-run review of the changes to grants. With one of three nodes stopped and another an hour slow, a key appended 7 s after its grant had expired.

- **Cause.** The log's time is the latest that a majority of the clocks has reached, which is the lower of two.
- **Fix.** None; the bug is open. Two nodes that start with clocks T and T + 1 h see the same whether the first is slow or the second is fast. A grant that expires between the two must be refused in one case and served in the other, so no rule is right in both. Taking the higher clock would let one fast clock expire grants for good, since timestamps never decrease. Refusing while the two disagree would stop valid writers although a majority is up. Advancing the last agreed time on the monotonic clock would cover only a step while the processes run, not a restart or a drift, and was not implemented.
- **Test.** `TestTimeIgnoresOneSlowClockOfTwo` is the expected failure. `TestOneWrongClockOfTwoMovesNoLogTime` requires the opposite case.
- **Cost.** None.
