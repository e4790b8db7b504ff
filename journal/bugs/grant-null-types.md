# `"types": null` granted every type

Found by independent model-run tests of audits. In `grant --from-file`, that member overrode `--types`.

- **Cause.** The list's decoder cleared the flag's value before it looked at the input.
- **Fix.** Null keeps the flag's value, and an empty list against `--types` is refused.
- **Test.** `TestLineOfAGrantFileCannotClearTheTypesFlag`.
- **Cost.** None.
