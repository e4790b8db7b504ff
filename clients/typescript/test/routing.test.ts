import assert from "node:assert/strict";
import { test } from "node:test";
import type { Country } from "../src/country.js";
import { ChainlogError } from "../src/errors.js";
import { findRoute } from "../src/routing.js";

function findRouteOfPortWithoutShard(featureLevel: number) {
  const getRegistry = (shard: string) =>
    shard === "nl" ? Promise.resolve({ featureLevel }) : Promise.reject(new ChainlogError("unknown_shard", shard));
  return findRoute({ getRegistry } as unknown as Country, "nl/ams", new AbortController().signal);
}

test("a port's events go to its country's shard only if the port cannot open without a split", async () => {
  assert.deepEqual(await findRouteOfPortWithoutShard(2), { shard: "nl", forPort: "nl/ams" });
  await assert.rejects(findRouteOfPortWithoutShard(1), { code: "unknown_shard", message: /upgrade finalize/ });
});
