import { type Decoder, encodeBytes, encodeInt64, encodeList, encodeUint8, KEY_SIZE } from "./encoding.js";

/** The permission bits of a grant. */
export const Permission = { append: 1, read: 2, grant: 4, erase: 8, attest: 16, configure: 32, readOwn: 64 } as const;
const ALL_PERMISSIONS = 127;
const PARTY_MARKER = 0;
const MAX_DEPTH = 32;

/** The keys of a grant, of which `threshold` must sign. Only grant 0 can have more than one. */
export interface KeySet {
  threshold: number;
  keys: Buffer[];
}

/** The holder and scope of a grant. */
export interface GrantFields extends KeySet {
  subject: string;
  /** The party for which the holder acts, if any. */
  party?: string;
  permissions: number;
  typePrefixes: string[];
  /** Unix microseconds, or 0 for never. */
  expiresAt: bigint;
  depth: number;
}

/** Returns the fields of grant 0. */
export function createRootFields(roots: KeySet): GrantFields {
  const scope = { permissions: ALL_PERMISSIONS, typePrefixes: [], expiresAt: 0n, depth: MAX_DEPTH + 1 };
  return { ...roots, subject: "root", ...scope };
}

/** Reports whether `keys` are in strictly ascending order. */
export function isAscending(keys: readonly Buffer[]): boolean {
  return keys.every((key, index) => (keys[index - 1]?.compare(key) ?? -1) < 0);
}

/** Decodes one `key` as a key set. */
export function decodeSingleKey(decoder: Decoder): KeySet {
  return { threshold: 1, keys: [decoder.readFixed(KEY_SIZE)] };
}

/** Decodes `roots`. */
export function decodeRoots(decoder: Decoder): KeySet {
  const threshold = decoder.readUint8();
  const keys = decoder.readList(() => decoder.readFixed(KEY_SIZE), 1, 16);
  decoder.ensure(threshold >= 1 && threshold <= keys.length, `threshold ${threshold} of ${keys.length} root keys`);
  decoder.ensure(isAscending(keys), "root keys are not strictly ascending");
  return { threshold, keys };
}

/** Encodes `roots`. */
export function encodeRoots(roots: KeySet): Buffer {
  return Buffer.concat([encodeUint8(roots.threshold), encodeList(roots.keys)]);
}

/** Reports whether two key sets have the same keys and threshold. */
export function isSameKeySet(first: KeySet, second: KeySet): boolean {
  return encodeRoots(first).equals(encodeRoots(second));
}

function decodePartyAndPermissions(decoder: Decoder): Pick<GrantFields, "party" | "permissions"> {
  const first = decoder.readUint8();
  const party = first === PARTY_MARKER ? decoder.readText(0, 128) : "";
  const permissions = first === PARTY_MARKER ? decoder.readUint8() : first;
  const fields = party === "" ? { permissions } : { party, permissions };
  decoder.ensure(hasPartyMarker(fields) === (first === PARTY_MARKER), `permissions ${permissions} in the wrong form`);
  return fields;
}

function hasPartyMarker(fields: Pick<GrantFields, "party" | "permissions">): boolean {
  return fields.party !== undefined || (fields.permissions & Permission.readOwn) !== 0;
}

/** Decodes `grant_fields`. */
export function decodeGrantFields(decoder: Decoder): GrantFields {
  const fields = {
    ...decodeSingleKey(decoder),
    subject: decoder.readText(1, 256),
    ...decodePartyAndPermissions(decoder),
    typePrefixes: decoder.readList(() => decoder.readText(1, 128), 0, 64),
    expiresAt: decoder.readInt64(),
    depth: decoder.readUint8(),
  };
  decoder.ensure(fields.permissions >= 1 && fields.permissions <= ALL_PERMISSIONS, `permissions ${fields.permissions}`);
  decoder.ensure(fields.expiresAt >= 0n, `negative expires_at ${fields.expiresAt}`);
  decoder.ensure(fields.depth <= MAX_DEPTH, `depth ${fields.depth}`);
  return fields;
}

/** Encodes `grant_fields`. */
export function encodeGrantFields(fields: GrantFields): Buffer {
  return Buffer.concat([
    ...fields.keys,
    encodeBytes(fields.subject),
    ...(hasPartyMarker(fields) ? [encodeUint8(PARTY_MARKER), encodeBytes(fields.party ?? "")] : []),
    encodeUint8(fields.permissions),
    encodeList(fields.typePrefixes.map(encodeBytes)),
    encodeInt64(fields.expiresAt),
    encodeUint8(fields.depth),
  ]);
}

/** Reports whether a grant has expired at `timestamp`. */
export function isExpired(fields: GrantFields, timestamp: bigint): boolean {
  return fields.expiresAt !== 0n && timestamp >= fields.expiresAt;
}

/** Reports whether a grant's type prefixes allow `type`. */
export function allowsType(grant: Pick<GrantFields, "typePrefixes">, type: string): boolean {
  return grant.typePrefixes.length === 0 || grant.typePrefixes.some((prefix) => type.startsWith(prefix));
}

/** Reports whether `inner` has no more authority than `outer`. */
export function isWithin(inner: GrantFields, outer: GrantFields): boolean {
  const canRead = (outer.permissions & Permission.read) !== 0;
  const permissions = outer.permissions | (canRead ? Permission.readOwn : 0);
  if ((inner.permissions & ~permissions) !== 0 || inner.depth > outer.depth) return false;
  const needsSameParty = outer.party !== undefined || ((inner.permissions & Permission.readOwn) !== 0 && !canRead);
  if (needsSameParty && inner.party !== outer.party) return false;
  if (outer.expiresAt !== 0n && (inner.expiresAt === 0n || inner.expiresAt > outer.expiresAt)) return false;
  if ((inner.permissions & Permission.append) === 0 || outer.typePrefixes.length === 0) return true;
  return inner.typePrefixes.length > 0 && inner.typePrefixes.every((prefix) => allowsType(outer, prefix));
}
