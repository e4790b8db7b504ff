import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { isStub, verifyHistory } from "../src/index.js";
import { computeListDigest, KIND_NUMBERS } from "../src/positions.js";
import { verifySignature } from "../src/signature.js";
import { readJson } from "./cluster.js";

type ListVector = Record<"shard_id" | "root" | "key_hash" | "digest" | "public_key" | "signature", string> &
  Record<"tree_size" | "kind" | "first_position" | "last_position", number> & { positions: number[] };

const vectors = await readJson<{
  registry_id: string;
  position_lists: ListVector[];
  histories: { description: string; valid: boolean; events: number[][]; file: unknown }[];
}>(fileURLToPath(new URL("../../../../testdata/history_vectors.json", import.meta.url)));

const decodeHex = (text: string) => Buffer.from(text, "hex");
const trust = new Map([["nl", decodeHex(vectors.registry_id)]]);

test("position lists have the frozen digests and signatures", () => {
  assert.ok(vectors.position_lists.length > 0);
  for (const vector of vectors.position_lists) {
    const kind = (Object.keys(KIND_NUMBERS) as (keyof typeof KIND_NUMBERS)[]).find(
      (name) => KIND_NUMBERS[name] === vector.kind,
    );
    const digest = computeListDigest({
      shardId: decodeHex(vector.shard_id),
      treeSize: BigInt(vector.tree_size),
      root: decodeHex(vector.root),
      selector: kind ? { kind } : { keyHash: decodeHex(vector.key_hash) },
      firstPosition: BigInt(vector.first_position),
      lastPosition: BigInt(vector.last_position),
      positions: vector.positions.map(BigInt),
    });
    assert.equal(digest.toString("hex"), vector.digest);
    assert.ok(verifySignature(decodeHex(vector.public_key), digest, decodeHex(vector.signature)));
  }
});

for (const { description, valid, events, file } of vectors.histories) {
  test(`a history with ${description} ${valid ? "verifies" : "fails"}`, () => {
    const listEvents = () =>
      verifyHistory(JSON.stringify(file), trust).events.map(({ record, index, event }) =>
        [record.position, index, isStub(event) ? event.erasedBy : 0].map(Number),
      );
    if (valid) assert.deepEqual(listEvents(), events);
    else assert.throws(listEvents, { code: /^invalid_(proof|stub)$/ });
  });
}
