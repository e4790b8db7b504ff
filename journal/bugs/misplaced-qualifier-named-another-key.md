# Queries and `erase` took a link with a misplaced qualifier for another object

**Found by** an independent model-run test of the consumers' commands, on real processes.

**Symptom.** `get` of `/01/GTIN?21=S1` showed the product's row, without the item's hold. `erase --key` of it erased the product's events, and kept the item's.

**Cause.** Normalization drops such a qualifier. Only writers refused the link.

**Fix.** `epcis.CheckQueryKey` refuses it in `get`, `holdings`, `history`, `erase`, `prove --key` and `audit --key`, and in the functions behind them, also in TypeScript. The message names the key for which stored events under that link count.
`verify` still accepts a file that was proved for it, and the erasure of the product still covers those stored events.

**A later test** found that this left such stored events without a proof by key. `prove --key` and `audit --key` now cover exactly that link, and refuse it only if it has no event.

**Tests.** `TestLinkWithAMisplacedQualifierIsRefusedByQueriesAndErasures`, and "a history of a link with a misplaced qualifier is refused" in TypeScript.

**Cost.** An event that feature level 1 stored under exactly such a link is found by `history` of the product; `get` of the link stays refused, although `holdings` can list it. `PlanErasure` and `Query.ExactSpelling` still take the link itself.
