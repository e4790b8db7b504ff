import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { auditExport, verifyHistory, verifyProof } from "../src/index.js";
import { Cluster, getReceipt, SHARD } from "./cluster.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

test("an export, a proof and a history verify after retention has erased an event", async () => {
  const { key } = await cluster.createGrantedKey("scanner", "append");
  const writer = cluster.createClient({ key }).createWriter(SHARD);
  await cluster.runCommand("legal-hold", "add", SHARD, "--key", "held", "--case", "case");
  const events = ["held", "old", "also old"].map((key) => ({ type: "gate_in", key, payload: `payload of ${key}` }));
  const { position } = getReceipt(await writer.appendEvents(events));
  await cluster.runCommand("retention", "set", SHARD, "--erase-after", "1s");
  for (let sweptPosition = 0; sweptPosition < position;) {
    const [status] = await cluster.runCommand<{ swept_position: number }>("retention", "show", SHARD);
    sweptPosition = status?.swept_position ?? 0;
  }
  const readProof = async (...flags: string[]) => {
    await cluster.runCommand("prove", SHARD, ...flags, "--output", "proof.json");
    return readFile(join(cluster.directory, "proof.json"), "utf8");
  };
  const [tombstone] = verifyProof(await readProof(String(position)), cluster.trust).tombstones;
  assert.deepEqual([tombstone?.record.subject, tombstone?.authority], ["", []]);
  for (const { key, payload } of events) {
    const [event] = verifyHistory(await readProof("--key", key), cluster.trust, { key }).events;
    assert.equal(event?.record.data.includes(payload), key === "held");
  }
  await cluster.runCommand("export", SHARD, "export");
  await auditExport(join(cluster.directory, "export"), cluster.trust);
});
