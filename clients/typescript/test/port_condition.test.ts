import assert from "node:assert/strict";
import { after, test } from "node:test";
import { ChainlogError } from "../src/errors.js";
import { SigningKey } from "../src/keys.js";
import { Endpoint } from "../src/transport.js";
import { Cluster, getReceipt, SHARD } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

const callMethod = Reflect.get(Endpoint.prototype, "callMethod");
async function dropAppends(this: Endpoint, ...call: Parameters<typeof callMethod>) {
  if (call[0] === "AppendService/Append") throw new ChainlogError("invalid_argument", "the request is delayed");
  return callMethod.apply(this, call);
}

test("a condition on a port covers its earlier events in the country's shard", async () => {
  const createEvents = (type: string) => [{ type, key: "box", payload: "null" }];
  await cluster.runCommand("shard", "create", "nl", "--grants-from", SHARD);
  const client = cluster.createClient();
  const hold = getReceipt(await client.createWriter("nl").appendEvents(createEvents("customs_hold")));
  await cluster.runCommand("shard", "create", "nl/ams");

  const writer = client.createWriter("nl/ams");
  const stale = await writer.appendEvents(createEvents("customs_release"), { ifLastPosition: 0n });
  assert.equal(stale.outcome, "refused");
  assert.deepEqual([stale.error.code, stale.lastPosition], ["condition_failed", hold.position]);
  const excessive = await writer.appendEvents(createEvents("customs_release"), { ifLastPosition: hold.position + 1n });
  assert.equal(excessive.outcome, "refused");
  assert.equal(excessive.lastPosition, hold.position);
  getReceipt(await writer.appendEvents(createEvents("customs_release"), { ifLastPosition: hold.position }));
  // This port is older than the country's shard.
  getReceipt(await client.createWriter(SHARD).appendEvents(createEvents("claimed"), { ifLastPosition: 0n }));
});

test("a condition on a port skips replicas that do not resolve sums", async (context) => {
  const earlierEndpoints = new Set<Endpoint>();
  let earlierCount = 2;
  async function callEarlierVersion(this: Endpoint, ...call: Parameters<typeof callMethod>) {
    const response = await callMethod.apply(this, call);
    if (call[0] !== "ConditionService/ResolveCondition") return response;
    if (earlierEndpoints.size < earlierCount) earlierEndpoints.add(this);
    return earlierEndpoints.has(this) ? { ...response, supportsSum: false } : response;
  }
  context.mock.method(Endpoint.prototype, "callMethod", callEarlierVersion);
  const writer = cluster.createClient().createWriter("nl/ams");
  const claimKey = (key: string) =>
    writer.appendEvents([{ type: "claimed", key, payload: "null" }], { ifLastPosition: 0n });
  getReceipt(await claimKey("drum"));
  earlierCount = Infinity;
  const result = await claimKey("crate");
  assert.equal(result.outcome === "refused" && result.error.code, "unsupported_version");
});

test("submitEntry checks a port's condition in both shards again", async (context) => {
  const client = cluster.createClient();
  for (const laterShard of ["nl", "nl/ams", undefined]) {
    const createEvents = (type: string) => [{ type, key: `box in ${laterShard ?? "no shard"}`, payload: "null" }];
    const appendHold = async (shard: string) =>
      getReceipt(await client.createWriter(shard, 1).appendEvents(createEvents("customs_hold"))).position;
    const ifLastPosition = await appendHold("nl");
    const mock = context.mock.method(Endpoint.prototype, "callMethod", dropAppends);
    const release = await client.createWriter("nl/ams").appendEvents(createEvents("release"), { ifLastPosition });
    mock.mock.restore();
    assert.ok(release.outcome === "unknown");
    if (laterShard === undefined) {
      const { position } = getReceipt(await client.submitEntry("nl/ams", release.entry));
      assert.equal(getReceipt(await client.submitEntry("nl/ams", release.entry)).position, position);
      continue;
    }
    const expected = (await appendHold(laterShard)) + (laterShard === "nl" ? 0n : ifLastPosition);
    const result = await client.submitEntry("nl/ams", release.entry);
    assert.equal(result.outcome, "refused");
    assert.deepEqual([result.error.code, result.lastPosition], ["condition_failed", expected]);
  }
});

test("submitEntry settles a port's conditional entries after a revocation", async (context) => {
  const key = SigningKey.generate();
  const holder = ["nl/ams", "--public-key", key.publicKey.toString("hex")];
  await cluster.runCommand("grant", ...holder, "--subject", "revoked", "--allow", "append");
  const client = cluster.createClient({ key });
  const signClaim = async (stream: number) => {
    const mock = context.mock.method(Endpoint.prototype, "callMethod", dropAppends);
    const events = [{ type: "claimed", key: "revoked", payload: "null" }];
    const result = await client.createWriter("nl/ams", stream).appendEvents(events, { ifLastPosition: 0n });
    mock.mock.restore();
    assert.ok(result.outcome === "unknown");
    return result.entry;
  };
  const [saved, failed, unsent] = [await signClaim(0), await signClaim(1), await signClaim(2)];
  const receipt = getReceipt(await client.submitEntry("nl/ams", saved));
  assert.equal((await client.submitEntry("nl/ams", failed)).outcome, "refused");
  await cluster.runCommand("revoke", ...holder);

  assert.equal((await client.submitEntry("nl/ams", unsent)).outcome, "unknown");
  assert.deepEqual(getReceipt(await client.submitEntry("nl/ams", saved)), receipt);
  const result = await client.submitEntry("nl/ams", failed);
  assert.equal(result.outcome === "refused" && result.error.code, "condition_failed");
});

test("a writer follows its port's split, and submitEntry settles the entries from before it", async (context) => {
  const client = cluster.createClient();
  const createEvents = (key: string) => [{ type: "scanned", key, payload: "null" }];
  const signDelayed = async (stream: number) => {
    const mock = context.mock.method(Endpoint.prototype, "callMethod", dropAppends);
    const result = await client.createWriter("nl/vli", stream).appendEvents(createEvents("delayed"));
    mock.mock.restore();
    assert.ok(result.outcome === "unknown");
    return result.entry;
  };
  const [saved, unsent] = [await signDelayed(1), await signDelayed(2)];
  const receipt = getReceipt(await client.submitEntry("nl/vli", saved));
  const writer = client.createWriter("nl/vli");
  const before = await writer.appendEvents(createEvents("routed"), { ifLastPosition: 0n });
  assert.ok(before.outcome === "saved" && before.shard === "nl");
  await cluster.runCommand("shard", "create", "nl/vli");

  const later = await writer.appendEvents(createEvents("routed"), { ifLastPosition: before.position });
  assert.ok(later.outcome === "saved" && later.shard === "nl/vli");
  for (const shard of ["nl", "nl/vli"]) assert.equal((await client.getHistory(shard, "routed")).length, 1);
  assert.deepEqual(getReceipt(await client.submitEntry("nl/vli", saved)), receipt);
  const result = await client.submitEntry("nl/vli", unsent);
  assert.equal(result.outcome === "refused" && result.error.code, "moved");
});
