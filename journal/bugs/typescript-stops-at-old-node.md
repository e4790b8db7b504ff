# The TypeScript client asked no other replica after `unsupported_version`

- **Found by:** an independent model-run review of 249f6e1, which caused it.
- **Symptom:** With one node of three on 174df3d, every condition on a port was refused.
- **Cause:** `callReplicas` took that code as final, and kept the node as its preferred one.
- **Fix:** It asks each other replica, and reports the code if all of them return it, or at the timeout.
- **Test:** "a condition on a port skips replicas that do not resolve sums" in `port_condition.test.ts`.
