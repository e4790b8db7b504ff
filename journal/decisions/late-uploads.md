# An erasure aborts the uploads that lack its tombstone

**Problem.** A store can execute a request after its sender has timed out or died. A segment below 32 MiB was one `PutObject`,
which nothing can abort, so it could put erased content back after `compact` had succeeded.

| Option | Result |
|---|---|
| The periodic listing alone | The content stays for up to a quarter of the erasure deadline. |
| `If-Match` on a placeholder | Not built. Readers would have to tell placeholders from damaged objects, and a directory has no such condition. |
| Every upload can be aborted, and exists before its catch-up | Chosen. Directories and large objects already had the abort. |

## Argument

1. `Bucket.Put` asks for the content only after the store has the upload: a `.partial` file, or a multipart upload and its marker.
2. The uploader catches up after that. So an upload that lacks a tombstone existed before the tombstone was committed.
3. `compact` lists the uploads and then the objects. That upload is in one of the two listings, which makes its segment pending.
4. `settleSegment` aborts the segment's uploads, and then lists it again. Any second object leaves it pending.

A replica aborts only after a majority has confirmed an object that has all its compacted tombstones applied, so replicas cannot starve each other.
`ErrUploadAborted` is no failure of a step. Markers have no content, and remain single requests.

The store must order an abort and a completion. In 61 such races on SeaweedFS, 16 uploads were aborted, and the other 45 were in the next listing.
No other server was tried. A part in transit during the abort joins no object, and only the server can discard it.
`restore` has no majority to catch up with, and an earlier release sends single requests. The periodic listing still replaces their objects.

## Cost

A small segment takes six S3 requests in place of one, and two catch-ups: the first keeps a replica without a majority from creating uploads.
Each settled segment takes one more listing. On an overloaded machine, 4 MiB to SeaweedFS on loopback took 171 and 109 ms in place of 127 and 105 (means of 20).

## Changed tests

- `TestFinishedErasureIsNotUndoneByALateUpload` copied old objects into the bucket, which no fence can prevent. It now completes the uploads that a step abandoned.
  `TestErasedContentIsHiddenDuringAnOutageAndAfterALateUpload` still copies them. Each test in `late_upload_test.go` failed with its part of the fence removed.
- Both test buckets model unfinished uploads. The simulation checks each against the tombstones that were committed at its creation.
- In the fault campaign, a segment's `put` is the request that completes its upload. The listing of objects omits the markers of uploads.
- The tests of hosts, keys and paged listings use `PutMarker`. The server of `TestUploadTimesOutOnlyWithoutProgress` answers multipart requests.
