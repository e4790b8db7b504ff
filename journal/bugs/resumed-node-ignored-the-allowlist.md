# A resumed node served new records under its former allowlist

**Symptom.** A node is paused, the others are restored from a backup with `--lost-node`, and the allowlist narrows. For 0.1 to 0.4 s after it
resumes, that node serves a new record to an address that only its abandoned registry allows. An independent model-run test showed this on busy cores:
5 of 12 runs on 8709d7a4 at feature level 4, and 6 of 12 after the [migration of level 1](../decisions/migration-of-level-1.md).

**Cause.** A replica can follow its shard's new epoch before the node's copy of the registry has met the new history. Only at level 1 did a node
refuse reads between a pause and its next poll of the registry. The assumption was that an epoch makes that unnecessary.

**Fix.** That refusal applies at every level, and while the copy is superseded. It counts pauses, since a returning peer also begins a refresh of the
revocations. The same test then passed 24 of 24 runs. `TestAllowlistIsUnknownAfterAPause` covers the rule.

A node that was cut off, and not paused, has only the bound of `max_staleness`.
