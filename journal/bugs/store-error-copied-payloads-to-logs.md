# An object store's error copied payloads to logs

**Found by** a run of `TestPromisesHoldWhileTheObjectStoreFails` in CI.

**Symptom.** After `compact`, the directories of both views had the marker of one erased event. The run's files were not kept.
In the next run, the logs of two nodes had the first kilobyte of several objects, with keys and payloads.
Replicas pass that error to readers, and a view logs it when it cannot read a key's history.
Compression breaks up most markers, which is why the search seldom found one.

**Cause.** The test's store answers a read with status 500 and the object as its body. If an error's body is no S3 error document, minio-go makes it the error's message.
A gateway that repeats an upload in its error page would have the same effect.

**Fix.** The bucket's HTTP transport discards such a body, so the error has only the status.

**Tests.** `TestS3ErrorOmitsABodyThatIsNoErrorDocument`, `TestS3ErrorKeepsTheMessageOfAnErrorDocument`.

**Cost.** The text of a gateway's error page no longer reaches the log.
