# A port's condition passed although the key had a later event

**Found by** an independent model-run review of the custody view.

**Symptom.** A release lifted an unseen hold whose position in the port equaled that of the read event in the country's shard. With an `append` that started before the port opened, a stale condition passed, and two claims with `if_last_position` 0 were both saved.

**Cause.** An ambiguous position was accepted, a country's event counted only if the condition was 0 or named it, and a running `append` never checked whether the port had opened.

**Fix.** The condition must name the latest event of both shards by log time, and no event of the other shard. An `append` that writes to the country's shard refuses conditions once the port has its own.
Still open: two shards have no atomic check, so an event that reaches the country's between the search and the append is missed.
No client can close that gap. The port would have to lock the key in the country's shard until its own entry commits, and then an outage of the port would stop appends to the country's,
against the promise that other shards carry on. Nor can the country's shard refuse the port's keys for good, since its events name no port.
A hold that arrives in the gap is newer than the port, so the port's release does not lift it. The test asserts that.

**Tests.** `TestConditionAtPositionOfEventsInPortAndCountryIsRefused`, `TestConditionsCoverWriterThatStartedBeforePortOpened`. `TestConditionOfPortCoversConcurrentEventInCountryShard` is an expected failure.

**Cost.** A true but ambiguous condition is refused until the key has another event. A conditional line takes up to three searches, or a confirmation by the registry while the port has no shard.
