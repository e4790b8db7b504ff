import type { Request } from "./api.js";
import { SIGNATURE_SIZE } from "./signature.js";

// No entry starts with these bytes, so a node refuses a packed entry instead of saving it without its condition.
const PACKED_MARKER = 0xc0;
const PACKED_SUM_MARKER = 0xc1;
const PACKED_HEADER_SIZE = 11;

/** The condition of a signed entry. */
export interface SignedCondition {
  lastPosition: bigint;
  /** Whether `lastPosition` is a sum over a port and its country's shard, which each submission must resolve. */
  isSum: boolean;
  /** The signed entry with the same header and no events, which the shard saves if the condition fails. */
  fallback: Buffer;
}

/** Returns one buffer with `entry` and its condition, so that sending it again cannot omit the condition. */
export function packEntry(entry: Buffer, { lastPosition, isSum, fallback }: SignedCondition): Buffer {
  const header = Buffer.alloc(PACKED_HEADER_SIZE, isSum ? PACKED_SUM_MARKER : PACKED_MARKER);
  header.writeUInt16BE(fallback.length, header.writeBigUInt64BE(lastPosition, 1));
  return Buffer.concat([header, fallback, entry]);
}

/** Takes the result of `packEntry`, or an unconditional entry. */
export function unpackEntry(data: Buffer): { entry: Buffer; condition?: SignedCondition } {
  const isSum = data[0] === PACKED_SUM_MARKER;
  if ((!isSum && data[0] !== PACKED_MARKER) || data.length < PACKED_HEADER_SIZE) return { entry: data };
  const end = PACKED_HEADER_SIZE + data.readUInt16BE(PACKED_HEADER_SIZE - 2);
  const condition = { lastPosition: data.readBigUInt64BE(1), isSum, fallback: data.subarray(PACKED_HEADER_SIZE, end) };
  return { entry: data.subarray(end), condition };
}

/** Returns the body of the call of `AppendService/Append`. */
export function buildAppendRequest(shard: string, entry: Buffer, condition?: SignedCondition): Request {
  if (!condition) return { shard, entries: [entry.toString("base64")] };
  const conditionalEntry = {
    entry: entry.toString("base64"),
    ifLastPosition: condition.lastPosition,
    fallbackSignature: condition.fallback.subarray(-SIGNATURE_SIZE).toString("base64"),
  };
  return { shard, conditionalEntries: [conditionalEntry] };
}
