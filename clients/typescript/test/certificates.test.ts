import assert from "node:assert/strict";
import { dirname, join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, getReceipt, SHARD } from "./cluster.js";

const REMOVAL_TIMEOUT_MS = 120_000;
const POLL_INTERVAL_MS = 200;

const cluster = await Cluster.start();
after(() => cluster.stop());

test("a client accepts nodes whose chain ends at a removed CA", async () => {
  await cluster.runCommand("certificate", "add-ca", "nl", "new-ca");
  for (const { name, data_directory } of cluster.nodes) {
    const path = join(dirname(data_directory), "node.crt");
    await cluster.runCommand("certificate", "renew", "nl", name, "--ca-directory", "new-ca", "--output", path);
  }
  // The removal is refused until every node has loaded its certificate.
  const deadline = Date.now() + REMOVAL_TIMEOUT_MS;
  while ((await cluster.tryCommand("certificate", "remove-ca", "nl", ".chainlog/nl/ca.crt")).exitCode !== 0) {
    assert.ok(Date.now() < deadline, "the old CA was not removed");
    await sleep(POLL_INTERVAL_MS);
  }
  const writer = cluster.createClient().createWriter(SHARD);
  getReceipt(await writer.appendEvents([{ type: "gate_in", key: "box", payload: "{}" }]));
});
