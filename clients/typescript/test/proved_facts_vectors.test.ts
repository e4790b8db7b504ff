import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeEntry } from "../src/entry.js";
import { verifyRegistry } from "../src/trust.js";
import { checkLog, decodeHex, decodeRecord, type LogVector, type Strings } from "./log_vectors.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../../../testdata/proved_facts_vectors.json", import.meta.url), "utf8"),
) as { logs: [LogVector, LogVector, LogVector]; malformed: Strings<"description" | "entry">[] };
const [{ shard_id, records, head }] = vectors.logs;
const registry = verifyRegistry(new Map([["nl", decodeHex(shard_id)]]), "nl", {
  records: records.map(decodeRecord),
  head,
});

for (const log of vectors.logs) {
  test(`${log.name} has the expected verdicts and state with proved facts`, () => {
    checkLog(log, registry);
  });
}

test("a misplaced change of type 17 and an empty part of a state do not decode", () => {
  for (const { description, entry } of vectors.malformed) {
    assert.throws(() => decodeEntry(decodeHex(entry)), { code: "malformed_entry" }, description);
  }
});
