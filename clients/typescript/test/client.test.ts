import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { createServer } from "node:https";
import { type AddressInfo, createServer as createTcpServer } from "node:net";
import { join } from "node:path";
import { after, test } from "node:test";
import { createCertificate } from "../src/certificate.js";
import { type AppendResult, type Client, isStub, type JudgedRecord, SigningKey } from "../src/index.js";
import { ConnectionError, Endpoint } from "../src/transport.js";
import { alterResponses, Cluster, getReceipt, SHARD, throttleLinks, TIMEOUT_MS } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());
const admin = cluster.createClient();

const createEvent = (key: string, type = "gate_in") => ({ type, key, payload: '{"holder":"Müller"}' });
const getEvents = ({ entry }: JudgedRecord) => (entry?.fields.kind === "events" ? entry.fields.events : []);
const getOutcome = (result: AppendResult) =>
  result.outcome === "saved" ? "saved" : `${result.outcome} ${result.error.code}`;

async function readAll(client: Client, knownHeads: string[] = []): Promise<JudgedRecord[]> {
  const records = [];
  for await (const record of client.readShard(SHARD, knownHeads)) records.push(record);
  assert.deepEqual(new Set(records.map(({ verdict }) => verdict)), new Set(["accepted"]));
  return records;
}

function findRecords(records: JudgedRecord[], key: string): JudgedRecord[] {
  return records.filter((record) => getEvents(record).some((event) => !isStub(event) && event.key.toString() === key));
}

test("both implementations read the same log, across pages and a checkpoint", async () => {
  const { key } = await cluster.createGrantedKey("scanner", "append,read");
  const [shown] = await cluster.runCommand<{ public_key: string }>("key", "show", "scanner.key");
  assert.equal(shown?.public_key, key.publicKey.toString("hex"));
  const client = cluster.createClient({ key: await SigningKey.load(join(cluster.directory, "scanner.key")) });
  const writer = client.createWriter(SHARD, 7);
  const receipt = getReceipt(await writer.appendEvents([createEvent("A"), createEvent("B")]));
  const earlierHead = await client.getHead(SHARD);
  await cluster.appendByCommand("checkpoint");
  for (let index = 0; index < 4; index++) {
    getReceipt(await writer.appendEvents([{ ...createEvent("large"), payload: Buffer.alloc(700_000, "1") }]));
  }
  const records = await readAll(client, [earlierHead.note]);
  assert.deepEqual(
    findRecords(records, "B").map(({ position, chainHash }) => ({ position, chainHash })),
    [receipt],
  );
  const history = await cluster.runCommand<{ chain_hash: string; payload: unknown }>("history", SHARD, "B");
  assert.deepEqual(
    history.map((line) => [line.chain_hash, line.payload]),
    [[receipt.chainHash.toString("hex"), { holder: "Müller" }]],
  );
  assert.ok(records.some(({ entry }) => entry?.fields.kind === "checkpoint"));
  assert.deepEqual(
    findRecords(records, "large").map(({ subject }) => subject),
    Array(4).fill("scanner"),
  );
});

test("a writer finds its grant beyond the first page", async () => {
  const key = SigningKey.generate();
  const lines = Array.from({ length: 300 }, (_, index) => {
    const types = Array.from({ length: 64 }, (_, prefixIndex) => `${index}.${prefixIndex}.`.padEnd(128, "t"));
    return JSON.stringify({ public_key: key.publicKey.toString("hex"), subject: "paged", allow: ["append"], types });
  });
  await writeFile(join(cluster.directory, "grants.jsonl"), lines.join("\n"));
  await cluster.appendByCommand("grant", "--from-file", "grants.jsonl");
  const writer = cluster.createClient({ key }).createWriter(SHARD);
  getReceipt(await writer.appendEvents([createEvent("paged", "299.0.".padEnd(128, "t"))]));
});

test("a writer signs under the first grant that allows the entry, and under none from an unrelated issuer", async () => {
  const { key } = await cluster.createGrantedKey("first", "append", "--types", "gate_");
  await cluster.createGrantedKey("stranger", "append,grant");
  const grantFlags = ["--public-key", key.publicKey.toString("hex"), "--allow", "append"];
  await cluster.appendByCommand("grant", ...grantFlags, "--subject", "second", "--types", "gate_,loaded");
  const writer = cluster.createClient({ key }).createWriter(SHARD);
  for (const type of ["loaded", "gate_in"]) getReceipt(await writer.appendEvents([createEvent("selection", type)]));
  await cluster.appendByCommand("grant", ...grantFlags, "--subject", "unaccepted", "--key-file", "stranger.key");
  assert.equal(getOutcome(await writer.appendEvents([createEvent("selection", "other")])), "refused type_not_allowed");
  assert.deepEqual(
    findRecords(await readAll(admin), "selection").map(({ subject }) => subject),
    ["second", "first"],
  );
});

test("a pinned key ignores its only grant until its issuer grants it, and prefers a renewal near the expiry", async () => {
  const { key: broker } = await cluster.createGrantedKey("pinned-broker", "append,grant");
  const { key } = await cluster.createGrantedKey("unsolicited", "append");
  const pins = [{ shard: "nl/*", issuer: broker.publicKey.toString("hex"), subject: "gate" }];
  const writer = cluster.createClient({ key, pins }).createWriter(SHARD);
  assert.equal(getOutcome(await writer.appendEvents([createEvent("pinned")])), "refused unknown_grant");
  const flags = [
    "--public-key",
    key.publicKey.toString("hex"),
    "--subject",
    "gate",
    "--allow",
    "append",
    "--key-file",
    "pinned-broker.key",
  ];
  await cluster.appendByCommand("grant", ...flags, "--expires", "55s");
  const renewal = await cluster.appendByCommand("grant", ...flags);
  getReceipt(await writer.appendEvents([createEvent("pinned")]));
  assert.equal(findRecords(await readAll(admin), "pinned")[0]?.entry?.grant, BigInt(renewal));
});

test("erased events become stubs that their tombstone covers", async () => {
  const receipt = getReceipt(
    await admin.createWriter(SHARD).appendEvents([createEvent("kept"), createEvent("erased")]),
  );
  const tombstone = await cluster.appendByCommand("erase", "--key", "erased");
  await cluster.runCommand("compact", SHARD);
  const [record] = findRecords(await readAll(admin), "kept");
  assert.ok(record);
  assert.deepEqual(record.chainHash, receipt.chainHash);
  assert.deepEqual(
    getEvents(record).map((event) => isStub(event) && event.erasedBy),
    [false, BigInt(tombstone)],
  );
});

test("a grant limits what is appended and read, until it is revoked", async () => {
  const { key, grant } = await cluster.createGrantedKey("gate", "append", "--types", "gate_");
  const client = cluster.createClient({ key });
  const writer = client.createWriter(SHARD);
  assert.equal(getOutcome(await writer.appendEvents([createEvent("limited", "loaded")])), "refused type_not_allowed");
  assert.equal(getOutcome(await writer.appendEvents([createEvent("")])), "refused malformed_entry");
  assert.equal(getOutcome(await writer.appendEvents([createEvent("limited")])), "saved");
  await assert.rejects(readAll(client), { code: "permission_denied" });
  await cluster.appendByCommand("revoke", "--grant", String(grant));
  assert.equal(getOutcome(await writer.appendEvents([createEvent("limited")])), "refused unknown_grant");
  await cluster.appendByCommand("checkpoint");
  assert.equal(findRecords(await readAll(admin), "limited").length, 1);
});

test("a new key with grants from unrelated issuers signs only under the one that it accepts", async () => {
  await cluster.createGrantedKey("unrelated", "append,grant");
  const key = SigningKey.generate();
  const keyPath = join(cluster.directory, "inspector.key");
  await key.save(keyPath);
  const flags = ["--public-key", key.publicKey.toString("hex"), "--allow", "append", "--subject"];
  await cluster.appendByCommand("grant", ...flags, "forged", "--key-file", "unrelated.key");
  const grant = await cluster.appendByCommand("grant", ...flags, "inspector");
  const writer = cluster.createClient({ key }).createWriter(SHARD);
  const result = await writer.appendEvents([createEvent("ambiguous")]);
  assert.equal(result.outcome, "refused");
  assert.match(result.error.message, /"forged".*"inspector"/);
  await cluster.appendByCommand("accept", "--grant", String(grant), "--key-file", keyPath);
  assert.equal(getOutcome(await writer.appendEvents([createEvent("ambiguous")])), "saved");
});

test("writers that share a stream save each event once", async () => {
  const writers = [admin.createWriter(SHARD, 1), admin.createWriter(SHARD, 1)];
  const appends = writers.flatMap((writer) =>
    Array.from({ length: 5 }, () => writer.appendEvents([createEvent("shared")])),
  );
  const positions = (await Promise.all(appends)).map((result) => getReceipt(result).position);
  assert.deepEqual(
    new Set(findRecords(await readAll(admin), "shared").map(({ position }) => position)),
    new Set(positions),
  );
  assert.equal(new Set(positions).size, 10);
});

test("a registry that the trust file does not pin, and unknown names, are refused", async () => {
  const misconfigured = cluster.createClient({ trust: new Map([["nl", Buffer.alloc(32)]]) });
  await assert.rejects(misconfigured.getRegistry(SHARD), { code: "invalid_genesis" });
  await assert.rejects(admin.getHead("nl/ams"), { code: "unknown_shard" });
  await assert.rejects(admin.getHead("de/ham"), { code: "unknown_country" });
  await assert.rejects(admin.getHead("NLRTM"), { code: "invalid_argument" });
});

test("no request reaches a server without the node's key or without the country's CA", async (context) => {
  const registry = await admin.getRegistry(SHARD);
  const [node, otherNode] = registry.currentNodes;
  assert.ok(node && otherNode);
  const serverKey = SigningKey.generate();
  const handleRequest = context.mock.fn();
  const server = createServer({ key: serverKey.exportPem(), cert: createCertificate(serverKey) }, handleRequest);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const selfSigned = { address: `127.0.0.1:${(server.address() as AddressInfo).port}`, key: serverKey.publicKey };
  for (const [override, expectedMessage] of [
    [selfSigned, /self-signed/],
    [{ address: otherNode.address }, /key of node/],
  ] as const) {
    const endpoint = Endpoint.createAuthenticated({ ...node, ...override }, registry.caCertificates, cluster.adminKey);
    const response = endpoint.callMethod("ReadService/GetHead", { shard: SHARD }, AbortSignal.timeout(TIMEOUT_MS));
    await assert.rejects(response, (error) => error instanceof ConnectionError && expectedMessage.test(error.message));
  }
  assert.equal(handleRequest.mock.callCount(), 0);
});

test("an altered page is discarded, and the read fails only if every replica alters it", async (context) => {
  let remainingFaultCount = 2;
  alterResponses(context, (response, _address, { shard }) => {
    if ("page" in response && shard === SHARD && remainingFaultCount-- > 0) response.page.records.fill(0xff, 7, 9);
  });
  await readAll(admin);
  remainingFaultCount = 3;
  await assert.rejects(admin.readShard(SHARD).next(), { code: /chain_mismatch|corrupt_data/ });
});

test("one of the appends with one condition is saved, and the others name its position", async () => {
  const writers = [20, 21, 22, 23].map((stream) => admin.createWriter(SHARD, stream));
  const events = [createEvent("contested")];
  let ifLastPosition = 0n;
  for (let round = 0; round < 3; round++) {
    const results = await Promise.all(writers.map((writer) => writer.appendEvents(events, { ifLastPosition })));
    const { position } = getReceipt(results.find(({ outcome }) => outcome === "saved") ?? assert.fail("none is saved"));
    const actualPositions = results.flatMap((result) => (result.outcome === "refused" ? [result.lastPosition] : []));
    assert.deepEqual(actualPositions, Array(3).fill(position));
    ifLastPosition = position;
  }
  const invalid = await admin.createWriter(SHARD, 20).appendEvents(events, { ifLastPosition: -1n });
  assert.equal(getOutcome(invalid), "refused invalid_argument");
  assert.equal(findRecords(await readAll(admin), "contested").length, 3);
});

test("a failed condition needs its proof, and an unknown entry keeps its condition", async (context) => {
  const writer = cluster.createClient({ timeoutMs: 3000 }).createWriter(SHARD, 24);
  const events = [createEvent("unproved")];
  const { position } = getReceipt(await admin.createWriter(SHARD, 25).appendEvents(events));
  alterResponses(context, (response) => {
    if ("results" in response) response.proof = undefined;
  });
  const result = await writer.appendEvents(events, { ifLastPosition: 0n });
  assert.ok(result.outcome === "unknown", getOutcome(result));
  context.mock.restoreAll();
  const settled = await admin.submitEntry(SHARD, result.entry);
  assert.ok(settled.outcome === "refused", getOutcome(settled));
  assert.equal(settled.lastPosition, position);
});

test("another writer's failed condition on the same stream does not refuse a true one", async () => {
  const [first, second] = [admin.createWriter(SHARD, 26), admin.createWriter(SHARD, 26)];
  const events = [createEvent("shared fallback")];
  getReceipt(await first.appendEvents([createEvent("other key")]));
  assert.equal(getOutcome(await second.appendEvents(events, { ifLastPosition: 1n })), "refused condition_failed");
  const { position } = getReceipt(await admin.createWriter(SHARD, 27).appendEvents(events));
  assert.equal(getOutcome(await first.appendEvents(events, { ifLastPosition: position })), "saved");
});

test("a large entry is saved over a link of 512 kbit/s, and an oversized one is refused", async (context) => {
  await throttleLinks(context, cluster, { uploadBytesPerMs: 64 });
  const writer = cluster.createClient().createWriter(SHARD, 28);
  const appendBytes = async (size: number) =>
    getOutcome(await writer.appendEvents([{ type: "scan", key: "large", payload: Buffer.alloc(size) }]));
  assert.equal(await appendBytes(400_000), "saved");
  assert.equal(await appendBytes(1 << 20), "refused entry_too_large");
});

test("an append with a timeout of 3 s leaves a silent replica for the others", async (context) => {
  const silent = createTcpServer((socket) => socket.on("error", () => undefined).resume());
  await once(silent.listen(0, "127.0.0.1"), "listening");
  context.after(() => silent.close());
  const address = `127.0.0.1:${(silent.address() as AddressInfo).port}`;
  const createEndpoint = Endpoint.createAuthenticated.bind(Endpoint);
  context.mock.method(
    Endpoint,
    "createAuthenticated",
    (...[node, certificates, key]: Parameters<typeof createEndpoint>) =>
      createEndpoint(node.number === 1 ? { ...node, address } : node, certificates, key),
  );
  let hasAskedAnother = false;
  alterResponses(context, (response) => {
    hasAskedAnother ||= "grants" in response;
  });
  const writer = cluster.createClient({ timeoutMs: 3000 }).createWriter(SHARD, 29);
  await writer.appendEvents([createEvent("silent replica")]);
  assert.ok(hasAskedAnother);
  assert.equal(getOutcome(await writer.appendEvents([createEvent("silent replica")])), "saved");
});

test("the next append goes to the replica that a slow one proposes", async (context) => {
  const client = cluster.createClient({});
  const replicas = (await client.getRegistry(SHARD)).getReplicas(SHARD);
  const addresses: string[] = [];
  alterResponses(context, (response, address) => {
    if (!("results" in response) || addresses.push(address) > 1) return;
    response.moveTo = replicas.findLast((replica) => replica.address !== address)?.name ?? "";
  });
  const writer = client.createWriter(SHARD, 77);
  for (const key of ["slow", "fast", "still fast"]) getReceipt(await writer.appendEvents([createEvent(key)]));
  const expected = replicas.findLast(({ address }) => address !== addresses[0])?.address;
  assert.deepEqual(addresses.slice(1), [expected, expected]);
});

test("an unanswered append is unknown, and the same bytes later return its one receipt", async () => {
  const writer = cluster.createClient({ timeoutMs: 5000 }).createWriter(SHARD, 2);
  getReceipt(await writer.appendEvents([createEvent("before pause")]));
  for (const { pid } of cluster.nodes) process.kill(pid, "SIGSTOP");
  const result = await writer.appendEvents([createEvent("paused")]).finally(() => {
    for (const { pid } of cluster.nodes) process.kill(pid, "SIGCONT");
  });
  assert.ok(result.outcome === "unknown");
  const receipt = getReceipt(await admin.submitEntry(SHARD, result.entry));
  assert.deepEqual(getReceipt(await admin.submitEntry(SHARD, result.entry)), receipt);
  assert.deepEqual(
    findRecords(await readAll(admin), "paused").map(({ position }) => position),
    [receipt.position],
  );
});

test("appends during a leader's crash are saved exactly once and in order", async () => {
  const leader = await cluster.getLeader();
  const appendSeries = async (stream: number) => {
    const writer = admin.createWriter(SHARD, stream);
    const chainHashes = [];
    for (let index = 0; index < 40; index++) {
      if (stream === 10 && index === 15) process.kill(leader.pid, "SIGKILL");
      chainHashes.push(getReceipt(await writer.appendEvents([createEvent(`stream ${stream}`)])).chainHash);
    }
    return { stream, chainHashes };
  };
  const series = await Promise.all([10, 11, 12, 13].map(appendSeries));
  const records = await readAll(cluster.createClient());
  for (const { stream, chainHashes } of series) {
    assert.deepEqual(
      findRecords(records, `stream ${stream}`).map(({ chainHash }) => chainHash),
      chainHashes,
    );
  }
});
