import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { fileSchema } from "../src/schemas.js";
import { createInitialState } from "../src/state.js";
import { verifyRegistry } from "../src/trust.js";
import { Verifier } from "../src/verifier.js";
import { readJson } from "./cluster.js";

const vectors = await readJson<{
  registry_id: string;
  registries: {
    description: string;
    valid: boolean;
    trusted_replica_sets: string[];
    rejected_positions: number[];
    registry: unknown;
  }[];
}>(fileURLToPath(new URL("../../../../testdata/registry_vectors.json", import.meta.url)));

const decodeHex = (text: string) => Buffer.from(text, "hex");
const registryId = decodeHex(vectors.registry_id);

for (const vector of vectors.registries) {
  test(`a registry with ${vector.description} ${vector.valid ? "verifies" : "fails"}`, () => {
    const log = fileSchema.shape.registry.parse(vector.registry);
    const trust = Object.assign(new Map([["nl", registryId]]), {
      replicaSets: vector.trusted_replica_sets.map(decodeHex),
    });
    if (vector.valid) assert.equal(verifyRegistry(trust, "nl", log).name, "nl/_registry");
    else assert.throws(() => verifyRegistry(trust, "nl", log), { code: "invalid_head", message: /endorsed/ });
    const verifier = new Verifier(createInitialState(registryId));
    const rejected = verifier
      .hashRecords(log.records)
      .filter((record) => verifier.applyRecord(record).verdict !== "accepted");
    assert.deepEqual(
      rejected.map(({ position }) => Number(position)),
      vector.rejected_positions,
    );
  });
}
