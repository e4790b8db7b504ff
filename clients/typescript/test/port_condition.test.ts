import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, getReceipt, SHARD } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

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
