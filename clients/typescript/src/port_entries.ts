import { type Decoder, HASH_SIZE } from "./encoding.js";
import type { Entry } from "./entry.js";
import { decodeShardName, isPort } from "./names.js";
import type { LogRecord } from "./record.js";

/** The kind byte of an `inherit` entry. */
export const INHERIT_KIND = 11;
const MAX_PATH_LENGTH = 64;

/** The fields of a `split`. */
export interface Split {
  kind: "split";
  port: string;
  portId: Buffer;
}

/** A record with the proof that ties it to a head. */
export interface IncludedRecord extends LogRecord {
  previousChainHash: Buffer;
  inclusionPath: Buffer[];
}

/** The predecessor's genesis, grant, rotation or hold rule. `signerGrant` and `targetGrant` are positions in the port. */
export interface InheritedRecord extends LogRecord {
  shardId: Buffer;
  entry: Entry;
  revokedAt: bigint;
  signerGrant: bigint;
  targetGrant: bigint;
}

/** The fields of an `inherit` entry. */
export type Inherit = { kind: "inherit"; stateHash: Buffer; index: bigint } & (
  | { part: "start"; head: Buffer; split: IncludedRecord; checkpoint: IncludedRecord }
  | { part: "record"; record: InheritedRecord }
  | { part: "fact"; fact: Buffer }
  | { part: "state"; state: Buffer }
  | { part: "end"; splitPosition: bigint; epochNumber: bigint; holdRuleIndex: bigint }
);

/** Decodes the fields of a `split`. */
export function decodeSplit(decoder: Decoder): Split {
  const port = decodeShardName(decoder);
  decoder.ensure(isPort(port), `split of ${port}`);
  return { kind: "split", port, portId: decoder.readFixed(HASH_SIZE) };
}

function decodeRecord(decoder: Decoder): LogRecord {
  return { position: decoder.readVarint(), timestamp: decoder.readInt64(), data: decoder.readBytes() };
}

function decodeIncludedRecord(decoder: Decoder): IncludedRecord {
  const readHash = () => decoder.readFixed(HASH_SIZE);
  return {
    ...decodeRecord(decoder),
    previousChainHash: readHash(),
    inclusionPath: decoder.readList(readHash, 0, MAX_PATH_LENGTH),
  };
}

function decodeInheritedRecord(decoder: Decoder, decodeEntry: (data: Buffer) => Entry): InheritedRecord {
  const shardId = decoder.readFixed(HASH_SIZE);
  const record = decodeRecord(decoder);
  // This bounds the recursion of decodeEntry.
  decoder.ensure(((record.data[1] ?? 0) & 0x7f) !== INHERIT_KIND, "an inherited inherit entry");
  const entry = decodeEntry(record.data);
  decoder.ensure(
    ["genesis", "grant", "rotate", "hold_rule"].includes(entry.fields.kind),
    `an inherited ${entry.fields.kind}`,
  );
  return {
    ...record,
    shardId,
    entry,
    revokedAt: decoder.readVarint(),
    signerGrant: decoder.readVarint(),
    targetGrant: decoder.readVarint(),
  };
}

/** Decodes the fields of an `inherit` entry. */
export function decodeInherit(decoder: Decoder, decodeEntry: (data: Buffer) => Entry): Inherit {
  const common = { kind: "inherit" as const, stateHash: decoder.readFixed(HASH_SIZE), index: decoder.readVarint() };
  const part = decoder.readUint8();
  decoder.ensure(
    part >= 1 && part <= 6 && (part === 1) === (common.index === 0n),
    `part ${part} with index ${common.index}`,
  );
  switch (part) {
    case 1:
      return {
        ...common,
        part: "start",
        head: decoder.readBytes(),
        split: decodeIncludedRecord(decoder),
        checkpoint: decodeIncludedRecord(decoder),
      };
    case 2:
      return { ...common, part: "record", record: decodeInheritedRecord(decoder, decodeEntry) };
    case 3:
      return { ...common, part: "fact", fact: decoder.readBytes(1) };
    case 5:
      return { ...common, part: "state", state: decoder.readBytes(1) };
    default: {
      const holdRuleIndex = part === 6 ? decoder.readVarint() : 0n;
      decoder.ensure(part !== 6 || holdRuleIndex !== 0n, "the index of the inherited hold rule is 0");
      return {
        ...common,
        part: "end",
        holdRuleIndex,
        splitPosition: decoder.readVarint(),
        epochNumber: decoder.readVarint(),
      };
    }
  }
}
