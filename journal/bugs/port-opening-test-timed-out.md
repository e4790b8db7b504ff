# The test of a port's opening under load timed out in CI

**Found by** CI, in `TestPortOpensUnderLoadWhileItsLeaderIsKilled`. That run's log was lost, and the cause was not shown at the time.

**Reproduction.** With the race detector, the test and its three nodes were confined to one core. One run each:

| Code | Share of the core | Result |
|---|---|---|
| After 9733fbdfae7e | All | Passed in 204 s, with 191 s of CPU time. |
| After 9733fbdfae7e | Half, beside a busy loop | `shard create` reached its timeout of 2 minutes. The import went on, and the writers were in the port 190 s after the command's start. |
| Before the import had a cache | Half | `revoke` reached its timeout of 2 minutes while it waited for the pending port. |

**Cause.** The import of 20,000 grants, with the test's load, needs about 90 s of CPU time under the race detector, and the commands allow 2 minutes of wall time. So the test needs about three
quarters of a core. The runner then gave it a low priority, a fifth of a share, on a saturated machine. Starved nodes also changed leaders often, but
in the run that was followed to its end the import continued after each change.

**Fix.** None in the product, and none in the test's limits. Since 9733fbdfae7e the runner gives a test with 2 minutes of recorded CPU time the normal priority, and starts fewer jobs under saturation.
The two tests' recorded times are 142 and 132 s; if `-update-costs` ever records less than 120, they lose that priority.
