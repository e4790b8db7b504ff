# An object store's malformed response copied payloads to logs

**Found by** a model that read Go's HTTP client after [a similar bug](store-error-copied-payloads-to-logs.md), and then reproduced with a test server.

**Symptom.** If a store's response had broken framing, bytes of its body appeared in the error of a read, or in a line on standard error.

**Cause.** `net/http` quotes a malformed status line, header or trailer in its error. It also logs the bytes that follow a response's stated end, through package `log`.

**Fix.** The bucket's transport truncates an error before its first quotation mark, unless it is about a certificate. The command removes the bytes from that log line.

**Tests.** `TestS3ErrorOmitsTheBytesOfAMalformedResponse` and `TestLogOmitsTheBytesAfterAResponse`, which also fails if a Go release rewords the line.

**Cost.** Such an error no longer shows what the store sent.

**Remainder.** An independent model-run test of that fix answered a listing with status 200 and an object's bytes, and `compact` printed the word after an `&`: `encoding/xml` quotes entity and element names.
The transport now passes the body of a successful request with a query on only if it is well-formed XML, and `CheckDeletion` omits the name of an unexpected root element (`TestS3ErrorOmitsAnObjectThatReplacesADocument`).
Each page of a listing is buffered and parsed twice. A well-formed document with S3's element names is still taken for the store's own, so an error can quote one of its values.
