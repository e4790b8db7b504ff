import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { createCertificate } from "../src/certificate.js";
import { TransferDeadline } from "../src/deadline.js";
import { ChainlogError } from "../src/errors.js";
import { SigningKey } from "../src/keys.js";
import { closeWhenSilent } from "../src/liveness.js";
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

test("a read and a search continue with small pages if large ones are interrupted", async (context) => {
  const MAX_DELIVERED_SIZE = 100_000;
  const cluster = await Cluster.start();
  context.after(() => cluster.stop());
  const client = cluster.createClient();
  const writer = client.createWriter(SHARD);
  const expectedPositions = [];
  for (let index = 0; index < 20; index++) {
    const event = { type: "scan", key: "many", payload: randomBytes(10_000) };
    expectedPositions.push(getReceipt(await writer.appendEvents([event])).position);
  }
  const callMethod = Reflect.get(Endpoint.prototype, "callMethod");
  let interruptionCount = 0;
  async function interruptLargeResponses(this: Endpoint, ...call: Parameters<typeof callMethod>) {
    const [method, request, signal, onChunk] = call;
    let receivedSize = 0;
    return callMethod.call(this, method, request, signal, (size) => {
      onChunk?.(size, 0);
      // The limit applies before base64.
      if ((receivedSize += size * 0.75) <= MAX_DELIVERED_SIZE) return;
      interruptionCount++;
      throw new Error("aborted");
    });
  }
  context.mock.method(Endpoint.prototype, "callMethod", interruptLargeResponses);
  const positions = [];
  for await (const record of client.readShard(SHARD)) positions.push(record.position);
  assert.deepEqual(positions.slice(-expectedPositions.length), expectedPositions);
  assert.deepEqual(
    (await client.getHistory(SHARD, "many")).map((record) => record.position),
    expectedPositions,
  );
  assert.equal(interruptionCount, 2);
});

test("the idle timeout of a page includes the duration of a TLS record", async (context) => {
  const key = SigningKey.generate();
  const server = createServer({ key: key.exportPem(), cert: createCertificate(key) }, (_request, response) => {
    response.write("{");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const endpoint = Endpoint.createAnonymous(`127.0.0.1:${(server.address() as AddressInfo).port}`);
  context.after(() => {
    endpoint.close();
  });
  const startTime = performance.now();
  const call = endpoint.callMethod("ReadService/Read", {}, context.signal, () => undefined);
  await assert.rejects(call, { code: "unavailable" });
  assert.ok(performance.now() - startTime > 6000);
  assert.ok(endpoint.nextChunkDeadline > startTime);
});

test("a node is neither probed nor disconnected while its page arrives", async () => {
  const probing = new AbortController();
  const firstProbeTime = performance.now() + 2000;
  const probeTimes: number[] = [];
  const endpoint = {
    nextChunkDeadline: firstProbeTime,
    callMethod() {
      if (probeTimes.push(performance.now()) <= 2) this.nextChunkDeadline = performance.now();
      return new Promise(() => undefined);
    },
    close: () => {
      probing.abort();
    },
  };
  const other = { callMethod: () => Promise.resolve({}) } as unknown as Endpoint;
  await closeWhenSilent(endpoint as unknown as Endpoint, () => [other], SHARD, probing.signal);
  assert.equal(probeTimes.length, 3);
  assert.ok(Math.min(...probeTimes) >= firstProbeTime);
});
