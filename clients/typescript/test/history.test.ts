import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { computeHash, encodeBytes, encodeInt64, encodeVarint } from "../src/encoding.js";
import { encodeReplicaHead } from "../src/head.js";
import { type Client, type DecodedRecord, isStub, type Query, SigningKey, verifyHistory } from "../src/index.js";
import { computeListDigest } from "../src/positions.js";
import { computeCommitment, computeKeyHash, decodePage } from "../src/record.js";
import { alterResponses, Cluster, SHARD } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());
const admin = cluster.createClient();
const shardId = (await admin.getRegistry(SHARD)).getShard(SHARD).id;
const keyHash = computeKeyHash(shardId, Buffer.from("A"));
const { key, grant } = await cluster.createGrantedKey("scanner", "append");
const writer = cluster.createClient({ key }).createWriter(SHARD);

const expectedPositions: bigint[] = [];
for (const keys of [["A", "B"], ["B"], ["A"], ["A"]]) {
  const result = await writer.appendEvents(keys.map((key) => ({ type: "gate_in", key, payload: `payload of ${key}` })));
  assert.ok(result.outcome === "saved");
  if (keys.includes("A")) expectedPositions.push(result.position);
}
const tombstone = BigInt(await cluster.appendByCommand("erase", "--position", String(expectedPositions[1])));
expectedPositions.push(tombstone);

async function findPositions(client: Client, query: Query): Promise<bigint[]> {
  const positions = [];
  for await (const { position } of client.findRecords(SHARD, query)) positions.push(position);
  return positions;
}

const getFirstEvent = (record?: DecodedRecord) =>
  record?.entry.fields.kind === "events" ? record.entry.fields.events[0] : undefined;

test("a search has a key's events and tombstones, or the entries of a kind", async () => {
  assert.deepEqual(await findPositions(admin, { key: "A" }), expectedPositions);
  assert.deepEqual(await admin.getHistory(SHARD, "unknown"), []);
  assert.equal((await findPositions(admin, { kind: "grant" })).at(-1), BigInt(grant));
  await assert.rejects(cluster.createClient({ key }).getHistory(SHARD, "A"), { code: "permission_denied" });
});

test("a history is complete while one replica signs a shortened list", async (context) => {
  let alteredCount = 0;
  for (const faulty of cluster.nodes) {
    const nodeKey = await SigningKey.load(join(faulty.data_directory, "../node.key"));
    alterResponses(context, (response, address) => {
      if (address !== faulty.address || !("positions" in response)) return;
      response.positions.shift();
      const scope = { shardId, selector: { keyHash }, firstPosition: 1n, treeSize: response.lastPosition };
      response.signature = nodeKey.signMessage(computeListDigest({ ...scope, ...response }));
      alteredCount++;
    });
    assert.deepEqual(await findPositions(cluster.createClient(), { key: "A" }), expectedPositions);
    context.mock.restoreAll();
  }
  assert.ok(alteredCount >= 2);
});

test("withheld content comes from another replica, and fails the read if all withhold it", async (context) => {
  const original = (await admin.getHistory(SHARD, "A"))[2];
  const event = getFirstEvent(original);
  assert.ok(original && event && !isStub(event));
  const { data } = original;
  const before = data.subarray(0, data.indexOf(event.salt) - 1);
  const signatures = data.subarray(data.indexOf(event.payload) + event.payload.length);
  for (const citedPosition of [tombstone, original.position, 1n << 60n]) {
    const withheld = Buffer.concat([
      before,
      encodeVarint(citedPosition),
      keyHash,
      computeCommitment(event),
      signatures,
    ]);
    let remainingFaultCount = 2;
    alterResponses(context, (response) => {
      if ("records" in response && response.records[2] && remainingFaultCount-- > 0)
        response.records[2].data = withheld;
    });
    assert.deepEqual(getFirstEvent((await admin.getHistory(SHARD, "A"))[2]), event);
    remainingFaultCount = 3;
    await assert.rejects(admin.getHistory(SHARD, "A"), { code: "invalid_stub" });
    context.mock.restoreAll();
  }
});

test("a read yields no stub that its tombstone does not cover", async (context) => {
  const original = (await admin.getHistory(SHARD, "A"))[2];
  const event = getFirstEvent(original);
  assert.ok(original && event && !isStub(event));
  const withheld = Buffer.concat([
    original.data.subarray(0, original.data.indexOf(event.salt) - 1),
    encodeVarint(tombstone),
    keyHash,
    computeCommitment(event),
    original.data.subarray(original.data.indexOf(event.payload) + event.payload.length),
  ]);
  let remainingFaultCount = 2;
  alterResponses(context, (response, _address, { shard, fromPosition }) => {
    if (!("page" in response) || shard !== SHARD || fromPosition !== 1n || remainingFaultCount-- <= 0) return;
    response.page.records = Buffer.concat(
      decodePage(response.page.records, 1n).flatMap(({ position, timestamp, data }) => [
        encodeInt64(timestamp),
        encodeBytes(position === original.position ? withheld : data),
      ]),
    );
  });
  const readOriginal = async () => {
    for await (const { position, data } of admin.readShard(SHARD)) if (position === original.position) return data;
    return undefined;
  };
  assert.deepEqual(await readOriginal(), original.data);
  remainingFaultCount = 3;
  await assert.rejects(readOriginal(), { code: "invalid_stub" });
});

test("a read yields nothing of a log that does not extend a known head", async () => {
  const head = await admin.getHead(SHARD);
  const shard = (await admin.getRegistry(SHARD)).getShard(SHARD);
  const nodeKeys = await Promise.all(
    cluster.nodes.map((node) => SigningKey.load(join(node.data_directory, "../node.key"))),
  );
  const signOtherHead = (size: bigint) => {
    const root = Buffer.alloc(32);
    const body = Buffer.from(`${head.origin}\n${size}\n${root.toString("base64")}\n`);
    const signatures = nodeKeys.flatMap((nodeKey) => [
      computeHash(head.origin, "\n\x01", nodeKey.publicKey).subarray(0, 4),
      nodeKey.signMessage(body),
    ]);
    return encodeReplicaHead(shard, { size, root }, Buffer.concat(signatures));
  };
  await admin.readShard(SHARD, [head.note]).next();
  await assert.rejects(admin.readShard(SHARD, [signOtherHead(3n)]).next(), { code: "fork_detected" });
  await assert.rejects(admin.readShard(SHARD, [signOtherHead(1000n)]).next(), { code: "truncated" });
});

test("a history file of the command verifies, with and without content", async () => {
  for (const flags of [[], ["--omit-content"]]) {
    await cluster.runCommand("prove", SHARD, "--key", "A", "--output", "history.json", ...flags);
    const text = await readFile(join(cluster.directory, "history.json"), "utf8");
    const { events, tombstones } = verifyHistory(text, cluster.trust, { key: "A" });
    assert.deepEqual(
      [...events, ...tombstones].map(({ record }) => record.position),
      expectedPositions,
    );
    assert.deepEqual(
      events.map(({ event }) => (isStub(event) ? event.erasedBy : event.payload.toString())),
      flags.length > 0 ? expectedPositions.slice(0, 3).with(1, tombstone) : ["payload of A", tombstone, "payload of A"],
    );
    assert.deepEqual(
      events[0]?.authority.map(({ subject }) => subject),
      ["scanner", "administrator", "root"],
    );
    assert.ok(!events.some(({ record }) => record.data.includes("payload of B")));
    assert.throws(() => verifyHistory(text, cluster.trust, { key: "B" }), { code: "invalid_proof" });
  }
});

test("a history with entries of another key is refused", async () => {
  const [link, urn] = ["https://id.gs1.org/00/106141412345678908", "urn:epc:id:sscc:0614141.1234567890"];
  const result = await writer.appendEvents([link, urn, "other"].map((key) => ({ type: "gate_in", key, payload: "" })));
  assert.equal(result.outcome, "saved");
  const proveKey = async (key: string) => {
    await cluster.runCommand("prove", SHARD, "--key", key, "--output", "history.json", "--omit-content");
    return JSON.parse(await readFile(join(cluster.directory, "history.json"), "utf8")) as {
      keys: { key_hash: string }[];
    };
  };
  const file = await proveKey(link);
  for (const key of [link, urn])
    assert.equal(verifyHistory(JSON.stringify(file), cluster.trust, { key }).events.length, 2);
  file.keys.push(...(await proveKey("other")).keys);
  file.keys.sort((a, b) => a.key_hash.localeCompare(b.key_hash));
  assert.throws(() => verifyHistory(JSON.stringify(file), cluster.trust, { key: link }), /neither options.key nor/);
});

test("a search finds the events that were appended under any spelling", async () => {
  const spellings = ["urn:epc:id:bic:CSQU3054383", "CSQU3054383"];
  for (const key of spellings)
    assert.equal((await writer.appendEvents([{ type: "gate_in", key, payload: "" }])).outcome, "saved");
  for (const key of spellings) assert.equal((await admin.getHistory(SHARD, key)).length, spellings.length);
});

test("a history of a link with a misplaced qualifier is refused", async () => {
  await assert.rejects(admin.getHistory(SHARD, "https://brand.example/01/09521234000013?21=S1"), {
    code: "invalid_argument",
  });
});

test("a history verifies if its tombstone also covers another key's event in the same entry", async () => {
  const result = await writer.appendEvents(["item", "pallet"].map((key) => ({ type: "packed", key, payload: key })));
  assert.ok(result.outcome === "saved");
  const erasedBy = BigInt(await cluster.appendByCommand("erase", "--key", "item", "--key", "pallet"));
  await cluster.runCommand("prove", SHARD, "--key", "item", "--output", "history.json");
  const text = await readFile(join(cluster.directory, "history.json"), "utf8");
  const { events } = verifyHistory(text, cluster.trust, { key: "item" });
  assert.deepEqual(
    events.map(({ record, event }) => [record.position, isStub(event) && event.erasedBy]),
    [[result.position, erasedBy]],
  );
});
