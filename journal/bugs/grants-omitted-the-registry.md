# The review after a stolen operator key missed the registry

- **Found by:** an independent model-run test of the runbooks.
- **Symptom:** The thief had granted itself `configure` in the registry. After `rotate 'nl/*' --grant 1`, `grants 'nl/*'` showed nothing, and the thief later added a CA and a node.
- **Cause:** `grants` left the registry out of a wildcard, and the runbook named no way to see added CAs, witnesses or networks.
- **Fix:** `grants` includes the registry, and the runbook reads its changes. A rotation must keep the grants below it, and only the operator can tell which of them the thief issued. `--min-position` does not apply to that registry; a model-run review showed that it timed out.
- **Test:** `stolen_operator.txtar`.
- **Cost:** `grants 'nl/*'` prints more lines.
