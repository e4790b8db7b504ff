# A clock that was set back extended staleness

- **Found by:** a model's review of the code.
- **Symptom:** A replica that restarted without a majority could serve erased content for up to another `max_staleness`.
- **Cause:** Only the wall clock measured the age of its stored confirmation.
- **Fix:** The log records the wall clock minus the uptime. If that has fallen, or with `trust_disk_after_reboot`, the confirmation counts as at least 60 s old. Doing so at every start would end reads early in an outage.
- **Test:** `TestReplicaRestartedWithAnEarlierClockServesNoRecordsWithoutAMajority`, which alters the record and not the clock.
- **Cost:** Such a start needs a majority before it serves. A limit that an operator has raised above 60 s can still be extended.
