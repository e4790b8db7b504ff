# Revocation missed a grant that a thief had rotated

Found by independent model-run tests of authority and audits. The holder of a stolen key rotated its grant to another key. `revoke --public-key` then printed `unchanged` and exited with 0.

- **Cause.** The command looked only at each grant's present key, and took an empty plan for success. `rotate` did the same.
- **Fix.** Nodes list the live grants that a key once held, from the grant and rotation records. After acting, `revoke` and `rotate` resolve the shards again, ask a majority of each, and fail with `unsafe_change` and the grants' positions. They do not end such a grant themselves: after a routine rotation that would irrevocably end the successor's whole tree.
- **Test.** `TestRevokeAndRotateNameAGrantThatWasRotatedAway`.
- **Cost.** One more majority query for each shard. A majority must be able to read the records of rotated grants.
