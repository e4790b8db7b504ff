import assert from "node:assert/strict";
import { after, test } from "node:test";
import { ChainlogError } from "../src/index.js";
import { Endpoint } from "../src/transport.js";
import { alterResponses, Cluster, getReceipt, SHARD } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

test("a string with an unpaired surrogate is refused", async () => {
  const client = cluster.createClient();
  const writer = client.createWriter(SHARD);
  const event = { type: "gate_in", key: "box\ufffd", payload: '"\u{1f4e6}"' };
  getReceipt(await writer.appendEvents([event]));
  for (const member of ["type", "key", "payload"]) {
    const result = await writer.appendEvents([{ ...event, [member]: "box\ud800" }]);
    assert.equal(result.outcome === "refused" && result.error.code, "invalid_argument", member);
  }
  await assert.rejects(client.getHistory(SHARD, "box\ud800"), { code: "invalid_argument" });
});

test("an eventTime without an offset is refused", async () => {
  const payload = '{"holder":"terminal","eventTime":"2026-03-01T09:00:00"}';
  const writer = cluster.createClient().createWriter(SHARD);
  const result = await writer.appendEvents([{ type: "gate_in", key: "box", payload }]);
  assert.match(result.outcome === "refused" ? result.error.message : result.outcome, /eventTime is/);
});

test("only a confirmed registry shows that a shard does not exist", async (context) => {
  const client = cluster.createClient();
  const oldHead = (await client.getHead("nl/_registry")).note;
  await cluster.runCommand("shard", "create", "nl/ams", "--grants-from", "none");
  // Every node serves an old copy until one is asked to confirm its head.
  let isStale = true;
  alterResponses(context, (response) => {
    if ("confirmed" in response) isStale = false;
    if (isStale && "page" in response) response.page.head = oldHead;
  });
  assert.ok((await client.getHead("nl/ams")).size >= 1n);
  await assert.rejects(client.getHead("nl/vli"), { name: ChainlogError.name, code: "unknown_shard" });
});

test("a new writer continues under a renewal if its grant ends after the query", async (context) => {
  const { key, grant } = await cluster.createGrantedKey("renewed", "append", "--expires", "30d");
  const holder = ["--public-key", key.publicKey.toString("hex"), "--subject", "renewed"];
  await cluster.appendByCommand("grant", ...holder, "--allow", "append");
  const callMethod = Reflect.get(Endpoint.prototype, "callMethod");
  let revocation: Promise<number> | undefined;
  async function callAfterRevocation(this: Endpoint, ...call: Parameters<typeof callMethod>) {
    if (call[0] === "AppendService/Append") {
      await (revocation ??= cluster.appendByCommand("revoke", "--grant", String(grant)));
    }
    return callMethod.apply(this, call);
  }
  context.mock.method(Endpoint.prototype, "callMethod", callAfterRevocation);
  const writer = cluster.createClient({ key }).createWriter(SHARD);
  getReceipt(await writer.appendEvents([{ type: "gate_in", key: "box", payload: "{}" }]));
});

test("an unknown entry is not saved after a later one under another grant", async (context) => {
  const { key } = await cluster.createGrantedKey("officer", "append,hold", "--types", "customs_release");
  const holder = ["--public-key", key.publicKey.toString("hex"), "--subject", "officer"];
  await cluster.appendByCommand("grant", ...holder, "--allow", "append,hold", "--types", "customs_hold");
  const client = cluster.createClient({ key });
  const writer = client.createWriter(SHARD);
  const callMethod = Reflect.get(Endpoint.prototype, "callMethod");
  async function dropAppends(this: Endpoint, ...call: Parameters<typeof callMethod>) {
    if (call[0] === "AppendService/Append") throw new ChainlogError("unavailable", "the request is delayed");
    return callMethod.apply(this, call);
  }
  const mock = context.mock.method(Endpoint.prototype, "callMethod", dropAppends);
  const release = await writer.appendEvents([{ type: "customs_release", key: "held", payload: "{}" }]);
  mock.mock.restore();
  assert.ok(release.outcome === "unknown");
  getReceipt(await writer.appendEvents([{ type: "customs_hold", key: "held", payload: "{}" }]));
  const delayed = await client.submitEntry(SHARD, release.entry);
  assert.equal(delayed.outcome === "saved" ? "saved" : delayed.error.code, "sequence_conflict");
});

test("a writer repeats a query whose acceptance is incomplete", async (context) => {
  let queryCount = 0;
  const callMethod = Reflect.get(Endpoint.prototype, "callMethod");
  async function omitFirstGrants(this: Endpoint, ...call: Parameters<typeof callMethod>) {
    const response = await callMethod.apply(this, call);
    const isFirstQuery = call[0] === "AppendService/GetWriterState" && ++queryCount === 1;
    return isFirstQuery ? { ...response, grants: [], isAcceptanceIncomplete: true } : response;
  }
  context.mock.method(Endpoint.prototype, "callMethod", omitFirstGrants);
  const writer = cluster.createClient().createWriter(SHARD);
  getReceipt(await writer.appendEvents([{ type: "gate_in", key: "box", payload: "{}" }]));
  assert.ok(queryCount >= 2);
});
