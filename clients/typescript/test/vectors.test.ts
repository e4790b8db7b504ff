import assert from "node:assert/strict";
import { createPrivateKey } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeEntry } from "../src/entry.js";
import { catchError, ChainlogError } from "../src/errors.js";
import {
  checkCosignatures,
  getCosignatureTime,
  parseHead,
  parseWitnessKey,
  verifyHead,
  verifyKeptHead,
} from "../src/head.js";
import { SigningKey, verifyForkEvidence, verifyProof } from "../src/index.js";
import { verifyConsistency, verifyInclusion } from "../src/merkle.js";
import { computeCommitment, computeDigest, computeKeyHash, signEvents } from "../src/record.js";
import { Replay } from "../src/replay.js";
import { isValidKey, verifySignature } from "../src/signature.js";
import { createInitialState } from "../src/state.js";
import { verifyRegistry } from "../src/trust.js";
import {
  checkLog,
  checkRecord,
  decodeHex,
  decodeRecord,
  type LogVector,
  type Numbers,
  type RecordVector,
  type Strings,
} from "./log_vectors.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../testdata/vectors.json", import.meta.url), "utf8")) as {
  signatures: (Strings<"description" | "public_key" | "message" | "signature"> &
    Record<"valid" | "key_valid", boolean>)[];
  signing: Strings<
    "seed" | "shard_id" | "type" | "salt" | "key" | "payload" | "key_hash" | "commitment" | "digest" | "entry"
  > &
    Numbers<"grant" | "stream" | "sequence" | "session"> & { continues: boolean };
  logs: [LogVector, LogVector];
  malformed: Strings<"description" | "entry">[];
  heads: (Strings<"description" | "head"> & { valid: boolean })[];
  cosignature: Strings<"witness_key" | "head"> & { time: number };
  inclusion_proofs: (Numbers<"position" | "size"> & { path: string[] })[];
  consistency_proofs: (Numbers<"old_size" | "new_size"> & { path: string[] })[];
  proofs: { entry: { record: { position: number } } }[];
  fork: Strings<"first_head">;
};

const [registryLog, shardLog] = vectors.logs;
const trust = new Map([["nl", decodeHex(registryLog.shard_id)]]);
const registry = verifyRegistry(trust, "nl", {
  records: registryLog.records.map(decodeRecord),
  head: registryLog.head,
});
const getRecord = (position: number) => shardLog.records[position - 1] ?? assert.fail(`no position ${position}`);
const getTree = (size: number) => ({ size: BigInt(size), root: decodeHex(getRecord(size).root) });

test("the tests cover every member of the vectors", () => {
  const members =
    "version signatures signing logs malformed heads cosignature inclusion_proofs consistency_proofs proofs fork";
  assert.deepEqual(Object.keys(vectors), members.split(" "));
});

test("signatures and keys are judged under ZIP-215", () => {
  for (const { description, public_key, message, signature, valid, key_valid } of vectors.signatures) {
    assert.equal(verifySignature(decodeHex(public_key), decodeHex(message), decodeHex(signature)), valid, description);
    assert.equal(isValidKey(decodeHex(public_key)), key_valid, description);
  }
});

test("signing reproduces every hash and the entry", () => {
  const { signing } = vectors;
  const pkcs8 = decodeHex(`302e020100300506032b657004220420${signing.seed}`);
  const key = new SigningKey(createPrivateKey({ key: pkcs8, format: "der", type: "pkcs8" }));
  const shardId = decodeHex(signing.shard_id);
  const header = { ...signing, grant: BigInt(signing.grant), sequence: BigInt(signing.sequence) };
  const event = {
    type: signing.type,
    salt: decodeHex(signing.salt),
    key: decodeHex(signing.key),
    payload: decodeHex(signing.payload),
  };
  const entry = signEvents(key, shardId, header, [event]);
  assert.equal(entry.toString("hex"), signing.entry);
  assert.equal(computeKeyHash(shardId, event.key).toString("hex"), signing.key_hash);
  assert.equal(computeCommitment(event).toString("hex"), signing.commitment);
  assert.equal(computeDigest(shardId, decodeEntry(entry)).toString("hex"), signing.digest);
});

for (const log of vectors.logs) {
  test(`${log.name} has the expected hashes, verdicts and state, from any decoded state`, () => {
    checkLog(log, registry);
  });
}

test("malformed entries do not decode", () => {
  for (const { description, entry } of vectors.malformed) {
    assert.throws(() => decodeEntry(decodeHex(entry)), { code: "malformed_entry" }, description);
  }
});

test("a head needs a majority of a covering replica set", () => {
  for (const { description, head, valid } of vectors.heads) {
    const result = catchError(() => verifyHead(head, registry.getShard(shardLog.name)));
    assert.equal(
      result instanceof ChainlogError ? result.code : "valid",
      valid ? "valid" : "invalid_head",
      description,
    );
  }
});

test("a cosignature verifies, counts once and is required on request", () => {
  const { witness_key, head, time } = vectors.cosignature;
  assert.equal(getCosignatureTime(parseHead(head), parseWitnessKey(witness_key)), BigInt(time));
  checkCosignatures(parseHead(head), registry, { witnessKeys: [witness_key] });
  const expected = { code: "missing_cosignatures" };
  assert.throws(() => {
    checkCosignatures(parseHead(head), registry, { witnessKeys: [witness_key, witness_key], minWitnessCount: 2 });
  }, expected);
  assert.throws(() => {
    checkCosignatures(parseHead(shardLog.head), registry, { witnessKeys: [witness_key] });
  }, expected);
});

test("Merkle proofs verify, and fail with an extra hash", () => {
  const extraHash = Buffer.alloc(32);
  for (const { position, size, path } of vectors.inclusion_proofs) {
    const [leaf, index] = [decodeHex(getRecord(position).chain_hash), BigInt(position - 1)];
    assert.ok(verifyInclusion(leaf, index, getTree(size), path.map(decodeHex)));
    assert.ok(!verifyInclusion(leaf, index, getTree(size), [...path.map(decodeHex), extraHash]));
  }
  for (const { old_size, new_size, path } of vectors.consistency_proofs) {
    assert.ok(verifyConsistency(getTree(old_size), getTree(new_size), path.map(decodeHex)));
    assert.ok(!verifyConsistency(getTree(old_size), getTree(new_size), [...path.map(decodeHex), extraHash]));
  }
});

test("proof files prove the log's records", () => {
  for (const proof of vectors.proofs) {
    const { record } = verifyProof(JSON.stringify(proof), trust);
    const expected = getRecord(proof.entry.record.position);
    assert.deepEqual([record.chainHash.toString("hex"), record.subject], [expected.chain_hash, expected.subject]);
  }
});

test("fork evidence holds only for conflicting heads", () => {
  const [first] = verifyForkEvidence(JSON.stringify(vectors.fork), trust);
  const identical = { second_head: first.note, prefix_root: first.root.toString("hex"), consistency_path: [] };
  assert.throws(() => verifyForkEvidence(JSON.stringify({ ...vectors.fork, ...identical }), trust), {
    code: "invalid_proof",
  });
});

test("a kept head stays valid after its replica set has ended below it", () => {
  const shard = registry.getShard(shardLog.name);
  const ended = { ...shard, replicaSets: shard.replicaSets.map((set) => ({ ...set, end: 1n })) };
  assert.throws(() => verifyHead(shardLog.head, ended), { code: "invalid_head" });
  assert.equal(verifyKeptHead(shardLog.head, ended).size, parseHead(shardLog.head).size);
  assert.throws(() => verifyKeptHead(shardLog.head, { ...shard, replicaSets: [] }), { code: "invalid_head" });
});

test("a log that is shorter than a known head, or differs from one, fails", () => {
  const replayLog = (note: string, records: RecordVector[]) => {
    const replay = new Replay(createInitialState(decodeHex(shardLog.shard_id)));
    replay.expectHead(parseHead(note));
    for (const record of records) checkRecord(replay, record);
    replay.checkComplete();
  };
  assert.throws(
    () => {
      replayLog(shardLog.head, shardLog.records.slice(0, 20));
    },
    { code: "truncated", position: 21n },
  );
  const forkedHead = verifyForkEvidence(JSON.stringify(vectors.fork), trust).find(
    ({ size, root }) => shardLog.records[Number(size) - 1]?.root !== root.toString("hex"),
  );
  assert.ok(forkedHead);
  assert.throws(
    () => {
      replayLog(forkedHead.note, shardLog.records);
    },
    { code: "fork_detected" },
  );
});

test("a proof with a duplicate member is refused", () => {
  for (const name of ["data", "d\\u0061ta"]) {
    const forged = JSON.stringify(vectors.proofs[0]).replace('"data":', `"${name}":"Zm9yZ2Vk","data":`);
    assert.throws(() => verifyProof(forged, trust), { code: "invalid_proof", message: /duplicate/ });
  }
});
