import assert from "node:assert/strict";
import { test } from "node:test";
import { selectPins } from "../src/pins.js";
import type { Registry } from "../src/registry.js";

test("a port without a shard has its own pins, or else those of its country's shard", () => {
  const registry = { getShard: () => ({ inherits: false }) } as unknown as Registry;
  const pins = ["nl", "nl/rtm"].map((shard) => ({ shard, issuer: "ab".repeat(32), subject: shard }));
  const listSubjects = (forPort: string) =>
    selectPins(pins, registry, { shard: "nl", forPort }).map(({ subject }) => subject);
  assert.deepEqual([listSubjects("nl/rtm"), listSubjects("nl/ams")], [["nl/rtm"], ["nl"]]);
});
