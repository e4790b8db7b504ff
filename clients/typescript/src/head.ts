import type { Witness } from "./changes.js";
import { computeHash, decodeBase64, HASH_SIZE, KEY_SIZE, splitFixed } from "./encoding.js";
import { ensure } from "./errors.js";
import type { Tree } from "./merkle.js";
import type { Registry, ReplicaSet, Shard } from "./registry.js";
import { SIGNATURE_SIZE, verifySignature } from "./signature.js";

const MAX_HEAD_SIZE = 65536;
const MAX_SIGNATURE_COUNT = 64;
const KEY_ID_SIZE = 4;
const TIME_SIZE = 8;
const Algorithm = { replica: "\x01", witness: "\x04" };

/** A parsed C2SP checkpoint. `note` is its complete text. */
export interface Head extends Tree {
  note: string;
  origin: string;
  body: string;
  signatures: { name: string; keyId: Buffer; signature: Buffer }[];
}

/** The cosignatures that a head must have. */
export interface WitnessPolicy {
  /** C2SP verifier keys (`NAME+KEY_ID+KEY`). The default is the witnesses that the registry lists. */
  witnessKeys?: string[];
  /** The default is the number of `witnessKeys`, or 0 without any. */
  minWitnessCount?: number;
}

function parseSignatureLine(line: string): Head["signatures"][number] {
  const [, name, encoded] = /^— ([^ \p{Cc}]+) (\S+)$/u.exec(line) ?? [];
  const bytes = decodeBase64(encoded ?? "");
  ensure(name && bytes && bytes.length > KEY_ID_SIZE, "invalid_head", "malformed signature line");
  return { name, keyId: bytes.subarray(0, KEY_ID_SIZE), signature: bytes.subarray(KEY_ID_SIZE) };
}

/** Parses a head, and checks no signature. */
export function parseHead(note: string): Head {
  ensure(Buffer.byteLength(note) <= MAX_HEAD_SIZE, "invalid_head", `the head exceeds ${MAX_HEAD_SIZE} bytes`);
  const [origin, size = "", encodedRoot = "", separator, ...lines] = note.split("\n");
  const root = decodeBase64(encodedRoot);
  ensure(origin && separator === "" && lines.pop() === "", "invalid_head", "expected a signed note of 3 body lines");
  ensure(/^(0|[1-9]\d{0,18})$/.test(size) && BigInt(size) < 1n << 62n, "invalid_head", "malformed size line");
  ensure(root?.length === HASH_SIZE, "invalid_head", "malformed root line");
  ensure(lines.length <= MAX_SIGNATURE_COUNT, "invalid_head", `more than ${MAX_SIGNATURE_COUNT} signatures`);
  const body = `${origin}\n${size}\n${encodedRoot}\n`;
  return { note, origin, size: BigInt(size), root, body, signatures: lines.map(parseSignatureLine) };
}

function computeKeyId(name: string, algorithm: string, key: Buffer): Buffer {
  return computeHash(name, "\n", algorithm, key).subarray(0, KEY_ID_SIZE);
}

function findSignatures(head: Head, name: string, algorithm: string, key: Buffer): Buffer[] {
  const keyId = computeKeyId(name, algorithm, key);
  return head.signatures.filter((line) => line.name === name && line.keyId.equals(keyId)).map((line) => line.signature);
}

/** Returns the first line of a shard's heads. */
export const formatOrigin = (shard: Pick<Shard, "name" | "id">): string =>
  `chainlog/${shard.name}/${shard.id.toString("hex")}`;

/** Returns the unverified note of `tree`. `signatures` has each replica's key ID and signature, concatenated. */
export function encodeReplicaHead(shard: Shard, { size, root }: Tree, signatures: Buffer): string {
  const origin = formatOrigin(shard);
  const values = splitFixed(signatures, KEY_ID_SIZE + SIGNATURE_SIZE, "invalid_head");
  const lines = values.map((value) => `— ${origin} ${value.toString("base64")}\n`);
  return `${origin}\n${size}\n${root.toString("base64")}\n\n${lines.join("")}`;
}

/** Reports whether a majority of `set` signed `head`, whatever sizes it covers. */
export function isSignedByMajority(head: Head, shard: Shard, { nodes }: ReplicaSet): boolean {
  const hasSigned = ({ key }: { key: Buffer }) =>
    findSignatures(head, formatOrigin(shard), Algorithm.replica, key).some((signature) =>
      verifySignature(key, Buffer.from(head.body), signature),
    );
  return nodes.filter(hasSigned).length * 2 > nodes.length;
}

/** Returns the shard's replica sets that cover `head` and whose majority signed it. */
export function listSignerSets(head: Head, shard: Shard): ReplicaSet[] {
  return shard.replicaSets.filter(
    (set) => set.start <= head.size && head.size <= (set.end ?? head.size) && isSignedByMajority(head, shard, set),
  );
}

/** Parses a head, and throws `invalid_head` unless a majority of one of the shard's covering replica sets signed it. */
export function verifyHead(note: string, shard: Shard): Head {
  const head = parseHead(note);
  const origin = formatOrigin(shard);
  ensure(head.origin === origin, "invalid_head", `the origin is ${JSON.stringify(head.origin)}, expected ${origin}`);
  const hasMajority = listSignerSets(head, shard).length > 0;
  ensure(hasMajority, "invalid_head", `no majority of a replica set signed ${shard.name} at size ${head.size}`);
  return head;
}

/**
 * `verifyHead` for a head that was verified under an earlier registry. The replica set need not cover its size, since a
 * restore can lose the head and then end the set below it. Such a head shows a loss or a fork, and vouches for no record.
 */
export function verifyKeptHead(note: string, shard: Shard): Head {
  const replicaSets = shard.replicaSets.map(({ nodes }) => ({ nodes, start: 1n, end: undefined }));
  return verifyHead(note, { ...shard, replicaSets });
}

/** Parses a witness's C2SP verifier key. */
export function parseWitnessKey(text: string): Witness {
  const [, name, keyId, encoded] = /^([^\s+]+)\+([0-9a-f]{8})\+(\S+)$/.exec(text) ?? [];
  const bytes = decodeBase64(encoded ?? "");
  const detail = `${JSON.stringify(text)} is not a cosignature/v1 verifier key of the form NAME+KEY_ID+KEY`;
  ensure(name && bytes?.length === 1 + KEY_SIZE, "invalid_argument", detail);
  const key = bytes.subarray(1);
  const isWitnessKey = bytes.toString("latin1", 0, 1) === Algorithm.witness;
  ensure(
    isWitnessKey && computeKeyId(name, Algorithm.witness, key).toString("hex") === keyId,
    "invalid_argument",
    detail,
  );
  return { name, key };
}

/** Returns the time in Unix seconds of a witness's valid cosignature on `head`, if there is one. */
export function getCosignatureTime(head: Head, { name, key }: Witness): bigint | undefined {
  for (const signature of findSignatures(head, name, Algorithm.witness, key)) {
    if (signature.length !== TIME_SIZE + SIGNATURE_SIZE) continue;
    const time = signature.readBigUInt64BE();
    const message = Buffer.from(`cosignature/v1\ntime ${time}\n${head.body}`);
    if (verifySignature(key, message, signature.subarray(TIME_SIZE))) return time;
  }
  return undefined;
}

/** Throws `missing_cosignatures` unless `head` satisfies `policy`. A key counts once, whatever its names. */
export function checkCosignatures(head: Head, registry: Registry, policy: WitnessPolicy): void {
  const countKeys = (witnesses: Witness[]) => new Set(witnesses.map(({ key }) => key.toString("hex"))).size;
  const givenWitnesses = policy.witnessKeys?.map(parseWitnessKey);
  const requiredCount = policy.minWitnessCount ?? countKeys(givenWitnesses ?? []);
  const witnesses = givenWitnesses ?? registry.witnesses;
  const count = countKeys(witnesses.filter((witness) => getCosignatureTime(head, witness) !== undefined));
  ensure(count >= requiredCount, "missing_cosignatures", `${count} witnesses cosigned, expected ${requiredCount}`);
}
