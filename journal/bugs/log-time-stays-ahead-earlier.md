# The log's time stays ahead after the clocks are corrected

Found by an independent model-run test of operations, with a patched clock. After all clocks had been 60 days ahead, a grant for 30 days was refused.

- **Cause.** A verifier rejects a timestamp below the highest so far, and judges expiry by each entry's timestamp.
- **Fix.** None; the bug is open, and format version 1 allows no fix. Every later entry has a timestamp of at least T, the log's time, so a grant that expires before T authorizes none, whatever the nodes admit. Adding the lead to its expiry would keep it live for 60 days longer than its issuer asked. Nodes cannot prevent the step either, because a majority whose clocks are ahead at a restart sees the same as after a long outage. A new format could let the time go back after a checkpoint, which prunes the expired grants. Every released consumer and auditor would reject the entries after it, and the views' expiry assumes an increasing time, so that was not attempted.
- **Test.** `TestGrantMayExpireBeforeALogTimeThatIsAhead` is the expected failure.
- **Cost.** None.
