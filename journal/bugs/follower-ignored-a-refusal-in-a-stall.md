# A follower ignored a refusal during a stall, and then missed its commits

**Found by** a model, in a trace of [an overloaded narrow link](narrow-link-delays-receipts.md), on real processes.

**Symptom.** A follower kept 173 bundles pending, whose writers got no receipt, until the link was no longer late. It then answered all as unknown.

**Cause.** It had forgotten its leader for a stall of the link, and took refusals only from the leader that it knew. It searches the log only for its oldest pending bundle, which never came. Over a late link it waits up to a minute for that.

**Fix.** It takes a refusal from the node to which it sent that term's bundles.

**Test.** `TestRefusalCountsWhileAFollowerHasForgottenItsLeader`.

**Cost.** None.
