import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { TransferDeadline } from "../src/deadline.js";
import { ChainlogError } from "../src/errors.js";
import { Endpoint } from "../src/transport.js";
import { Cluster, getReceipt, SHARD, throttleLinks } from "./cluster.js";

test("a page and a history arrive over a link that needs longer than the timeout", async (context) => {
  const cluster = await Cluster.start();
  context.after(() => cluster.stop());
  const event = { type: "scan", key: "large", payload: randomBytes(1_000_000) };
  const { position } = getReceipt(await cluster.createClient().createWriter(SHARD).appendEvents([event]));
  // In base64, the entry takes 28 s.
  await throttleLinks(context, cluster, { downloadBytesPerMs: 48 });
  // On a busy machine, a late probe or a replica that reports itself as slow would restart the transfer.
  const callMethod = Reflect.get(Endpoint.prototype, "callMethod");
  async function answerProbes(this: Endpoint, ...call: Parameters<typeof callMethod>) {
    const [method, { confirm }] = call;
    const isProbe = method === "AppendService/GetLeader" || (method === "ReadService/GetHead" && !confirm);
    if (isProbe) throw new ChainlogError("not_ready", "answered by the test");
    return callMethod.apply(this, call);
  }
  context.mock.method(Endpoint.prototype, "callMethod", answerProbes);
  const client = cluster.createClient({ timeoutMs: 20_000 });
  async function readPositions() {
    const positions = [];
    for await (const record of client.readShard(SHARD)) positions.push(record.position);
    return positions;
  }
  const [positions, history] = await Promise.all([readPositions(), client.getHistory(SHARD, event.key)]);
  assert.ok(positions.includes(position));
  assert.deepEqual(
    history.map((record) => record.position),
    [position],
  );
});

for (const [response, chunkSize, chunkCount, expectedSeconds] of [
  ["is absent", 0, 0, 10],
  ["arrives for 30 s", 16_000, 30, 40],
  ["arrives at half the minimum rate", 2000, Infinity, 20],
  ["never ends", 1 << 20, Infinity, 18],
] as const) {
  test(`a deadline of 10 s passes after ${expectedSeconds} s if the response ${response}`, (context) => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const deadline = new TransferDeadline(10_000);
    let seconds = 0;
    for (; !deadline.signal.aborted && seconds < 100; seconds++) {
      if (seconds < chunkCount) deadline.recordChunk(chunkSize, 1000);
      for (let tick = 0; tick < 100; tick++) context.mock.timers.tick(10);
    }
    assert.ok(Math.abs(seconds - expectedSeconds) <= 2, `it passed after ${seconds} s`);
  });
}
