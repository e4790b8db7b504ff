import {
  createRootFields,
  decodeGrantFields,
  decodeRoots,
  encodeGrantFields,
  encodeRoots,
  type GrantFields,
  isExpired,
} from "./authority.js";
import {
  Decoder,
  encodeBytes,
  encodeInt64,
  encodeList,
  encodeUint32,
  encodeUint8,
  encodeVarint,
  HASH_SIZE,
} from "./encoding.js";
import type { Genesis } from "./entry.js";
import { startHoldRule } from "./hold_rule.js";
import type { Revocation } from "./key_facts.js";
import { LegalHolds } from "./legal_holds.js";
import { Frontier } from "./merkle.js";
import { decodeShardName } from "./names.js";
import type { AcceptedSplit, Inheritance } from "./port_state.js";
import { decodeSections, encodeSections } from "./sections.js";

const STATE_VERSION = 1;

/** A grant in the verifier's state. Grant 0 has position 0 and the root keys. */
export interface Grant extends GrantFields {
  position: bigint;
  parent: bigint;
  /** The position of the revocation, or 0. */
  revokedAt: bigint;
  rotations: bigint[];
  /** For grant 0, the position of the entry that started the hold rule. Otherwise 0. */
  holdRulePosition: bigint;
  /** The keys that rotations have replaced, and how many of them precede the last rotation by an ancestor. */
  formerKeys: Buffer[];
  replacedKeyCount: number;
  /** For a flattened copy, the keys that control the ancestors of its original. */
  issuerKeys: Buffer[];
  streams: Map<number, { session: number; lastSequence: bigint }>;
}

/** Everything that a checkpoint hashes. */
export interface State {
  shardId: Buffer;
  shardName: string;
  chainHash: Buffer;
  frontier: Frontier;
  highestTimestamp: bigint;
  checkpointCount: bigint;
  lastCheckpointPosition: bigint;
  pendingSince: bigint;
  /** By position, and inserted in ascending order. */
  grants: Map<bigint, Grant>;
  registryEntries: { position: bigint; data: Buffer }[];
  isTrackingKeys: boolean;
  /** By digest in hex, and inserted in the order of their acceptance. */
  revocations: Map<string, Revocation>;
  /** By account in hex. Set from the final backfill on. */
  charges?: Map<string, bigint>;
  splits: AcceptedSplit[];
  legalHolds: LegalHolds;
  /** Set if the genesis names a predecessor. */
  inheritance?: Inheritance;
  /** The encoded fields of the accepted epochs, if there are any. */
  epochs?: Buffer[];
}

/** Returns the state before position 1. */
export function createInitialState(shardId: Buffer): State {
  return {
    shardId,
    shardName: "",
    chainHash: shardId,
    frontier: new Frontier(),
    highestTimestamp: 0n,
    checkpointCount: 0n,
    lastCheckpointPosition: 0n,
    pendingSince: 0n,
    grants: new Map(),
    registryEntries: [],
    isTrackingKeys: false,
    revocations: new Map(),
    splits: [],
    legalHolds: new LegalHolds(),
  };
}

/** Returns a grant that has not been used, rotated or revoked. */
export function createGrant(fields: GrantFields, position: bigint, parent: bigint): Grant {
  return {
    ...fields,
    position,
    parent,
    revokedAt: 0n,
    rotations: [],
    holdRulePosition: 0n,
    formerKeys: [],
    replacedKeyCount: 0,
    issuerKeys: [],
    streams: new Map(),
  };
}

/** Returns grant 0 as `genesis`, which is at `position`, defines it. */
export function createRootGrant(genesis: Genesis, position: bigint): Grant {
  const root = createGrant(createRootFields(genesis.roots), 0n, 0n);
  if (genesis.hasHoldRule) startHoldRule(root, position);
  return root;
}

/** Reports whether a grant is neither revoked nor expired at `timestamp`. */
export const isLive = (grant: Grant, timestamp: bigint): boolean =>
  grant.revokedAt === 0n && !isExpired(grant, timestamp);

/** Removes the grants that are not live at `timestamp`. */
export function pruneGrants(state: State, timestamp: bigint): void {
  for (const grant of state.grants.values()) {
    if (!isLive(grant, timestamp)) state.grants.delete(grant.position);
  }
}

/** Returns the grant at `position` followed by its ancestors, or nothing if it is not in `state`. */
export function getGrantPath(state: State, position: bigint): Grant[] {
  const grant = state.grants.get(position);
  if (!grant) return [];
  return position === 0n ? [grant] : [grant, ...getGrantPath(state, grant.parent)];
}

/** Reports whether the parent of `grant` is a child of the root keys. */
export const isFromOperator = (state: State, grant: Grant): boolean => getGrantPath(state, grant.position).length === 3;

/** Reports whether a backfill may still record `grant` as a flattened copy. */
export const acceptsIssuerKeys = (state: State, grant: Grant): boolean =>
  isFromOperator(state, grant) && !state.charges && grant.issuerKeys.length === 0;

/** Returns a copy of `getGrantPath` that later revocations and rotations do not change. */
export function copyGrantPath(state: State, position: bigint): Grant[] {
  return getGrantPath(state, position).map((grant) => ({ ...grant, rotations: [...grant.rotations] }));
}

/** Encodes a `grant_state`. */
export function encodeGrantState(grant: Grant): Buffer {
  const fields =
    grant.position === 0n
      ? [encodeRoots(grant)]
      : [encodeVarint(grant.parent), encodeGrantFields(grant), encodeVarint(grant.revokedAt)];
  const holdRule = grant.holdRulePosition === 0n ? [] : [encodeVarint(grant.holdRulePosition)];
  return Buffer.concat([
    encodeVarint(grant.position),
    ...fields,
    encodeList(grant.rotations.map(encodeVarint)),
    ...holdRule,
  ]);
}

/** Decodes a `grant_state`, which has no streams. */
export function decodeGrantState(data: Buffer): Grant {
  const decoder = new Decoder(data, "invalid_state");
  const position = decoder.readVarint();
  const parent = position === 0n ? 0n : decoder.readVarint();
  decoder.ensure(position === 0n || parent < position, `grant ${position} has the parent ${parent}`);
  const fields = position === 0n ? createRootFields(decodeRoots(decoder)) : decodeGrantFields(decoder);
  const grant = createGrant(fields, position, parent);
  if (position !== 0n) grant.revokedAt = decoder.readVarint();
  grant.rotations = decoder.readList(() => decoder.readVarint());
  if (position === 0n && !decoder.isAtEnd) {
    startHoldRule(grant, decoder.readVarint());
    decoder.ensure(grant.holdRulePosition !== 0n, "the hold rule's position is 0");
  }
  decoder.ensureEnd();
  return grant;
}

function encodeGrantWithStreams(grant: Grant): Buffer {
  const streams = [...grant.streams]
    .sort(([first], [second]) => first - second)
    .map(([number, { session, lastSequence }]) =>
      Buffer.concat([encodeUint8(number), encodeUint32(session), encodeVarint(lastSequence)]),
    );
  return Buffer.concat([encodeBytes(encodeGrantState(grant)), encodeList(streams)]);
}

function decodeGrantWithStreams(decoder: Decoder): [bigint, Grant] {
  const grant = decodeGrantState(decoder.readBytes());
  grant.streams = new Map(
    decoder.readList(() => [
      decoder.readUint8(),
      { session: decoder.readUint32(), lastSequence: decoder.readVarint() },
    ]),
  );
  return [grant.position, grant];
}

/** Encodes a `state`. */
export function encodeState(state: State): Buffer {
  return Buffer.concat([
    encodeUint8(STATE_VERSION),
    state.shardId,
    encodeBytes(state.shardName),
    state.chainHash,
    encodeBytes(state.frontier.encode()),
    encodeInt64(state.highestTimestamp),
    encodeVarint(state.checkpointCount),
    encodeVarint(state.lastCheckpointPosition),
    encodeInt64(state.pendingSince),
    encodeList([...state.grants.values()].map(encodeGrantWithStreams)),
    encodeList(
      state.registryEntries.map((item) => Buffer.concat([encodeVarint(item.position), encodeBytes(item.data)])),
    ),
    encodeSections(state),
  ]);
}

/** Decodes a `state`. It is untrusted until the checkpoint after it is accepted under a valid head. */
export function decodeState(data: Buffer): State {
  const decoder = new Decoder(data, "invalid_state");
  decoder.ensure(decoder.readUint8() === STATE_VERSION, `version is not ${STATE_VERSION}`);
  const state: State = {
    shardId: decoder.readFixed(HASH_SIZE),
    shardName: decodeShardName(decoder),
    chainHash: decoder.readFixed(HASH_SIZE),
    frontier: Frontier.decode(new Decoder(decoder.readBytes(), "invalid_state")),
    highestTimestamp: decoder.readInt64(),
    checkpointCount: decoder.readVarint(),
    lastCheckpointPosition: decoder.readVarint(),
    pendingSince: decoder.readInt64(),
    grants: new Map(decoder.readList(() => decodeGrantWithStreams(decoder))),
    registryEntries: decoder.readList(() => ({ position: decoder.readVarint(), data: decoder.readBytes() })),
    isTrackingKeys: false,
    revocations: new Map(),
    splits: [],
    legalHolds: new LegalHolds(),
  };
  decodeSections(state, decoder);
  decoder.ensure(encodeState(state).equals(data), "non-canonical encoding");
  return state;
}
