import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeEntry } from "../src/entry.js";
import { type HistoryOptions, verifyHistory, verifyProof } from "../src/index.js";
import { verifyInheritedHead } from "../src/inheritance.js";
import { createInitialState } from "../src/state.js";
import { verifyRegistry } from "../src/trust.js";
import { Verifier } from "../src/verifier.js";
import { checkLog, decodeHex, decodeRecord, type LogVector, type Strings } from "./log_vectors.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../../../testdata/port_vectors.json", import.meta.url), "utf8"),
) as {
  logs: [LogVector, LogVector, LogVector];
  pruned_creator_logs: [LogVector, LogVector, LogVector];
  refused_imports: (Strings<"description" | "verdict"> & { entries: string[] })[];
  malformed: Strings<"description" | "entry">[];
  proofs: { entry: { authority_records?: unknown[] } }[];
  histories: (Strings<"description" | "coverage"> & { event_shards: string[]; file: unknown })[];
};
const [registryLog, , portLog] = vectors.logs;
const buildTrust = (log: LogVector) => new Map([["nl", decodeHex(log.shard_id)]]);
const buildRegistry = (log: LogVector) =>
  verifyRegistry(buildTrust(log), "nl", { records: log.records.map(decodeRecord), head: log.head });
const trust = buildTrust(registryLog);
const registry = buildRegistry(registryLog);

test("a port opens after its country's shard has pruned the creator's grant", () => {
  for (const log of vectors.pruned_creator_logs) checkLog(log, buildRegistry(vectors.pruned_creator_logs[0]));
});

for (const log of vectors.logs) {
  test(`${log.name} has the expected verdicts and state around a split`, () => {
    checkLog(log, registry);
  });
}

for (const { description, entries, verdict } of vectors.refused_imports) {
  test(`an import is refused: ${description}`, () => {
    const verifier = new Verifier(createInitialState(decodeHex(portLog.shard_id)));
    const records = [portLog.records[0]?.entry ?? "", ...entries].map((entry, index) => ({
      position: BigInt(index + 1),
      timestamp: 0n,
      data: decodeHex(entry),
    }));
    const verdicts = verifier.hashRecords(records).map((record) => verifier.applyRecord(record).verdict);
    assert.deepEqual(verdicts, [...entries.map(() => "accepted"), verdict]);
  });
}

test("malformed splits, inherit entries and predecessors do not decode", () => {
  for (const { description, entry } of vectors.malformed) {
    assert.throws(() => decodeEntry(decodeHex(entry)), { code: "malformed_entry" }, description);
  }
});

test("an inherited head needs a majority of the country's shard", () => {
  const entry = portLog.records
    .map((record) => decodeEntry(decodeHex(record.entry)))
    .find(({ fields }) => fields.kind === "inherit");
  assert.ok(entry?.fields.kind === "inherit" && entry.fields.part === "start");
  verifyInheritedHead(registry, { entry, position: 2n });
  entry.fields.head = Buffer.from(entry.fields.head.toString().replace(/— .*\n/, ""));
  assert.throws(
    () => {
      verifyInheritedHead(registry, { entry, position: 2n });
    },
    { code: "invalid_head" },
  );
});

test("a proof in a port reaches the root keys, and needs each inherited record", () => {
  const subjects = vectors.proofs.map((file) =>
    verifyProof(JSON.stringify(file), trust).authority.map(({ subject }) => subject),
  );
  assert.deepEqual(subjects, [["scanner", "broker", "admin", "root"], ["admin", "root"], []]);
  for (const file of vectors.proofs) {
    const records = file.entry.authority_records ?? [];
    for (const omitted of records) {
      const entry = { ...file.entry, authority_records: records.filter((record) => record !== omitted) };
      assert.throws(() => verifyProof(JSON.stringify({ ...file, entry }), trust), { code: "invalid_proof" });
    }
  }
});

for (const { description, coverage, event_shards, file } of vectors.histories) {
  test(`a port's history with ${description} is ${coverage || "refused"}`, () => {
    const verifyFile = (options: HistoryOptions) => verifyHistory(JSON.stringify(file), trust, options);
    if (coverage === "" || coverage === "port_only") {
      assert.throws(() => verifyFile({ allowPortOnly: coverage === "" }), { code: /^invalid_(proof|head)$/ });
    }
    if (coverage === "") return;
    const allowPortOnly = coverage === "port_only";
    const history = verifyFile({ allowPortOnly });
    assert.deepEqual([history.coverage, history.events.map(({ shard }) => shard)], [coverage, event_shards]);
    assert.equal(
      verifyFile({ allowPortOnly, key: "box" }).coverage,
      coverage === "unlinked_keys" ? "complete" : coverage,
    );
  });
}
