# A rerun of export passed with a missing page

**Found by** an independent model-run test of authority, erasure and audit.

**Symptom.** After a page was deleted, `export` exited with 0 and `audit --export` failed. An export that failed as truncated also
replaced a valid manifest.

**Cause.** A rerun trusted its progress file, and the manifest was written whenever all positions had been read.

**Fix.** A rerun audits the directory before it writes the manifest, and fails with the remedy. A conflict with an earlier head writes
no manifest.

**Test.** `TestResumedExportFailsIfAnEarlierFileIsMissingOrDamaged` and `TestFailedExportKeepsTheEarlierOneValid`.

**Cost.** Each rerun takes one offline audit of the whole export longer.

## A missing checkpoint state

**Found by** a model that read the code. The test reproduced it.

**Symptom.** After a state file was deleted, a rerun passed, and the export could no longer be audited from that checkpoint.

**Cause.** The rerun's audit needs no state after its first position.

**Fix.** A rerun first copies each missing state, and its audit then verifies them.

**Test.** `TestResumedExportCopiesMissingCheckpointStatesAgain`.

**Cost.** One search for checkpoints in each rerun.
