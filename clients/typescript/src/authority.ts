import { type Decoder, encodeBytes, encodeInt64, encodeList, encodeUint8, encodeVarint, KEY_SIZE } from "./encoding.js";

/** The permission bits of a grant. */
export const Permission = {
  append: 1,
  read: 2,
  grant: 4,
  erase: 8,
  attest: 16,
  configure: 32,
  hold: 64,
  readOwn: 128,
  legalHold: 256,
} as const;
/** The permissions that every shard has. Any other set has the long encoding. */
const ALL_PERMISSIONS = 63;
const KNOWN_PERMISSIONS = ALL_PERMISSIONS | Permission.hold | Permission.readOwn | Permission.legalHold;
const MAX_DEPTH = 32;

/** The keys of a grant, of which `threshold` must sign. Only grant 0 can have more than one. */
export interface KeySet {
  threshold: number;
  keys: Buffer[];
}

/** The holder and scope of a grant. */
export interface GrantFields extends KeySet {
  subject: string;
  permissions: number;
  typePrefixes: string[];
  /** Unix microseconds, or 0 for never. */
  expiresAt: bigint;
  depth: number;
}

/** Returns the fields of grant 0. */
export function createRootFields(roots: KeySet): GrantFields {
  const scope = {
    permissions: ALL_PERMISSIONS | Permission.legalHold,
    typePrefixes: [],
    expiresAt: 0n,
    depth: MAX_DEPTH + 1,
  };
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

function decodePermissions(decoder: Decoder): number {
  const firstByte = decoder.readUint8();
  const permissions = firstByte || Number(decoder.readVarint());
  const isCanonical = (firstByte === 0) === permissions > ALL_PERMISSIONS;
  decoder.ensure(isCanonical && permissions <= KNOWN_PERMISSIONS, `permissions ${permissions}`);
  return permissions;
}

function encodePermissions(permissions: number): Buffer {
  if (permissions <= ALL_PERMISSIONS) return encodeUint8(permissions);
  return Buffer.concat([encodeUint8(0), encodeVarint(BigInt(permissions))]);
}

/** Decodes `grant_fields`. */
export function decodeGrantFields(decoder: Decoder): GrantFields {
  const fields = {
    ...decodeSingleKey(decoder),
    subject: decoder.readText(1, 256),
    permissions: decodePermissions(decoder),
    typePrefixes: decoder.readList(() => decoder.readText(1, 128), 0, 64),
    expiresAt: decoder.readInt64(),
    depth: decoder.readUint8(),
  };
  decoder.ensure(fields.expiresAt >= 0n, `negative expires_at ${fields.expiresAt}`);
  decoder.ensure(fields.depth <= MAX_DEPTH, `depth ${fields.depth}`);
  return fields;
}

/** Encodes `grant_fields`. */
export function encodeGrantFields(fields: GrantFields): Buffer {
  return Buffer.concat([
    ...fields.keys,
    encodeBytes(fields.subject),
    encodePermissions(fields.permissions),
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
  const allowed = outer.permissions | (outer.permissions & Permission.read ? Permission.readOwn : 0);
  if ((inner.permissions & ~allowed) !== 0 || inner.depth > outer.depth) return false;
  if (outer.expiresAt !== 0n && (inner.expiresAt === 0n || inner.expiresAt > outer.expiresAt)) return false;
  if ((inner.permissions & Permission.append) === 0 || outer.typePrefixes.length === 0) return true;
  return inner.typePrefixes.length > 0 && inner.typePrefixes.every((prefix) => allowsType(outer, prefix));
}
