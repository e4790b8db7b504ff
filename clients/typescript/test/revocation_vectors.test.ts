import { readFileSync } from "node:fs";
import { test } from "node:test";
import { verifyRegistry } from "../src/trust.js";
import { checkLog, decodeHex, decodeRecord, type LogVector } from "./log_vectors.js";

const { logs } = JSON.parse(
  readFileSync(new URL("../../../../testdata/revocation_vectors.json", import.meta.url), "utf8"),
) as { logs: [LogVector, ...LogVector[]] };
const [{ shard_id: registryId, records, head }] = logs;
const registry = verifyRegistry(new Map([["nl", decodeHex(registryId)]]), "nl", {
  records: records.map(decodeRecord),
  head,
});

for (const log of logs) {
  test(`${log.name} has the expected verdicts and state with revoked keys`, () => {
    checkLog(log, registry);
  });
}
