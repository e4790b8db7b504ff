import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeEntry } from "../src/entry.js";
import { verifyHistory, verifyProof } from "../src/index.js";
import { verifyRegistry } from "../src/trust.js";
import { checkLog, decodeHex, decodeRecord, type LogVector, type Strings } from "./log_vectors.js";

for (const name of ["hold_rule", "read_own", "legal_hold"]) {
  const vectors = JSON.parse(
    readFileSync(new URL(`../../../../testdata/${name}_vectors.json`, import.meta.url), "utf8"),
  ) as {
    logs: [LogVector, ...LogVector[]];
    malformed: Strings<"description" | "entry">[];
    files: { description: string; valid: boolean; file: { format: string } }[];
  };
  const [{ shard_id, records, head }] = vectors.logs;
  const trust = new Map([["nl", decodeHex(shard_id)]]);
  const registry = verifyRegistry(trust, "nl", { records: records.map(decodeRecord), head });

  for (const log of vectors.logs) {
    test(`${log.name} has the expected verdicts and state in the ${name} vectors`, () => {
      checkLog(log, registry);
    });
  }

  test(`the malformed ${name} vectors do not decode`, () => {
    for (const { description, entry } of vectors.malformed) {
      assert.throws(() => decodeEntry(decodeHex(entry)), { code: "malformed_entry" }, description);
    }
  });

  for (const { description, valid, file } of vectors.files) {
    test(`the ${file.format} file of ${description} is ${valid ? "valid" : "refused"}`, () => {
      const verifyFile = () =>
        (file.format === "chainlog-proof" ? verifyProof : verifyHistory)(JSON.stringify(file), trust);
      if (valid) verifyFile();
      else assert.throws(verifyFile, { code: "invalid_proof" });
    });
  }
}
