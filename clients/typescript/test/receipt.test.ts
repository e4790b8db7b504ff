import assert from "node:assert/strict";
import { readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import type { Response } from "../src/api.js";
import { verifyReceipt } from "../src/index.js";
import { computeLeafProof, Frontier, verifyInclusion } from "../src/merkle.js";
import { MAX_FEATURE_LEVEL } from "../src/schemas.js";
import { Endpoint } from "../src/transport.js";
import { alterResponses, Cluster, getReceipt, SHARD } from "./cluster.js";
import { flipBit } from "./mutations.js";

type AppendResponse = Response<"AppendService/Append">;
type Alteration = (result: AppendResponse["results"][0], proof: NonNullable<AppendResponse["proof"]>) => unknown;

const cluster = await Cluster.start();
after(() => cluster.stop());
const admin = cluster.createClient();
const createEvents = (key: string) => [{ type: "gate_in", key, payload: "{}" }];

test("a writer without the read permission keeps a receipt that both implementations verify", async () => {
  const { key, grant } = await cluster.createGrantedKey("scanner", "append");
  const client = cluster.createClient({ key });
  const result = await client.createWriter(SHARD).appendEvents(createEvents("kept"));
  assert.ok(result.outcome === "saved");
  const path = join(cluster.directory, "receipt.json");
  await result.receipt.saveFile(path);
  await assert.rejects(result.receipt.saveFile(path), { code: "EEXIST" });
  const { record } = verifyReceipt(await readFile(path, "utf8"), cluster.trust);
  assert.deepEqual([record.position, record.chainHash], [result.position, result.chainHash]);
  const [output] = await cluster.runCommand<{ chain_hash: string }>("verify", path);
  assert.equal(output?.chain_hash, result.chainHash.toString("hex"));

  const file = JSON.parse(result.receipt.encodeFile()) as { version: number };
  const verifyWithVersion = (version: number) => verifyReceipt(JSON.stringify({ ...file, version }), cluster.trust);
  assert.equal(file.version, MAX_FEATURE_LEVEL);
  assert.equal(verifyWithVersion(1).record.position, result.position);
  assert.throws(() => verifyWithVersion(2), { code: "invalid_proof" });
  assert.throws(() => verifyWithVersion(MAX_FEATURE_LEVEL + 1), { code: "unsupported_version" });

  await cluster.appendByCommand("revoke", "--grant", String(grant));
  assert.deepEqual(getReceipt(await client.submitEntry(SHARD, record.data)), getReceipt(result));
});

test("a receipt file of the command verifies", async () => {
  await writeFile(join(cluster.directory, "events.jsonl"), '{"key":"command","type":"gate_in","payload":1}\n');
  const position = await cluster.appendByCommand("append", "events.jsonl", "--receipt-directory", "receipts");
  const directory = join(cluster.directory, "receipts");
  const name = (await readdir(directory, { recursive: true })).find((name) => name.endsWith(".json"));
  assert.ok(name);
  assert.equal(
    verifyReceipt(await readFile(join(directory, name), "utf8"), cluster.trust).record.position,
    BigInt(position),
  );
});

test("an append is unknown while any element of its proof is altered, and is then saved once", async (context) => {
  const alterations: Alteration[] = [
    (result) => result.position--,
    (result) => result.timestamp++,
    (result) => (result.chainHash = flipBit(result.chainHash)),
    (result) => (result.previousChainHash = flipBit(result.previousChainHash)),
    (result) => (result.previousChainHash = Buffer.alloc(0)),
    (result) => (result.signatures = Buffer.alloc(96)),
    (result) => (result.signatures = Buffer.alloc(1)),
    (_, proof) => proof.headSize++,
    (_, proof) => (proof.headSize = 0n),
    (_, proof) => (proof.headSignatures = proof.headSignatures.subarray(0, 68)),
    (_, proof) => proof.headSignatures.fill(Buffer.from(proof.headSignatures.subarray(0, 68))),
    (_, proof) => (proof.subtreeHashes = flipBit(proof.subtreeHashes)),
    (_, proof) => (proof.subtreeHashes = proof.subtreeHashes.subarray(32)),
    (_, proof) => (proof.subtreeHashes = Buffer.concat([proof.subtreeHashes, Buffer.alloc(32)])),
  ];
  const writer = admin.createWriter(SHARD, 1);
  const positions = [];
  for (const alter of alterations) {
    // From the first saved response on, every node returns the altered one.
    let altered: AppendResponse | undefined;
    alterResponses(context, (response) => {
      if (!("results" in response)) return;
      if (!altered && response.proof) {
        alter(response.results[0], response.proof);
        altered = response;
      }
      Object.assign(response, altered);
    });
    const result = await writer.appendEvents(createEvents("altered"));
    context.mock.restoreAll();
    assert.ok(result.outcome === "unknown", `${String(alter)} gave ${result.outcome}`);
    assert.match(result.error.code, /^invalid_(proof|head)$/);
    positions.push(getReceipt(await admin.submitEntry(SHARD, result.entry)).position);
  }
  assert.deepEqual(
    (await admin.getHistory(SHARD, "altered")).map(({ position }) => position),
    positions,
  );
});

test("a follower that claims to lead and reports a dropped entry saved is passed over", async (context) => {
  const leader = await cluster.getLeader();
  const faulty = cluster.nodes.find((node) => node !== leader);
  assert.ok(faulty);
  const writer = admin.createWriter(SHARD, 2);
  const falseResponses: AppendResponse[] = [];
  alterResponses(context, (response) => {
    if ("results" in response && response.proof) falseResponses.push(response, { results: response.results });
  });
  const chainHashes = [getReceipt(await writer.appendEvents(createEvents("dropped"))).chainHash];
  context.mock.restoreAll();
  const callMethod = Reflect.get(Endpoint.prototype, "callMethod");
  for (const falseResponse of falseResponses) {
    const error = { code: "not_leader", message: "", retryAfterMs: 0 };
    const redirect = { results: [{ outcome: "OUTCOME_REFUSED", error, leader: { node: faulty.name } }] };
    let hasLied = false;
    context.mock.method(
      Endpoint.prototype,
      "callMethod",
      async function (this: Endpoint, ...call: Parameters<typeof callMethod>) {
        if (call[0] !== "AppendService/Append" || hasLied) return callMethod.apply(this, call);
        hasLied = this.address === faulty.address;
        return hasLied ? falseResponse : redirect;
      },
    );
    chainHashes.push(getReceipt(await writer.appendEvents(createEvents("dropped"))).chainHash);
    assert.ok(hasLied);
    context.mock.restoreAll();
  }
  assert.equal(new Set(chainHashes.map((hash) => hash.toString("hex"))).size, 3);
  assert.deepEqual(
    (await admin.getHistory(SHARD, "dropped")).map(({ chainHash }) => chainHash),
    chainHashes,
  );
});

test("an entry that one replica saves and reports refused is saved once", async (context) => {
  const writer = admin.createWriter(SHARD, 3);
  for (const code of ["sequence_conflict", "grant_revoked", "permission_denied"]) {
    let faultyAddress: string | undefined;
    alterResponses(context, (response, address) => {
      if (!("results" in response) || !response.proof || address !== (faultyAddress ??= address)) return;
      Object.assign(response.results[0], { outcome: "OUTCOME_REFUSED", error: { code, message: "", retryAfterMs: 0 } });
    });
    const { position } = getReceipt(await writer.appendEvents(createEvents(code)));
    context.mock.restoreAll();
    assert.deepEqual(
      (await admin.getHistory(SHARD, code)).map((record) => record.position),
      [position],
    );
  }
});

test("the subtrees beside any leaf of a small tree give its root and inclusion path", () => {
  const computeRoot = (leaves: Buffer[]) => new Frontier().appendLeaves(leaves).root;
  const listSubtreeRoots = (leaves: Buffer[], leaf: Buffer): Buffer[] => {
    if (!leaves.includes(leaf)) return [computeRoot(leaves)];
    if (leaves.length === 1) return [];
    const split = 2 ** Math.floor(Math.log2(leaves.length - 1));
    return [leaves.slice(0, split), leaves.slice(split)].flatMap((half) => listSubtreeRoots(half, leaf));
  };
  const leaves: Buffer[] = [];
  for (let size = 1n; size <= 20n; size++) {
    leaves.push(Buffer.from(String(size)));
    for (const [index, leaf] of leaves.entries()) {
      const proof = computeLeafProof(leaf, BigInt(index), size, listSubtreeRoots(leaves, leaf));
      assert.deepEqual(proof?.root, computeRoot(leaves));
      assert.ok(verifyInclusion(leaf, BigInt(index), { size, root: proof.root }, proof.path));
    }
  }
});
