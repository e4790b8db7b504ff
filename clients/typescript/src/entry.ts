import {
  decodeGrantFields,
  decodeRoots,
  decodeSingleKey,
  type GrantFields,
  isAscending,
  type KeySet,
  Permission,
} from "./authority.js";
import { type Backfill, decodeBackfill } from "./backfill.js";
import { type Change, decodeChange } from "./changes.js";
import { Decoder, HASH_SIZE, KEY_SIZE } from "./encoding.js";
import { decodeEpoch, type Epoch } from "./epoch.js";
import { ChainlogError } from "./errors.js";
import { decodeHoldRule, type HoldRule } from "./hold_rule.js";
import { decodeLegalHold, type LegalHold, type LegalRelease } from "./legal_holds.js";
import { decodeShardName, getRegistryName, isPort } from "./names.js";
import { decodeInherit, decodeSplit, type Inherit, INHERIT_KIND, type Split } from "./port_entries.js";
import { SIGNATURE_SIZE } from "./signature.js";

/** The size in bytes of an event's salt. */
export const SALT_SIZE = 16;
/** The size in bytes of an event key's hash. */
export const KEY_HASH_SIZE = 16;
/** The version byte of an entry. */
export const ENTRY_VERSION = 1;
/** The bit of the kind byte that marks an entry as continuing its session. */
export const CONTINUES_FLAG = 0x80;
/** The limit of an encoded entry, in bytes. */
export const MAX_ENTRY_SIZE = 1 << 20;
const PREDECESSOR_CHANGE = 14;
const PROVE_FACTS_CHANGE = 17;
const HOLD_RULE_CHANGE = 18;
const MAX_LIST_LENGTH = 1000;

/** An event with its content. */
export interface EventBody {
  type: string;
  salt: Buffer;
  key: Buffer;
  payload: Buffer;
}

/** An event whose content is absent. `erasedBy` is the position of the tombstone that it cites. */
export interface EventStub {
  type: string;
  erasedBy: bigint;
  keyHash: Buffer;
  commitment: Buffer;
}

/** The `index` of a target that covers the events of its key up to its `position`. */
export const BOUNDED_INDEX = 65535;

/** What a tombstone erases: one event, every earlier event of the key if `position` is 0, or those up to `position`. */
export interface Target {
  keyHash: Buffer;
  position: bigint;
  index: number;
}

/** The fields of a genesis. */
export interface Genesis {
  kind: "genesis";
  shard: string;
  nonce: Buffer;
  roots: KeySet;
  creator: GrantFields;
  changes: Change[];
  /** The ID of the country's shard, if this is a port that inherits its authority. */
  predecessor: Buffer | undefined;
  /** Whether the shard starts as after its final backfill or, with a predecessor, opens only with proved facts. */
  provesFacts: boolean;
  /** Whether the shard starts with the hold rule. A port with a predecessor has that shard's rule instead. */
  hasHoldRule: boolean;
}

/** The fields of a key's revocation. `signer` is zero for the root keys, and `country` is empty for one shard. */
export interface RevokeKey {
  kind: "revoke_key";
  key: Buffer;
  signer: Buffer;
  country: string;
  scopeId: Buffer;
  nonce: Buffer;
  /** The keys that preceded `key` in some shard. The flattened copies that have one as an issuer key end too. */
  formerKeys: Buffer[];
}

/** The kind of an entry, with its fields. */
export type Fields =
  | { kind: "events"; events: (EventBody | EventStub)[] }
  | Genesis
  | RevokeKey
  | { kind: "reinstate"; revocation: Buffer }
  | { kind: "track_keys" }
  | Split
  | Inherit
  | Epoch
  | Backfill
  | HoldRule
  | LegalHold
  | LegalRelease
  | { kind: "grant"; grant: GrantFields }
  | { kind: "revoke"; target: bigint }
  | { kind: "rotate"; target: bigint; keySet: KeySet }
  | { kind: "tombstone"; targets: Target[]; hasLinks: boolean }
  | { kind: "attest"; checkpointPosition: bigint; viewName: string; viewVersion: number; manifestHash: Buffer }
  | { kind: "checkpoint"; stateHash: Buffer; grantCount: bigint; grantsRoot: Buffer }
  | { kind: "configure"; changes: Change[] };

/** The values of an entry's header. */
export interface Header {
  grant: bigint;
  stream: number;
  sequence: bigint;
  session: number;
  continues: boolean;
}

/** A decoded entry. Its buffers share memory with `data`. */
export interface Entry extends Header {
  data: Buffer;
  encodedHeader: Buffer;
  encodedFields: Buffer;
  fields: Fields;
  signatures: { key: Buffer; signature: Buffer }[];
}

/** Reports whether an event's content is absent. */
export const isStub = (event: EventBody | EventStub): event is EventStub => "erasedBy" in event;

/** Reports whether replicas derive entries of `kind`, which nobody signs. */
export const isDerived = (kind: Fields["kind"]): boolean =>
  kind === "checkpoint" || kind === "inherit" || kind === "epoch" || kind === "backfill";

/** Reports whether a grant, or the root keys, must authorize entries of `kind`. */
export const needsGrant = (kind: Fields["kind"]): boolean =>
  !["genesis", "revoke_key", "track_keys"].includes(kind) && !isDerived(kind);

function decodeEvents(decoder: Decoder): { fields: Fields; stubSize: number } {
  let stubSize = 0;
  const decodeEvent = (): EventBody | EventStub => {
    const type = decoder.readText(0, 128);
    const startOffset = decoder.offset;
    const erasedBy = decoder.readVarint();
    if (erasedBy === 0n) {
      return {
        type,
        salt: decoder.readFixed(SALT_SIZE),
        key: decoder.readBytes(1, 1024),
        payload: decoder.readBytes(),
      };
    }
    const stub = {
      type,
      erasedBy,
      keyHash: decoder.readFixed(KEY_HASH_SIZE),
      commitment: decoder.readFixed(HASH_SIZE),
    };
    stubSize += decoder.offset - startOffset;
    return stub;
  };
  const events = decoder.readList(decodeEvent, 0, MAX_LIST_LENGTH);
  return { fields: { kind: "events", events }, stubSize };
}

function decodeGenesisChanges(decoder: Decoder, shard: string) {
  const result: Pick<Genesis, "changes" | "predecessor" | "provesFacts" | "hasHoldRule"> = {
    changes: [],
    predecessor: undefined,
    provesFacts: false,
    hasHoldRule: false,
  };
  const decodeElement = () => {
    decoder.ensure(!result.provesFacts, `a change after type ${PROVE_FACTS_CHANGE}`);
    const type = decoder.readUint8();
    decoder.ensure(!result.hasHoldRule || type === PROVE_FACTS_CHANGE, `change type ${type} after the hold rule`);
    if (type === PROVE_FACTS_CHANGE) {
      result.provesFacts = true;
    } else if (type === HOLD_RULE_CHANGE) {
      result.hasHoldRule = true;
    } else if (type === PREDECESSOR_CHANGE && isPort(shard) && !result.predecessor) {
      result.predecessor = decoder.readFixed(HASH_SIZE);
      decoder.ensure(result.predecessor.some(Boolean), "a predecessor whose ID is zero");
    } else {
      decoder.ensure(shard === getRegistryName(shard), `change type ${type} outside a registry`);
      result.changes.push(decodeChange(decoder, type));
    }
  };
  decoder.readList(decodeElement, 0, MAX_LIST_LENGTH);
  return result;
}

function decodeGenesis(decoder: Decoder): Genesis {
  const shard = decodeShardName(decoder);
  const genesis: Genesis = {
    kind: "genesis",
    shard,
    nonce: decoder.readFixed(16),
    roots: decodeRoots(decoder),
    creator: decodeGrantFields(decoder),
    ...decodeGenesisChanges(decoder, shard),
  };
  const isCreatorValid = genesis.hasHoldRule || !(genesis.creator.permissions & Permission.hold);
  decoder.ensure(isCreatorValid, "the creator has the permission hold without the hold rule");
  return genesis;
}

function decodeTarget(decoder: Decoder): Target {
  const keyHash = decoder.readFixed(KEY_HASH_SIZE);
  const position = decoder.readVarint();
  const index = decoder.readUint16();
  const isValid = position === 0n ? index === 0 : index < MAX_LIST_LENGTH || index === BOUNDED_INDEX;
  decoder.ensure(isValid, `target index ${index}`);
  return { keyHash, position, index };
}

function decodeTombstone(decoder: Decoder): Fields {
  const readTargets = (minimum: number) => decoder.readList(() => decodeTarget(decoder), minimum, MAX_LIST_LENGTH);
  const first = readTargets(0);
  const hasLinks = first.length === 0;
  const targets = hasLinks ? readTargets(1) : first;
  const bounds = targets.filter(({ index }) => index === BOUNDED_INDEX).map(({ position }) => position);
  decoder.ensure(new Set(bounds).size <= 1, "the bounded targets have several positions");
  return { kind: "tombstone", targets, hasLinks };
}

const MAX_REVOCATION_FORMER_KEY_COUNT = 64;

function decodeRevokeKey(decoder: Decoder): RevokeKey {
  const readKey = () => decoder.readFixed(KEY_SIZE);
  const firstKey = readKey();
  const formerKeys = firstKey.some(Boolean) ? [] : decoder.readList(readKey, 1, MAX_REVOCATION_FORMER_KEY_COUNT);
  const key = formerKeys.length === 0 ? firstKey : readKey();
  const signer = readKey();
  const country = decoder.readText(0, 2);
  decoder.ensure(key.some(Boolean), "the revoked key is zero");
  decoder.ensure(/^([a-z]{2})?$/.test(country), "the country is not two lowercase letters");
  return {
    kind: "revoke_key",
    key,
    signer,
    country,
    scopeId: decoder.readFixed(HASH_SIZE),
    nonce: decoder.readFixed(16),
    formerKeys,
  };
}

function decodeControlFields(decoder: Decoder, kind: number): Fields {
  switch (kind) {
    case 2:
      return decodeGenesis(decoder);
    case 3:
      return { kind: "grant", grant: decodeGrantFields(decoder) };
    case 4: {
      const target = decoder.readVarint();
      decoder.ensure(target !== 0n, "revocation of grant 0");
      return { kind: "revoke", target };
    }
    case 5: {
      const target = decoder.readVarint();
      return { kind: "rotate", target, keySet: target === 0n ? decodeRoots(decoder) : decodeSingleKey(decoder) };
    }
    case 6:
      return decodeTombstone(decoder);
    case 7:
      return {
        kind: "attest",
        checkpointPosition: decoder.readVarint(),
        viewName: decoder.readText(1, 256),
        viewVersion: decoder.readUint32(),
        manifestHash: decoder.readFixed(HASH_SIZE),
      };
    case 8:
      return {
        kind: "checkpoint",
        stateHash: decoder.readFixed(HASH_SIZE),
        grantCount: decoder.readVarint(),
        grantsRoot: decoder.readFixed(HASH_SIZE),
      };
    case 9:
      return { kind: "configure", changes: decoder.readList(() => decodeChange(decoder), 1, MAX_LIST_LENGTH) };
    case 10:
      return decodeSplit(decoder);
    case INHERIT_KIND:
      return decodeInherit(decoder, decodeEntry);
    case 12:
      return decodeRevokeKey(decoder);
    case 13:
      return { kind: "reinstate", revocation: decoder.readFixed(HASH_SIZE) };
    case 15:
      return { kind: "track_keys" };
    case 16:
      return decodeBackfill(decoder);
    case 17:
      return decodeHoldRule(decoder);
    case 18:
      return decodeLegalHold(decoder);
    case 19:
      return { kind: "legal_release", caseName: decoder.readText(1, 256) };
    case 14:
      return decodeEpoch(decoder);
    default:
      throw new ChainlogError("malformed_entry", `unknown kind ${kind}`);
  }
}

function decodeSignatures(decoder: Decoder, kind: Fields["kind"], grant: bigint): Entry["signatures"] {
  const decodeSignature = () => ({ key: decoder.readFixed(KEY_SIZE), signature: decoder.readFixed(SIGNATURE_SIZE) });
  if (isDerived(kind) || kind === "track_keys") return decoder.readList(decodeSignature, 0, 0);
  const signatures = decoder.readList(decodeSignature, 1, kind === "genesis" || grant !== 0n ? 1 : 16);
  decoder.ensure(isAscending(signatures.map(({ key }) => key)), "signature keys are not strictly ascending");
  return signatures;
}

/** Decodes an entry, or throws `malformed_entry`. It checks no signature. */
export function decodeEntry(data: Buffer): Entry {
  const decoder = new Decoder(data, "malformed_entry");
  decoder.ensure(decoder.readUint8() === ENTRY_VERSION, `version is not ${ENTRY_VERSION}`);
  const kindByte = decoder.readUint8();
  const kind = kindByte & ~CONTINUES_FLAG;
  const header: Header = {
    continues: kind !== kindByte,
    grant: decoder.readVarint(),
    stream: decoder.readUint8(),
    sequence: decoder.readVarint(),
    session: decoder.readUint32(),
  };
  const encodedHeader = data.subarray(0, decoder.offset);
  const { fields, stubSize } =
    kind === 1 ? decodeEvents(decoder) : { fields: decodeControlFields(decoder, kind), stubSize: 0 };
  const encodedFields = data.subarray(encodedHeader.length, decoder.offset);
  if (!needsGrant(fields.kind)) {
    decoder.ensure(!Object.values(header).some(Boolean), `nonzero header field in a ${fields.kind}`);
  } else {
    const usesNoStream = fields.kind === "split" && header.stream === 0 && header.session === 0 && !header.continues;
    decoder.ensure(header.sequence !== 0n || usesNoStream, "sequence 0");
  }
  const signatures = decodeSignatures(decoder, fields.kind, header.grant);
  decoder.ensureEnd();
  decoder.ensure(data.length - stubSize <= MAX_ENTRY_SIZE, `entry exceeds ${MAX_ENTRY_SIZE} bytes`);
  return { ...header, data, encodedHeader, encodedFields, fields, signatures };
}
