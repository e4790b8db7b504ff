# Commands mishandled failing and damaged files

**Found by.** An independent model-run test of the commands.

**Symptom.** With standard output closed or full, `append` stopped partway and named no line. A truncated outbox panicked. Configuration, trust, key
and manifest files of any size were read.

**Cause.** `append` reported results only on standard output, bbolt panics on a truncated file, and the reads had no limit.

**Fix.** `append` names its last saved line on standard error. A damaged outbox gives `corrupt_data`. `fileutil.ReadFile` takes a limit.

**Test.** `test/commands.TestAppendNamesItsLastLineWhenStandardOutputFails`, `client.TestTruncatedOrOverwrittenOutboxIsWholeOrGivesAnError`,
`test/commands.TestOversizedFilesAreRefused`.

**Cost.** None recorded.
