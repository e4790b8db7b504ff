# A node with no free byte keeps a replica that has moved away (open)

**Found by** a model's rerun of earlier cases, on real processes. 6ee425e9 has it too; 9733fbdfae7e was not run.

**Symptom.** One node of three had a disk of 256 MB, and appends of 10 KB filled it. `shard move` exited with 0, but the node kept the replica, and 0 bytes stayed free for the 25 or 60 s that each run waited.
All 5 runs that reached 0 bytes failed, one of them on 6ee425e9. The 21 that kept at least 3 MB free passed.

**Cause, in part.** Just after `disk_full` had cleared, the replica's records used up the reserve and a ballast. The write-ahead log then waited for space. By its goroutines, the node had not seen
the registry's entries of the move, so it never began the deletion that frees the space.

**Direction of a fix.** Keep a lagging replica's records out of the reserve, or let the copy of the registry advance in memory while the disk is full. Neither was tried.

**Test.** None yet.
