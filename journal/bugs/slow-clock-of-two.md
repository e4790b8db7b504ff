# One slow clock of two delayed expiry

Found by an independent model-run review of the changes to grants. With one of three nodes stopped and another an hour slow, a key appended 7 s after its grant had expired.

- **Cause.** A grant counted as live until a majority of the clocks had reached its expiry, which is the lower of two. Two nodes with clocks T and T + 1 h cannot tell whether the first is slow or the second is fast, so no single time is right in both cases.
- **Fix.** A grant is used only while a majority of the clocks has not reached its expiry, and has expired only once a majority has. In between, replicas, relays and views answer `not_ready`. Replicas check an append at admission, by the clocks in their pings. Timestamps and verdicts are unchanged, so one fast clock still expires nothing permanently.
- **Test.** `TestOneSlowClockOfTwoProlongsNoGrant`, `TestTimeIgnoresOneSlowClockOfTwo` and `TestFastClockRaisesTheLatestTimeOnlyWhileNoMajorityContradictsIt`.
- **Cost.** With a bare majority, a wrong clock in either direction suspends each grant that expires within its error. A writer waits then, unless it [holds a renewal](renewed-key-blocked-by-one-clock.md).
