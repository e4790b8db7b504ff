import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ChainlogError } from "../src/errors.js";
import { Endpoint } from "../src/transport.js";
import { Cluster, getReceipt, SHARD, TIMEOUT_MS } from "./cluster.js";

const cluster = await Cluster.start();
const restartedNodes: ChildProcess[] = [];
after(async () => {
  for (const node of restartedNodes) if (node.kill("SIGKILL")) await once(node, "exit");
  await cluster.stop();
});
await cluster.runCommand("shard", "create", "nl", "--grants-from", SHARD);

const events = [{ type: "scanned", key: "box", payload: "null" }];
const callMethod = Reflect.get(Endpoint.prototype, "callMethod");

/** Loses every disk, and resumes the country from the directory `backup`. */
async function restoreCountry(): Promise<void> {
  for (const { pid } of cluster.nodes) process.kill(pid, "SIGKILL");
  for (const prefix of ["owners", "tails"])
    await rm(join(cluster.directory, ".chainlog/objects/nl", prefix), { recursive: true, force: true, maxRetries: 10 });
  for (const { data_directory: dataDirectory } of cluster.nodes) {
    const flags = ["--config", join(dirname(dataDirectory), "node.json")];
    await rm(dataDirectory, { recursive: true, maxRetries: 10 });
    const runBinary = (...commandArguments: string[]) =>
      spawn(join(cluster.directory, "chainlog"), commandArguments, { cwd: cluster.directory, stdio: "ignore" });
    assert.deepEqual(await once(runBinary("restore", "nl/*", "backup", ...flags), "exit"), [0, null]);
    restartedNodes.push(runBinary("serve", ...flags));
  }
  // A recovery refuses while a node does not answer yet.
  const recovery = ["recover", "nl/*", "--head", "backup/heads"];
  for (const deadline = Date.now() + TIMEOUT_MS; Date.now() < deadline;) {
    if ((await cluster.tryCommand(...recovery)).exitCode === 0) return;
    await sleep(100);
  }
  await cluster.runCommand(...recovery);
}

test("a writer leaves a failed country's shard for its open port", async (context) => {
  const writer = cluster.createClient().createWriter("nl/dzl");
  getReceipt(await writer.appendEvents(events));
  await cluster.runCommand("shard", "create", "nl/dzl");
  context.mock.method(
    Endpoint.prototype,
    "callMethod",
    async function (this: Endpoint, ...call: Parameters<typeof callMethod>) {
      if ((call[1] as { shard?: string }).shard === "nl") throw new ChainlogError("invalid_argument", "nl has failed");
      return callMethod.apply(this, call);
    },
  );
  assert.equal((await writer.appendEvents(events)).outcome, "unknown");
  const result = await writer.appendEvents(events);
  assert.equal(result.outcome === "saved" && result.shard, "nl/dzl");
});

test("a key without a grant does not fail the condition of an entry that it submits", async (context) => {
  const { key } = await cluster.createGrantedKey("job", "read");
  const client = cluster.createClient();
  const mock = context.mock.method(
    Endpoint.prototype,
    "callMethod",
    async function (this: Endpoint, ...call: Parameters<typeof callMethod>) {
      if (call[0] === "AppendService/Append") throw new ChainlogError("invalid_argument", "the request is delayed");
      return callMethod.apply(this, call);
    },
  );
  const claim = [{ type: "claimed", key: "drum", payload: "null" }];
  const result = await client.createWriter("nl/dzl").appendEvents(claim, { ifLastPosition: 0n });
  mock.mock.restore();
  assert.ok(result.outcome === "unknown");
  assert.equal((await cluster.createClient({ key }).submitEntry("nl/dzl", result.entry)).outcome, "unknown");
  getReceipt(await client.submitEntry("nl/dzl", result.entry));
});

test("a client follows a port that a restore loses, and that opens again", async () => {
  await cluster.runCommand("backup", "nl/*", "backup");
  for (const port of ["nl/ams", "nl/vli", "nl/tnz"]) await cluster.runCommand("shard", "create", port);
  const [reader, writer] = [cluster.createClient(), cluster.createClient().createWriter("nl/ams")];
  getReceipt(await writer.appendEvents(events));
  await reader.getHead("nl/ams");
  await restoreCountry();
  await cluster.runCommand("shard", "create", "nl/ams");
  const { position } = getReceipt(await writer.appendEvents(events));
  assert.ok((await reader.getHead("nl/ams")).size >= position);
});
