# A leader without inodes kept leading

**Found by** an independent model-run test of replication.

**Symptom.** The leader's file system had free bytes but no inode. No receipt was issued for 50 s, although both followers were healthy.

**Cause.** The node judged a full disk only by its free bytes.

**Fix.** Any write of storage that finds no space makes the node report `disk_full` and give up its leaderships.

**Test.** `TestLeaderWithoutInodesHandsOver`.

**Cost.** None.
