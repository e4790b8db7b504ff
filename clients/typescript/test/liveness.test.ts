import assert from "node:assert/strict";
import { syncBuiltinESMExports } from "node:module";
import { test, type TestContext } from "node:test";
import timers, { setImmediate as runPendingCallbacks } from "node:timers/promises";
import { closeWhenSilent } from "../src/liveness.js";
import type { Endpoint } from "../src/transport.js";

const DURATION_MS = 20_000;
const STEP_MS = 10;

/** Returns the virtual time at which `closeWhenSilent` first closes an endpoint with `latencyMs`, or undefined. */
async function measureCloseTime(context: TestContext, latencyMs: number, otherLatencyMs: number) {
  let timeMs = 0;
  const sleepers: { dueMs: number; resolve: () => void }[] = [];
  const sleepVirtually = (durationMs: number, value?: unknown) =>
    new Promise((resolve) => sleepers.push({ dueMs: timeMs + durationMs, resolve: resolve.bind(undefined, value) }));
  context.mock.method(performance, "now", () => timeMs);
  context.mock.method(timers, "setTimeout", sleepVirtually);
  syncBuiltinESMExports();
  const closeTimes: number[] = [];
  const createEndpoint = (delayMs: number) =>
    ({ callMethod: () => sleepVirtually(delayMs), close: () => closeTimes.push(timeMs) }) as unknown as Endpoint;
  const others = [createEndpoint(otherLatencyMs), createEndpoint(Infinity)];
  void closeWhenSilent(createEndpoint(latencyMs), () => others, "nl/rtm", new AbortController().signal);
  for (; timeMs <= DURATION_MS; timeMs += STEP_MS) {
    for (const { dueMs, resolve } of sleepers) if (dueMs <= timeMs) resolve();
    await runPendingCallbacks();
  }
  context.mock.restoreAll();
  syncBuiltinESMExports();
  return closeTimes[0];
}

test("a silent node is left after 1 s and five round trips to another", async (context) => {
  assert.equal(await measureCloseTime(context, Infinity, 10), 1050);
  assert.equal(await measureCloseTime(context, Infinity, 600), 4000);
});

test("a node is not left over a slow link, or if no other answers", async (context) => {
  assert.equal(await measureCloseTime(context, 2000, 600), undefined);
  assert.equal(await measureCloseTime(context, Infinity, Infinity), undefined);
});
