# A paused node exhausted its peers' descriptors

**Found by** an independent model-run test of exhausted resources, on real processes.

**Symptom.** With one node paused and 750 conditional appends a second, the healthy nodes reached their 4,096 descriptors in 12 to 17 s, and one exited.

**Cause.** Each request without a connection started a dial, and `net/http` continues a dial after its request has ended, here for 20 s.

**Fix.** Each HTTP client dials once at a time. Under the same load, the nodes now peak at 174 descriptors.

**Tests.** `TestRequestsToASilentServerShareOneDial` counted 100 dials before. `TestRequestsBeyondTheStreamsOfAConnectionOpenAnother` shows that the limit does not bound the requests.

**Cost.** After a partition, requests wait for the pending dial's next retransmission, or for its timeout of 20 s. Append streams and peer connections dial separately.

**The exit itself** had a second cause: the write-ahead log, the segments and the index took a failed `open` for a failed write, which is fatal. All three now wait for a descriptor, through one function,
and the node reports a stalled disk meanwhile. `TestLackOfDescriptorsOnlyDelaysWrites` was the expected failure. `TestNodeWithoutAFreeDescriptorResumesOnceItHasOne` lowers a real node's limit to 0, and failed before.
