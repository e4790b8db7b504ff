# An outbox refused a port without a shard

**Found by** an independent model-run comparison of the documents.

**Symptom.** `append NLAMS` wrote to `nl`, but failed with `unknown_shard` if given an outbox. Events queued offline stayed queued.

**Cause.** An outbox uploaded only to the shard that names its file. Choosing the file by the present route would have appended a repeated input again after the port's opening.

**Fix.** The port's file records for each entry whether it was signed for the country's shard. Signed entries are settled there, and the others follow the present route. Each shard's receipts are checked against its own chain.

**Tests.** `test/commands/port_outbox_test.go`.

**Cost.** One byte in each such record, which e21c547 reports as damaged. A mistyped port now writes to its country's shard, as it does without an outbox.
