import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { catchError, ChainlogError } from "../src/errors.js";
import { checkReplacement, includesHead } from "../src/recovery.js";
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

function getReplacementResult(id: string, currentLog: unknown, otherLog: unknown): string {
  const loadCopy = (encoded: unknown) => {
    const log = fileSchema.shape.registry.parse(encoded);
    return { registry: verifyRegistry(new Map([["nl", Buffer.from(id, "hex")]]), "nl", log), log };
  };
  const [current, other] = [loadCopy(currentLog), loadCopy(otherLog)];
  assert.equal(includesHead(current.registry, current.log, other.log.head), false);
  const result = catchError(() => {
    checkReplacement(current, other);
    return "replaced";
  });
  return result instanceof ChainlogError ? result.code : result;
}

test("a later epoch replaces an abandoned registry", () => {
  const { registry_id: id, registry, abandoned_registry: abandoned } = vectors;
  assert.equal(getReplacementResult(id, abandoned, registry), "replaced");
  assert.equal(getReplacementResult(id, registry, abandoned), "unavailable");
});

const replacements = await readJson<{
  registry_id: string;
  registries: Record<string, unknown>;
  cases: { current: string; other: string; result: string }[];
}>(fileURLToPath(new URL("../../../../testdata/replacement_vectors.json", import.meta.url)));

for (const { current, other, result } of replacements.cases) {
  test(`the history ${other} is ${result} for a reader of ${current}`, () => {
    const { registry_id: id, registries } = replacements;
    assert.equal(getReplacementResult(id, registries[current], registries[other]), result);
  });
}
