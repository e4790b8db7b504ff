import { readFileSync } from "node:fs";
import { test } from "node:test";
import { verifyRegistry } from "../src/trust.js";
import { checkLog, decodeHex, decodeRecord, type LogVector } from "./log_vectors.js";

for (const topic of ["party", "revocation", "backfill", "former_key", "legal_hold", "retention"]) {
  const { logs } = JSON.parse(
    readFileSync(new URL(`../../../../testdata/${topic}_vectors.json`, import.meta.url), "utf8"),
  ) as { logs: [LogVector, ...LogVector[]] };
  const [{ shard_id: registryId, records, head }] = logs;
  const registry = verifyRegistry(new Map([["nl", decodeHex(registryId)]]), "nl", {
    records: records.map(decodeRecord),
    head,
  });

  for (const log of logs) {
    test(`${log.name} has the expected verdicts and state in the ${topic} vectors`, () => {
      checkLog(log, registry);
    });
  }
}
