# A paused node exhausted its peers' descriptors

**Found by** an independent model-run test of exhausted resources, on real processes.

**Symptom.** With one node paused and 750 conditional appends a second, the healthy nodes reached their 4,096 descriptors in 12 to 17 s, and one exited.

**Cause.** Each request without a connection started a dial, and `net/http` continues a dial after its request has ended, here for 20 s.

**Fix.** Each HTTP client dials once at a time. Under the same load, the nodes now peak at 174 descriptors.

**Tests.** `TestRequestsToASilentServerShareOneDial` counted 100 dials before. `TestRequestsBeyondTheStreamsOfAConnectionOpenAnother` shows that the limit does not bound the requests.

**Cost.** After a partition, requests wait for the pending dial's next retransmission, or for its timeout of 20 s. Append streams and peer connections dial separately.
A node whose descriptors are used up for another reason still exits when its write-ahead log needs one.
