# A lost history's unfinished upload escaped erasure

**Found by** an independent model-run test of the operator's tools.

**Symptom.** All nodes were lost during an upload, and restored from a backup that ended inside that segment. After an erasure, `compact` exited with 0, and a `.partial` file held the payload.

**Cause.** A replica aborted uploads only when it settled a sealed segment of its own history. The listing of the whole shard omitted them.

**Fix.** That listing includes uploads. Once a majority has confirmed its position, a replica aborts those of unsealed segments and of a lost shard with its name.
An upload makes a sealed segment pending. The registry's nodes report the uploads of a shard that the registry lacks as `object_unknown`.

**Test.** `TestCompactAbortsTheUploadsOfALostHistory`, `TestStatusNamesTheUploadOfAShardThatTheRegistryLacks`.

**Cost.** Each listing takes two more requests to S3, or a second walk of the directory. A replica that has not yet compacted a tombstone may abort a peer's upload, which is retried.
