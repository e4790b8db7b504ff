import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Country } from "../src/country.js";
import { encodeBytes, encodeInt64 } from "../src/encoding.js";
import { catchError, ChainlogError } from "../src/errors.js";
import { SigningKey } from "../src/keys.js";
import { checkReplacement, includesHead } from "../src/recovery.js";
import { fileSchema } from "../src/schemas.js";
import { createInitialState, decodeState, encodeState } from "../src/state.js";
import { Endpoint } from "../src/transport.js";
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
  test(`a client with the history ${current} that meets ${other} ends with ${result}`, async (context) => {
    const parseLog = (name: string) => fileSchema.shape.registry.parse(replacements.registries[name]);
    let served = parseLog(current);
    context.mock.method(Endpoint.prototype, "callMethod", (_method: string, request: { fromPosition: bigint }) => {
      const records = served.records
        .slice(Number(request.fromPosition) - 1)
        .flatMap(({ timestamp, data }) => [encodeInt64(timestamp), encodeBytes(data)]);
      return Promise.resolve({ page: { head: served.head, records: Buffer.concat(records) } });
    });
    const trust = new Map([["nl", Buffer.from(replacements.registry_id, "hex")]]);
    const country = new Country("nl", trust, ["mocked.invalid:7400"], SigningKey.generate());
    await country.getRegistry("nl/_registry", context.signal);
    served = parseLog(other);
    // No history has this position, so the call fetches the registry once and fails.
    const code = result === "replaced" ? "not_ready" : result;
    await assert.rejects(country.getRegistry("nl/_registry", context.signal, 100n), { code });
    assert.deepEqual(country.registryLog, parseLog(result === "replaced" ? other : current));
  });
}
