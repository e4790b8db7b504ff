# A port refuses conditional appends while its country's shard has no majority

**Found by** an independent model-run review of the custody view.

**Symptom.** With two of three replicas of `nl` killed, a true condition on a key with events only in the port was refused with `no_quorum`.

**Cause.** The country's shard is searched for each condition.

**Fix.** None: this is the cost of a correct condition. The country's shard still takes events of any key, and only its majority can confirm that it has no later one. Without the search, a release could lift an unseen hold.

**Tests.** `TestConditionsCoverWriterThatStartedBeforePortOpened` has such a later event of a key that is in the port. No test covers the refusal during the outage.

**Cost.** Conditions of a port that opened after its country's shard need a majority of both. Other appends do not.
