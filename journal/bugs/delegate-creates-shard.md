# A delegated operator escaped its issuer in a new shard

Found by independent model-run tests of audits and the operator's tools. A delegate's `shard create` copied no grant and exited with 0, and its issuer could not revoke it there. `rotate 'nl/*' --grant 1` then replaced the wrong key.

- **Cause.** A genesis makes its creator a child of the root keys, whatever its place in the registry.
- **Fix.** Nodes admit a shard's creation only under a grant from the root keys; verdicts are unchanged. `shard create` refuses beforehand if it cannot copy the source's grants. `--grant 1` is refused for a wildcard whose shards have different creators. `revoke` names existing shards that the key's delegates or successors created.
- **Test.** `TestDelegatedOperatorCreatesNoShard` and `TestShardOfASecondOperatorIsCoveredOrNamed`.
- **Cost.** An operator who opens ports needs a grant from the root keys.
