# An empty `expires` overrode `--expires`

Found by an independent model-run review of the earlier fixes. `"expires": ""` in a line of `grant --from-file` gave a grant without the flag's expiry, and `"depth": -1` turned `--depth 0` into 1.

- **Cause.** Both values are the internal marks of an absent flag, and [the earlier check](grant-null-types.md) covered only `types`.
- **Fix.** The line is refused if the flag was given.
- **Test.** `TestLineOfAGrantFileCannotClearTheExpiresOrDepthFlag`.
- **Cost.** None.
