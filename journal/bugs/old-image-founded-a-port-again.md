# One old disk image founded a port again

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One replica rebooted from an image that preceded its port, and the other two lost their data. Without any command, the port restarted empty, and issued receipts for used positions.
Beside a salvaged store, that happened during `recover`, and lost the records that its plan kept.

**Cause.** A replica may found a shard if its node [cannot have lost it](shard-founded-again.md). That claim survived a reboot, after which the disk may be an old image. The founder also took a salvaged store for an empty one.

**Fix.** After a reboot, a node founds no shard that exists before a majority of the registry has confirmed its size. A replica's stored claim ends with the reboot too. No shard is founded beside salvaged records.
The shards of the registry's genesis are exempt, since they must be founded before any confirmation. So a copy of the directory that `init` wrote still founds them beside empty disks, as it must at the first start.

**Tests.** `TestImageThatPrecedesAShardDoesNotFoundItAgain`, `TestImageOfAReplicaThatAwaitsItsPeersDoesNotFoundTheShardAgain` and `TestShardIsNotFoundedBesideSalvagedRecords`.

**Cost.** One optional field in the log's identity. A new shard whose nodes all reboot before they have met needs `recover --accept-loss-after SHARD=0`.
