# `shard create` hung without a majority of the registry

**Found by** an independent model-run test of the operator's commands.

**Symptom.** The command printed nothing and was still running after 75 s.

**Cause.** An operation's deadline of 7 days took the place of the timeout of each request.

**Fix.** Every operation keeps that deadline from its requests, so each has `--timeout`.

**Test.** `TestShardCreationFailsWithoutAMajorityOfTheRegistry`.

**Cost.** An operation fails, and must be run again, if one of its requests gets no answer within 10 s.
