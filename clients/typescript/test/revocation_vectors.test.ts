import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { verifyProof } from "../src/index.js";
import { verifyRegistry } from "../src/trust.js";
import { checkLog, decodeHex, decodeRecord, type LogVector } from "./log_vectors.js";

for (const topic of ["revocation", "backfill", "former_key"]) {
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

const proofVectors = JSON.parse(
  readFileSync(new URL("../../../../testdata/revocation_proof_vectors.json", import.meta.url), "utf8"),
) as {
  description: string;
  registry_id: string;
  subjects: string[] | null;
  needs_unproved_signer?: boolean;
  file: unknown;
}[];

for (const { description, registry_id: registryId, subjects, needs_unproved_signer, file } of proofVectors) {
  test(`the proof of a revocation by ${description} is ${subjects ? "valid" : "refused"}`, () => {
    const trust = new Map([["nl", decodeHex(registryId)]]);
    for (const allowUnprovedSigner of [false, true]) {
      const listSubjects = () =>
        verifyProof(JSON.stringify(file), trust, { allowUnprovedSigner }).authority.map(({ subject }) => subject);
      if (subjects && (allowUnprovedSigner || !needs_unproved_signer)) assert.deepEqual(listSubjects(), subjects);
      else assert.throws(listSubjects, { code: "invalid_proof" });
    }
  });
}
