# A new port refuses appends while its grants are copied

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** With 20,000 grants, a scanner's append was refused with `unknown_grant` during `shard create`. With 5,000 none was. Nothing is lost.
- **Cause:** The registration redirects the writers at once, and each waits for its copy only until its timeout.
- **Fix:** None was attempted. It needs a registry state in which a shard accepts grants but does not yet take its port's events.
- **Test:** `TestNewPortRefusesNoAppendBeforeItsGrantsAreCopied`, expected to fail.
