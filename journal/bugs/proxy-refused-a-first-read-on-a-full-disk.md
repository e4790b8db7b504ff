# On a full disk, the proxy refused its first read of a shard

**Found by** the model that fixed [the proxy's start on a full disk](proxy-could-not-restart-on-a-full-disk.md).

**Symptom.** The read failed with `no space left on device`, while reads of earlier shards worked.

**Cause.** A shard's first cursor needs a block. Delivering without it would let a subscriber continue a lost history.

**Fix.** A start creates 32 small files. If a new cursor finds no space, it is written to one of them, which is then renamed.

**Test.** `TestFirstReadOfAShardIsDeliveredOnAFullDisk`, which also requires that a restarted store knows the cursor.

**Cost.** 32 blocks. A 33rd new shard on a disk that stays full is still refused, as is any if the disk was full at the proxy's first start. Some bound is unavoidable, since each cursor takes space. `TestFirstReadIsDeliveredOnAFullDiskWithoutAReserve` is the expected failure.
