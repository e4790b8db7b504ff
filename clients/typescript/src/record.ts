import {
  computeHash,
  Decoder,
  encodeBytes,
  encodeInt64,
  encodeList,
  encodeUint32,
  encodeVarint,
  HASH_SIZE,
} from "./encoding.js";
import {
  CONTINUES_FLAG,
  decodeEntry,
  type Entry,
  ENTRY_VERSION,
  type EventBody,
  type EventStub,
  type Header,
  isStub,
  KEY_HASH_SIZE,
  MAX_ENTRY_SIZE,
} from "./entry.js";
import { catchError, ChainlogError } from "./errors.js";
import { ensure } from "./errors.js";
import type { SigningKey } from "./keys.js";
import { verifySignature } from "./signature.js";

/** An encoded entry with the position and timestamp (Unix microseconds) that its shard gave it. */
export interface LogRecord {
  position: bigint;
  timestamp: bigint;
  data: Buffer;
}

/** A record with its hashes. `entry` is undefined if `data` is malformed. */
export interface HashedRecord extends LogRecord {
  entry: Entry | undefined;
  digest: Buffer;
  chainHash: Buffer;
}

/** A record whose entry is not malformed. */
export type DecodedRecord = HashedRecord & { entry: Entry };

/** Orders positions ascending. */
export const comparePositions = (first: bigint, second: bigint): number => Number(first - second);

/** Returns the ID of the shard that starts with the encoded entry `genesis`. */
export const computeShardId = (genesis: Buffer): Buffer => computeHash("CL1G", genesis);

/** Returns the permanent hash of an event key. */
export const computeKeyHash = (shardId: Buffer, key: Buffer): Buffer =>
  computeHash("CL1K", shardId, key).subarray(0, KEY_HASH_SIZE);

/** Returns the key hash of a body or a stub. */
export const getKeyHash = (shardId: Buffer, event: EventBody | EventStub): Buffer =>
  isStub(event) ? event.keyHash : computeKeyHash(shardId, event.key);

/** Returns the permanent hash of an event's content. */
export const computeCommitment = (event: EventBody): Buffer =>
  computeHash("CL1B", event.salt, encodeBytes(event.key), event.payload);

function encodePermanentFields(shardId: Buffer, events: readonly (EventBody | EventStub)[]): Buffer {
  const encodeEvent = (event: EventBody | EventStub) => {
    const commitment = isStub(event) ? event.commitment : computeCommitment(event);
    return Buffer.concat([encodeBytes(event.type), getKeyHash(shardId, event), commitment]);
  };
  return encodeList(events.map(encodeEvent));
}

/** Returns the digest that an entry's signers sign. */
export function computeDigest(shardId: Buffer, { fields, encodedHeader, encodedFields }: Entry): Buffer {
  const permanentFields = fields.kind === "events" ? encodePermanentFields(shardId, fields.events) : encodedFields;
  const scope = fields.kind === "genesis" || fields.kind === "revoke_key" ? Buffer.alloc(HASH_SIZE) : shardId;
  return computeHash("CL1D", scope, encodedHeader, permanentFields);
}

/** Reports whether every signature of `entry` is valid for `digest`. */
export function hasValidSignatures(entry: Entry, digest: Buffer): boolean {
  return entry.signatures.every(({ key, signature }) => verifySignature(key, digest, signature));
}

/** Decodes a record's entry and computes its digest and chain hash. */
export function hashRecord(shardId: Buffer, previousChainHash: Buffer, record: LogRecord): HashedRecord {
  const { position, timestamp, data } = record;
  const decoded = catchError(() => decodeEntry(data));
  const entry = decoded instanceof ChainlogError ? undefined : decoded;
  const digest = entry ? computeDigest(shardId, entry) : computeHash("CL1M", data);
  const signatures = encodeList(entry?.signatures.map(({ key, signature }) => Buffer.concat([key, signature])) ?? []);
  const context = [previousChainHash, encodeInt64(position), encodeInt64(timestamp)];
  return { position, timestamp, data, entry, digest, chainHash: computeHash("CL1C", ...context, digest, signatures) };
}

/** Splits a page into its records. */
export function decodePage(page: Buffer, firstPosition: bigint): LogRecord[] {
  const decoder = new Decoder(page, "corrupt_data");
  const records: LogRecord[] = [];
  for (let position = firstPosition; !decoder.isAtEnd; position++) {
    records.push({ position, timestamp: decoder.readInt64(), data: decoder.readBytes() });
  }
  return records;
}

/** Encodes and signs an `events` entry. It throws `malformed_entry` if a value exceeds its limit. */
export function signEvents(key: SigningKey, shardId: Buffer, header: Header, events: readonly EventBody[]): Buffer {
  const encodedHeader = Buffer.concat([
    Buffer.from([ENTRY_VERSION, header.continues ? 1 | CONTINUES_FLAG : 1]),
    encodeVarint(header.grant),
    Buffer.from([header.stream]),
    encodeVarint(header.sequence),
    encodeUint32(header.session),
  ]);
  const encodeEvent = (event: EventBody) =>
    Buffer.concat([
      encodeBytes(event.type),
      encodeVarint(0),
      event.salt,
      encodeBytes(event.key),
      encodeBytes(event.payload),
    ]);
  const digest = computeHash("CL1D", shardId, encodedHeader, encodePermanentFields(shardId, events));
  const signature = Buffer.concat([key.publicKey, key.signMessage(digest)]);
  const data = Buffer.concat([encodedHeader, encodeList(events.map(encodeEvent)), encodeList([signature])]);
  ensure(
    data.length <= MAX_ENTRY_SIZE,
    "entry_too_large",
    `the entry has ${data.length} bytes, and the limit is ${MAX_ENTRY_SIZE}`,
  );
  decodeEntry(data);
  return data;
}
