# Assumptions about minio-go, Pebble and the Raft library

A model-run review read the pinned sources of these libraries against our use of them. Each finding has a test.

| Finding | Decision | Test |
|---|---|---|
| minio-go replaces an Amazon host from its own table. An unknown region, or an Amazon `endpoint` without `region`, went to us-east-1. | The store opens only if a presigned URL names the configured host, and the transport refuses any other. An endpoint supplies its region. | `TestOnlyTheConfiguredHostGetsRequests` |
| Its chain of credentials drops errors and continues anonymously. It also read `~/.aws/config`. | Our own provider fails, at the start and for each request. | `TestNoRequestIsAnonymous` |
| The credentials file is parsed for each request. | Kept: that is how a rotated key takes effect without a restart. | The same |
| Soft delete passed `CheckDeletion`. | The S3 API cannot show it. Google's host, and a server without the versioning call, need `deletion=permanent`. A second client for Google's own API was the alternative; it would cover one vendor and need other credentials. | `TestServerThatMayKeepDeletedObjectsNeedsAStatement` |
| The version `null` was dropped, so a deletion could only hide an object. | It is passed on. | `TestDeletionNamesTheNullVersion` |
| The upload's timeout watched its source and not the connection, so a part needed 280 kB/s. | It watches both. | `TestUploadTimesOutOnlyWithoutProgress` |
| Pebble continues after our `Fatalf` returns. | No harm found: every later call fails, and a restart has each synced posting. A failed write or sync [no longer reaches Pebble](../bugs/index-open-panicked.md). | `TestFatalErrorOfTheManifestGivesNoIncompleteAnswer` |
| We decode Raft's heartbeat context and fill three unused fields. | True of the pinned version, and now checked at each upgrade. | `TestRaftLibraryLeavesAnnotatedFieldsUnusedAndCountsReads` |
