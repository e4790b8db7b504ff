# An outbox dropped the signature of an unanswered entry

**Found by** an independent model-run test of outboxes.

**Symptom.** Lines of a killed upload were doubled after a restore that lost their port and one that brought it back. So were lines that had got a former receipt between two restores.

**Cause.** Both paths replaced a signed record without keeping [its signature](outbox-doubled-unanswered-lines.md).

**Fix.** `keepStoredSignature` precedes each replacement that is not based on the shard's answer.

**Tests.** `TestOutboxKeepsAnUnansweredSignatureWhileItsPortIsLost`, `TestReinstatedReceiptKeepsAnUnansweredSignature`.

**Cost.** About 200 bytes for each such entry.
