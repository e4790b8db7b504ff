# `erase --key` without `read` exited with 0 and left content

- **Found by:** an independent model-run review of the index of unlisted spellings.
- **Symptom:** An event under another host's Digital Link stayed readable.
- **Cause:** The command ignored `permission_denied` from the search for such events, and with it any later shard's failed search.
- **Fix:** It erases the listed spellings and then fails, as after any other failed search.
- **Test:** `erase_targets.txtar`.
- **Cost:** A key needs `read` to get exit code 0 for a GS1 identifier.
