# One large row makes `get` and every party's `holdings` fail

**Found by** an independent model-run test of custody answers.

**Symptom.** A container with 297,000 past contents, or a lot that was in 80,000 cases, gave a row of about 18 MB. `get` and `holdings` failed with `unavailable`.

**Cause.** `GetRows` ends a response only between keys, and the client applied the 16 MiB limit of all other messages to it.

**Fix.** The client takes a response of `GetRows` up to the 2 GiB of a protobuf message. The caller needs the whole row at one position, so parts would bound neither side's memory.
Stateless parts would reduce the row again for each, and start over whenever a busy row changed; stored parts would be one more copy to erase. The limit protected nothing here, since a view can already send any number of rows.

**Test.** `TestRowAboveTheLimitOfOtherMessagesIsServed`.

**Cost.** Such a response counts against its caller's budget in the view until it is sent. A program of your own that calls `GetRows` must raise its limit. A row of over 2 GiB, about 20 million packings of one key, still fails;
`TestRowAboveTheLimitOfOneResponseIsServed` shows that with a lower limit, and is expected to fail.
