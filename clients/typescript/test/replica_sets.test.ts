import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, getReceipt } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

test("a client verifies a receipt of a shard that has moved", async () => {
  await cluster.runCommand("shard", "create", "nl/ams", "--nodes", "nl-1");
  await cluster.runCommand("shard", "move", "nl/ams", "--from", "nl-1", "--to", "nl-2");
  const writer = cluster.createClient().createWriter("nl/ams");
  const receipt = getReceipt(await writer.appendEvents([{ type: "gate_in", key: "moved", payload: "{}" }]));
  const [status] = await cluster.runCommand<{ leader: string; position: number }>("status", "nl/ams");
  assert.deepEqual([status?.leader, status?.position], ["nl-2", Number(receipt.position)]);
});
