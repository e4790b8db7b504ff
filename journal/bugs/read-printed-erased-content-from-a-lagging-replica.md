# `read` printed erased content from a lagging replica

**Found by** an independent model-run test of the consumers' commands, on real processes.

**Symptom.** A follower was cut off from its peers. After `erase`, `read --min-position` with the tombstone's position printed the erased payload in 2 to 7 of 10 calls, also through the proxy.

**Cause.** The command had a confirmed head, but took pages from any follower. Only `--node` waited for its replica.

**Fix.** `ConsumerOptions.MinSourcePosition` ends the stream of a source whose first status is below it, and `read` sets it to its head. That replaces the wait for `--node`.
A feed takes the position of that status and its last tombstone in one read, so no cached page is older. The size of a page's head cannot decide, since a current replica also serves cached pages under earlier heads.
`KnownHead` does not imply the option, because a view must be able to read from a relay that trails it.

`audit` and `export` had the same mistake: a replica only had to have the requested range. It must now have reached their head.

**Tests.** `TestReadTakesNoPageFromAReplicaThatLacksATombstone` and `TestAuditTakesNoPageFromAReplicaThatLacksATombstone`.

**Cost.** One more connection if the first follower trails the head. `read --node --to` without `--min-position` still reads a lagging replica.
