import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Cluster, getReceipt, SHARD } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

test("a record names the issuers who chose its subject", async () => {
  const broker = await cluster.createGrantedKey("Broker", "append,grant");
  const { key } = await cluster.createGrantedKey("Maersk", "append", "--key-file", "Broker.key");
  const writer = cluster.createClient({ key }).createWriter(SHARD);
  const { position } = getReceipt(await writer.appendEvents([{ type: "release", key: "BOX1", payload: "{}" }]));
  const records = [];
  for await (const record of cluster.createClient().readShard(SHARD)) records.push(record);
  const record = records.find((candidate) => candidate.position === position);
  assert.equal(record?.subject, "Maersk");
  assert.deepEqual(record.issuers, [
    { grant: BigInt(broker.grant), subject: "Broker" },
    { grant: 1n, subject: records[0]?.subject },
    { grant: 0n, subject: "root" },
  ]);
});
