import { z } from "zod";
import { encodeEventKey, KEY_SIZE } from "./encoding.js";
import { type EventBody, type EventStub, isStub, KEY_HASH_SIZE } from "./entry.js";
import { TombstoneIndex } from "./erasure.js";
import { ensure } from "./errors.js";
import { listSpellings } from "./identifier.js";
import { checkCosignatures, type Head, verifyHead, type WitnessPolicy } from "./head.js";
import { isAscending } from "./authority.js";
import { getCountry } from "./names.js";
import { checkListBounds, computeListDigest, matchesSelector, type PositionList } from "./positions.js";
import { acceptRecord, type ProvedEntry, provedRecordSchema, verifyRecord } from "./proof.js";
import { comparePositions, computeKeyHash, getKeyHash, hasValidSignatures } from "./record.js";
import type { Registry, Shard } from "./registry.js";
import { bytesSchema, createHexSchema, fileSchema, parseJson, positionSchema } from "./schemas.js";
import { verifySignature } from "./signature.js";
import { copyGrantPath, createInitialState } from "./state.js";
import { type Trust, verifyFileHead } from "./trust.js";
import { Verifier } from "./verifier.js";

const MAX_KEY_COUNT = 64;

const signaturesSchema = z.array(z.strictObject({ public_key: createHexSchema(KEY_SIZE), signature: bytesSchema }));
const keyHistorySchema = z.strictObject({
  key: bytesSchema.optional(),
  key_hash: createHexSchema(KEY_HASH_SIZE),
  lists: z.array(
    z.strictObject({ last_position: positionSchema, positions: z.array(positionSchema), signatures: signaturesSchema }),
  ),
});
const shardHistorySchema = z.strictObject({
  head: z.string(),
  keys: z.array(keyHistorySchema).min(1).max(MAX_KEY_COUNT),
  records: z.array(provedRecordSchema),
  authority_records: z.array(provedRecordSchema).min(1),
});
const historySchema = fileSchema.extend({
  format: z.literal("chainlog-history"),
  ...shardHistorySchema.shape,
  predecessor: shardHistorySchema.extend({ split: provedRecordSchema.optional() }).optional(),
});
type ShardHistory = z.infer<typeof shardHistorySchema>;

/**
 * Whether a file has all events of its keys. If not: it lacks the port's predecessor (`port_only`), the port has no split
 * to date the predecessor's head (`unordered`), or only `HistoryOptions.key` can link the shards' key hashes (`unlinked_keys`).
 */
export type Coverage = "complete" | "port_only" | "unordered" | "unlinked_keys";

/** The event at `index` of a proved entry. A stub that cites the entry's own position is omitted content. */
export interface HistoryEvent extends ProvedEntry {
  index: number;
  event: EventBody | EventStub;
}

/** What a history file shows. */
export interface VerifiedHistory {
  shard: string;
  head: Head;
  /** `key` is undefined if the file omits content. */
  keys: { key: Buffer | undefined; keyHash: Buffer }[];
  /** The head of the country's shard, if the file has a port's earlier events there. */
  predecessorHead: Head | undefined;
  coverage: Coverage;
  /** All events of the keys up to the heads, in order, the predecessor's first. */
  events: HistoryEvent[];
  /** All tombstones up to the head that name one of the keys. */
  tombstones: ProvedEntry[];
}

/** What a history file must satisfy beyond its format. */
export interface HistoryOptions extends WitnessPolicy {
  /** An event key whose history the file must have. It must list no position for any other. */
  key?: string | Uint8Array;
  /** Further spellings of `key`, whose events are accepted too. */
  otherSpellings?: readonly (string | Uint8Array)[];
  /** Accepts a port's file that lacks the earlier events in its country's shard. */
  allowPortOnly?: boolean;
}

function verifyListSignatures(shard: Shard, list: PositionList, signatures: z.infer<typeof signaturesSchema>): void {
  const digest = computeListDigest(list);
  const name = `the list of positions ${list.firstPosition} to ${list.lastPosition}`;
  const signers = signatures.map((line) => line.public_key);
  const areValid =
    isAscending(signers) && signatures.every((line) => verifySignature(line.public_key, digest, line.signature));
  ensure(areValid, "invalid_proof", `a signature of ${name} is invalid or out of order: an event may be missing`);
  const hasSigned = ({ key }: { key: Buffer }) => signers.some((signer) => signer.equals(key));
  const hasMajority = shard.replicaSets.some(
    ({ nodes, end }) => list.treeSize <= (end ?? list.treeSize) && nodes.filter(hasSigned).length * 2 > nodes.length,
  );
  ensure(hasMajority, "invalid_proof", `no majority of a replica set signed ${name}`);
}

function verifyKeyHistory(shard: Shard, head: Head, history: z.infer<typeof keyHistorySchema>): void {
  const { key, key_hash: keyHash, lists } = history;
  const name = `key hash ${keyHash.toString("hex")}`;
  ensure(!key || computeKeyHash(shard.id, key).equals(keyHash), "invalid_proof", `the key does not have the ${name}`);
  const scope = { shardId: shard.id, treeSize: head.size, root: head.root, selector: { keyHash } };
  let endPosition = 0n;
  for (const { last_position: lastPosition, positions, signatures } of lists) {
    const list = { ...scope, firstPosition: endPosition + 1n, lastPosition, positions };
    checkListBounds(list);
    verifyListSignatures(shard, list, signatures);
    endPosition = lastPosition;
  }
  ensure(
    endPosition === head.size,
    "invalid_proof",
    `the lists of ${name} end at ${endPosition}, expected ${head.size}`,
  );
}

function checkRecordPositions({ keys, records }: ShardHistory): void {
  const listed = new Set(keys.flatMap(({ lists }) => lists.flatMap(({ positions }) => positions)));
  for (const [index, position] of [...listed].sort(comparePositions).entries()) {
    ensure(records[index]?.position === position, "invalid_proof", "the entry is missing or out of order", position);
  }
  const extraPosition = records[listed.size]?.position;
  ensure(extraPosition === undefined, "invalid_proof", "the record is repeated or in no list", extraPosition);
}

/** Returns the file's records, after checking their inclusion and their signers' authority. */
function verifyRecords(shard: Shard, head: Head, file: ShardHistory): ProvedEntry[] {
  let previousPosition = 0n;
  for (const { position } of file.authority_records) {
    ensure(position > previousPosition, "invalid_proof", "the authority record is out of order", position);
    previousPosition = position;
  }
  const verifier = new Verifier(createInitialState(shard.id), true);
  const authorityRecords = new Set(file.authority_records);
  const entries: ProvedEntry[] = [];
  for (const proved of [...authorityRecords, ...file.records].sort((a, b) =>
    comparePositions(a.position, b.position),
  )) {
    const record = verifyRecord(shard, head, proved);
    const { entry, position } = record;
    const isExpected = authorityRecords.has(proved)
      ? ["genesis", "grant", "rotate", "hold_rule", "inherit"].includes(entry.fields.kind)
      : file.keys.some((key) => matchesSelector(shard.id, { keyHash: key.key_hash }, entry));
    ensure(isExpected, "invalid_proof", "the entry neither gives authority nor concerns one of the keys", position);
    const judged = acceptRecord(verifier, record);
    if (!authorityRecords.has(proved))
      entries.push({ shard: shard.name, record: judged, authority: copyGrantPath(verifier.state, entry.grant) });
  }
  return entries;
}

function indexTombstones(entries: readonly ProvedEntry[]): TombstoneIndex {
  const index = new TombstoneIndex();
  for (const { record } of entries) {
    if (record.entry?.fields.kind === "tombstone") index.addTombstone(record.position, record.entry.fields.targets);
  }
  return index;
}

/** Returns the keys' events, after checking that exactly the erased and the omitted events are stubs. */
function verifyEvents(shard: Shard, { keys }: ShardHistory, entries: readonly ProvedEntry[]): HistoryEvent[] {
  const tombstones = indexTombstones(entries);
  return entries.flatMap((proved) => {
    const { entry, position } = proved.record;
    return (entry?.fields.kind === "events" ? entry.fields.events : []).flatMap((event, index) => {
      const keyHash = getKeyHash(shard.id, event);
      const history = keys.find((key) => key.key_hash.equals(keyHash));
      const firstTombstone = tombstones.findTombstone({ keyHash, position, index });
      const expected = history ? (firstTombstone ?? (history.key ? 0n : position)) : position;
      const actual = isStub(event) ? event.erasedBy : 0n;
      ensure(
        actual === expected,
        "invalid_stub",
        `event ${index} has erased_by ${actual}, expected ${expected}`,
        position,
      );
      return history ? [{ ...proved, index, event }] : [];
    });
  });
}

function verifyShardHistory(shard: Shard, head: Head, file: ShardHistory, options: HistoryOptions) {
  const keys = file.keys.map(({ key, key_hash: keyHash }) => ({ key, keyHash }));
  ensure(isAscending(keys.map(({ keyHash }) => keyHash)), "invalid_proof", "the key hashes are out of order");
  ensure(new Set(keys.map(({ key }) => !key)).size === 1, "invalid_proof", "only some keys are omitted");
  if (options.key !== undefined) {
    const spellings = [options.key, ...(options.otherSpellings ?? [])];
    const expectedHashes = spellings.map((key) => computeKeyHash(shard.id, encodeEventKey(key)));
    const hasKeys = expectedHashes.every((expected) => keys.some(({ keyHash }) => keyHash.equals(expected)));
    ensure(hasKeys, "invalid_proof", "the file does not have the history of options.key or options.otherSpellings");
    expectedHashes.push(...listSpellings(options.key).map((key) => computeKeyHash(shard.id, key)));
    for (const { key_hash: keyHash, lists } of file.keys) {
      ensure(
        expectedHashes.some((expected) => keyHash.equals(expected)) ||
          lists.every(({ positions }) => positions.length === 0),
        "invalid_proof",
        `the file has entries of key hash ${keyHash.toString("hex")}, which is neither options.key nor in options.otherSpellings`,
      );
    }
  }
  for (const history of file.keys) verifyKeyHistory(shard, head, history);
  checkRecordPositions(file);
  const entries = verifyRecords(shard, head, file);
  const tombstones = entries.filter(({ record }) => record.entry?.fields.kind === "tombstone");
  return { shard: shard.name, head, keys, events: verifyEvents(shard, file, entries), tombstones };
}

/** Checks what ties the predecessor in `file` to its port, and returns the predecessor's history. */
function verifyPredecessor(registry: Registry, file: z.infer<typeof historySchema>, options: HistoryOptions) {
  const { predecessor } = file;
  const port = registry.getShard(file.shard);
  ensure(predecessor && registry.hasPredecessor(port.name), "invalid_proof", `${port.name} has no predecessor`);
  const country = registry.getShard(getCountry(port.name));
  const head = verifyHead(predecessor.head, country);
  checkCosignatures(head, registry, options);
  const formatKeys = ({ keys }: ShardHistory) =>
    keys
      .map(({ key }) => key?.toString("hex"))
      .sort()
      .join();
  ensure(formatKeys(file) === formatKeys(predecessor), "invalid_proof", "the predecessor has other keys");
  let coverage: Coverage = "unordered";
  if (predecessor.split) {
    const { entry, digest } = verifyRecord(country, head, predecessor.split);
    const { fields } = entry;
    const isOwnSplit = fields.kind === "split" && fields.port === port.name && fields.portId.equals(port.id);
    ensure(isOwnSplit && hasValidSignatures(entry, digest), "invalid_proof", `the split is not that of ${port.name}`);
    coverage = file.keys[0]?.key === undefined && options.key === undefined ? "unlinked_keys" : "complete";
  } else {
    ensure(!port.inherits, "invalid_proof", `the history is incomplete: it lacks the split of ${port.name}`);
  }
  return { ...verifyShardHistory(country, head, predecessor, options), coverage };
}

/** Verifies the text of a file from `chainlog prove --key`, with no network. */
export function verifyHistory(text: string, trust: Trust, options: HistoryOptions = {}): VerifiedHistory {
  const file = parseJson(text, historySchema, "invalid_proof");
  const { registry, shard, head } = verifyFileHead(trust, file, options);
  const own = verifyShardHistory(shard, head, file, options);
  if (!file.predecessor) {
    const isPortOnly = registry.hasPredecessor(shard.name);
    const detail = `the history is incomplete: it lacks shard ${getCountry(shard.name)}, which took the port's earlier events; see allowPortOnly`;
    ensure(!isPortOnly || options.allowPortOnly, "invalid_proof", detail);
    return { ...own, predecessorHead: undefined, coverage: isPortOnly ? "port_only" : "complete" };
  }
  const earlier = verifyPredecessor(registry, file, options);
  return {
    ...own,
    predecessorHead: earlier.head,
    coverage: earlier.coverage,
    events: [...earlier.events, ...own.events],
    tombstones: [...earlier.tombstones, ...own.tombstones],
  };
}
