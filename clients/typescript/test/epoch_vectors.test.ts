import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { checkReplacement, includesHead } from "../src/recovery.js";
import { Registry } from "../src/registry.js";
import { fileSchema } from "../src/schemas.js";
import { createInitialState, decodeState, encodeState } from "../src/state.js";
import { verifyRegistry } from "../src/trust.js";
import { Verifier } from "../src/verifier.js";
import { readJson } from "./cluster.js";

const vectors = await readJson<{
  registry_id: string;
  registry: unknown;
  abandoned_registry: unknown;
  verdicts: string[];
  state: string;
}>(fileURLToPath(new URL("../../../../testdata/epoch_vectors.json", import.meta.url)));

const registryId = Buffer.from(vectors.registry_id, "hex");
const log = fileSchema.shape.registry.parse(vectors.registry);

test("epochs get the verdicts and the state of the vectors", () => {
  const verifier = new Verifier(createInitialState(registryId));
  const verdicts = verifier.hashRecords(log.records).map((record) => verifier.applyRecord(record).verdict);
  assert.deepEqual(verdicts, vectors.verdicts);
  assert.equal(encodeState(decodeState(encodeState(verifier.state))).toString("base64"), vectors.state);
});

test("only a later epoch that listed nodes signed replaces a registry", () => {
  const trust = new Map([["nl", registryId]]);
  const abandonedLog = fileSchema.shape.registry.parse(vectors.abandoned_registry);
  const recovered = verifyRegistry(trust, "nl", log);
  const abandoned = verifyRegistry(trust, "nl", abandonedLog);
  assert.equal(includesHead(recovered, log, abandonedLog.head), false);
  checkReplacement(abandoned, recovered, log.head);
  for (const [current, other, head, code] of [
    [recovered, abandoned, abandonedLog.head, "unavailable"],
    [abandoned, abandoned, abandonedLog.head, "fork_detected"],
    [new Registry(recovered.name, registryId), recovered, log.head, "fork_detected"],
  ] as const) {
    assert.throws(
      () => {
        checkReplacement(current, other, head);
      },
      { code },
    );
  }
});
