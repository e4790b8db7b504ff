import assert from "node:assert/strict";
import { verifyHead } from "../src/head.js";
import type { Registry } from "../src/registry.js";
import { Replay } from "../src/replay.js";
import { createInitialState, decodeState, encodeState } from "../src/state.js";

export type Strings<Key extends string> = Record<Key, string>;
export type Numbers<Key extends string> = Record<Key, number>;
export type RecordVector = Numbers<"position" | "timestamp"> &
  Strings<"entry" | "kind" | "digest" | "chain_hash" | "root" | "subject" | "verdict">;
export type LogVector = Strings<"name" | "shard_id" | "state" | "head"> & { records: RecordVector[] };

export const decodeHex = (text: string) => Buffer.from(text, "hex");
export const decodeRecord = ({ position, timestamp, entry }: RecordVector) => ({
  position: BigInt(position),
  timestamp: BigInt(timestamp),
  data: decodeHex(entry),
});

/** Applies the record `expected`, and checks its hashes and verdict. */
export function checkRecord(replay: Replay, expected: RecordVector): void {
  const [record] = replay.hashRecords([decodeRecord(expected)]).map((hashed) => replay.applyRecord(hashed));
  assert.ok(record);
  const actual = {
    ...expected,
    kind: record.entry?.fields.kind ?? "malformed",
    digest: record.digest.toString("hex"),
    chain_hash: record.chainHash.toString("hex"),
    root: replay.state.frontier.root.toString("hex"),
    subject: record.subject,
    verdict: record.verdict,
  };
  assert.deepEqual(actual, expected);
}

/** Checks the hashes, verdicts and state of `log`, from the decoded state before each record too. */
export function checkLog(log: LogVector, registry: Registry): void {
  const continuous = new Replay(createInitialState(decodeHex(log.shard_id)));
  continuous.expectHead(verifyHead(log.head, registry.getShard(log.name)));
  for (const record of log.records) {
    if (record.position > 1) checkRecord(new Replay(decodeState(encodeState(continuous.state))), record);
    checkRecord(continuous, record);
  }
  continuous.checkComplete();
  assert.equal(encodeState(continuous.state).toString("hex"), log.state);
}
