import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { z } from "zod";
import { Decoder, HASH_SIZE } from "./encoding.js";
import { getErasureClaims } from "./erasure.js";
import { catchError, ChainlogError, ensure } from "./errors.js";
import { type Head, verifyHead, verifyKeptHead, type WitnessPolicy } from "./head.js";
import { verifyInheritedHead } from "./inheritance.js";
import { decodePage, type HashedRecord } from "./record.js";
import type { Shard } from "./registry.js";
import { Replay } from "./replay.js";
import { fileSchema, parseJson, positionSchema } from "./schemas.js";
import { createInitialState, decodeState, encodeState } from "./state.js";
import { type Trust, verifyFileHead } from "./trust.js";

const BUCKET_SIZE = 1n << 20n;
const PAGE_FILE_VERSION = 1;

const manifestSchema = fileSchema.extend({
  format: z.literal("chainlog-export"),
  first_position: positionSchema,
  head: z.string(),
});

/** What an audit requires besides a valid log. */
export interface AuditOptions extends WitnessPolicy {
  /** Heads from earlier, which the log must extend. None may be before the audit's first position. */
  knownHeads?: string[];
  /** The position of the checkpoint at which to start. Without it, the export must start at the genesis. */
  fromCheckpoint?: bigint;
}

/** The result of an audit that passed. */
export interface AuditReport {
  shard: string;
  firstPosition: bigint;
  head: Head;
  /** The number of entries with all their content. */
  verifiedCount: number;
  /** The number of entries with at least one erased event. */
  erasedCount: number;
}

/** The decoded content of a page file. */
export interface PageFile {
  firstPosition: bigint;
  head: string;
  consistencyProof: Buffer[];
  chainHashes: Buffer[];
  page: Buffer;
}

const formatPosition = (position: bigint) => position.toString().padStart(20, "0");

/** Returns the path of the page file that starts at `position`. */
export function getPagePath(directory: string, position: bigint): string {
  const bucket = formatPosition(position - (position % BUCKET_SIZE));
  return join(directory, "records", bucket, `${formatPosition(position)}.page`);
}

/** Returns the path of the state before the checkpoint at `position`. */
export function getStatePath(directory: string, position: bigint): string {
  return join(directory, "checkpoints", `${formatPosition(position)}.state`);
}

/** Decodes a `page_file`. */
export function decodePageFile(data: Buffer): PageFile {
  const decoder = new Decoder(data, "corrupt_data");
  decoder.ensure(decoder.readUint8() === PAGE_FILE_VERSION, `page file version is not ${PAGE_FILE_VERSION}`);
  const readHashes = () => decoder.readList(() => decoder.readFixed(HASH_SIZE));
  const file = {
    firstPosition: decoder.readVarint(),
    head: decoder.readText(),
    consistencyProof: readHashes(),
    chainHashes: readHashes(),
    page: decoder.readBytes(1),
  };
  decoder.ensureEnd();
  return file;
}

/** Runs `operation`, and gives `position` to an error that has none. */
function runAtPosition<T>(position: bigint, operation: () => T): T {
  const result = catchError(operation);
  if (result instanceof ChainlogError) throw new ChainlogError(result.code, result.detail, result.position ?? position);
  return result;
}

async function readRequiredFile(path: string, position: bigint): Promise<Buffer> {
  ensure(existsSync(path), "truncated", `${path} does not exist`, position);
  return readFile(path);
}

/** Returns the records of a page file, if they are the next ones of the signed history. */
function verifyPageFile(replay: Replay, shard: Shard, data: Buffer): HashedRecord[] {
  const file = decodePageFile(data);
  const head = verifyHead(file.head, shard);
  const records = replay.hashRecords(decodePage(file.page, file.firstPosition));
  const computedHashes = records.map(({ chainHash }) => chainHash);
  // The first difference between the two lists is the first altered position only if one of them is signed.
  const isSigned = (hashes: Buffer[]) => replay.isSignedExtension(hashes, head, file.consistencyProof);
  ensure(
    isSigned(computedHashes) || isSigned(file.chainHashes),
    "chain_mismatch",
    "the page does not hash to its head",
  );
  for (let index = 0; index < Math.max(records.length, file.chainHashes.length); index++) {
    const [computed, listed] = [computedHashes[index], file.chainHashes[index]];
    const position = file.firstPosition + BigInt(index);
    ensure(listed && computed?.equals(listed), "chain_mismatch", "the record differs from its chain hash", position);
  }
  return records;
}

async function startReplay(directory: string, shard: Shard, firstPosition: bigint): Promise<Replay> {
  if (firstPosition === 1n) return new Replay(createInitialState(shard.id));
  const data = await readRequiredFile(getStatePath(directory, firstPosition), firstPosition);
  return runAtPosition(firstPosition, () => {
    const state = decodeState(data);
    const isExpected = state.shardId.equals(shard.id) && state.frontier.size === firstPosition - 1n;
    ensure(isExpected, "invalid_state", "the state is of another shard or position");
    return new Replay(state);
  });
}

async function auditRecord(directory: string, replay: Replay, record: HashedRecord, report: AuditReport) {
  const { position } = record;
  const statePath = getStatePath(directory, position);
  const isStart = position === report.firstPosition && position !== 1n;
  ensure(position <= report.head.size, "chain_mismatch", "the page ends after the export's head", position);
  if (existsSync(statePath)) {
    ensure(record.entry?.fields.kind === "checkpoint", "invalid_state", `${statePath} has no checkpoint`, position);
    const isSameState = encodeState(replay.state).equals(await readFile(statePath));
    ensure(isSameState, "invalid_state", `${statePath} differs from the replayed state`, position);
  }
  const { verdict } = replay.applyRecord(record);
  const code = isStart ? "invalid_state" : "rejected_entry";
  ensure(verdict === "accepted", code, `the entry is rejected with ${verdict}`, position);
  if (getErasureClaims(record).length > 0) report.erasedCount++;
  else report.verifiedCount++;
}

/**
 * Audits a directory from `chainlog export`, with no network. It stops at the first failure, and throws a
 * ChainlogError whose `position` is the first bad one. A failure of export.json itself has no position.
 */
export async function auditExport(directory: string, trust: Trust, options: AuditOptions = {}): Promise<AuditReport> {
  const manifest = parseJson(await readFile(join(directory, "export.json"), "utf8"), manifestSchema, "invalid_proof");
  const { registry, shard, head } = verifyFileHead(trust, manifest, options);
  const exportStart = manifest.first_position;
  ensure(exportStart >= 1n && exportStart <= head.size, "invalid_proof", `first_position is ${exportStart}`);
  // Nothing signs first_position, so it never chooses the start.
  const firstPosition = options.fromCheckpoint ?? 1n;
  ensure(
    firstPosition >= exportStart && firstPosition <= head.size,
    "invalid_argument",
    `the export has positions ${exportStart} to ${head.size}, but the audit starts at ${firstPosition}; see fromCheckpoint`,
  );
  const replay = await startReplay(directory, shard, firstPosition);
  replay.expectHead(head);
  for (const note of options.knownHeads ?? []) replay.expectHead(verifyKeptHead(note, shard));

  const report = { shard: shard.name, firstPosition, head, verifiedCount: 0, erasedCount: 0 };
  while (replay.position < head.size) {
    const position = replay.position + 1n;
    const data = await readRequiredFile(getPagePath(directory, position), position);
    for (const record of runAtPosition(position, () => verifyPageFile(replay, shard, data))) {
      const isOverlapped = record.position > position && existsSync(getPagePath(directory, record.position));
      ensure(!isOverlapped, "chain_mismatch", "two page files cover the position", record.position);
      await auditRecord(directory, replay, record, report);
      verifyInheritedHead(registry, record);
    }
  }
  replay.checkComplete();
  return report;
}
