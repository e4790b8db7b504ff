import { setTimeout as sleep } from "node:timers/promises";
import { ChainlogError } from "./errors.js";
import type { Endpoint } from "./transport.js";

/** How long a call runs before its node is probed, and the least time that the node has to answer a probe. */
const PROBE_INTERVAL_MS = 500;

/** Resolves once the node sends any answer. */
async function probeNode(endpoint: Endpoint, shard: string, signal: AbortSignal): Promise<true> {
  await endpoint.callMethod("ReadService/GetHead", { shard }, signal).catch((error: unknown) => {
    if (!(error instanceof ChainlogError) || error.code === "unavailable") throw error;
  });
  return true;
}

/**
 * Fails the pending calls of `endpoint` if its node stops answering before `signal` aborts. A slow link delays every
 * node alike, so a node counts as silent only if it takes much longer over a probe than one of `listOthers`.
 */
export async function closeWhenSilent(
  endpoint: Endpoint,
  listOthers: () => Endpoint[],
  shard: string,
  signal: AbortSignal,
): Promise<void> {
  while (!signal.aborted) {
    try {
      await sleep(PROBE_INTERVAL_MS, undefined, { signal });
      const startTime = performance.now();
      // The chunks of a page show that the node answers, and probes would compete with them on a slow link.
      if (startTime < endpoint.nextChunkDeadline) continue;
      const hasAnswered = probeNode(endpoint, shard, signal).catch(() => false);
      await Promise.any(listOthers().map((other) => probeNode(other, shard, signal)));
      const timeoutMs = PROBE_INTERVAL_MS + 4 * (performance.now() - startTime);
      if (await Promise.race([hasAnswered, sleep(timeoutMs, false, { signal })])) continue;
      signal.throwIfAborted();
      if (endpoint.nextChunkDeadline < startTime) endpoint.close();
    } catch {
      // Either `signal` has aborted, or no other node answers and could take the call.
    }
  }
}

/** Resolves with the node that a slow replica proposes in its place, or with "" once `signal` aborts. */
export async function waitForFasterReplica(endpoint: Endpoint, shard: string, signal: AbortSignal): Promise<string> {
  while (!signal.aborted) {
    try {
      await sleep(PROBE_INTERVAL_MS, undefined, { signal });
      const { moveTo } = await endpoint.callMethod("AppendService/GetLeader", { shard }, signal);
      if (moveTo) return moveTo;
    } catch {
      // Either `signal` has aborted, or closeWhenSilent handles the node.
    }
  }
  return "";
}
