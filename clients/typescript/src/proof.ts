import { z } from "zod";
import { Permission } from "./authority.js";
import { type Entry, needsGrant } from "./entry.js";
import { checkErasureClaims, getErasureClaims } from "./erasure.js";
import { ensure } from "./errors.js";
import { type Head, verifyKeptHead, type WitnessPolicy } from "./head.js";
import { hasValidInheritedSignatures } from "./inheritance.js";
import { type Tree, verifyConsistency, verifyInclusion } from "./merkle.js";
import { comparePositions, type DecodedRecord, type HashedRecord, hashRecord } from "./record.js";
import type { Shard } from "./registry.js";
import { bytesSchema, fileSchema, hashSchema, parseJson, positionSchema, recordSchema } from "./schemas.js";
import { copyGrantPath, createInitialState, decodeGrantState, encodeGrantState, type Grant, isLive } from "./state.js";
import { type Trust, verifyFileHead, verifyFileRegistry } from "./trust.js";
import { type JudgedRecord, Verifier } from "./verifier.js";

const pathSchema = z.array(hashSchema);
/** A `proved_record`. */
export const provedRecordSchema = recordSchema.extend({ previous_chain_hash: hashSchema, inclusion_path: pathSchema });
const provedGrantSchema = z.strictObject({
  state: bytesSchema,
  leaf_index: positionSchema,
  inclusion_path: pathSchema,
});
const entryProofSchema = z.union([
  z.strictObject({
    record: provedRecordSchema,
    authority_records: z.array(provedRecordSchema),
    checkpoint: provedRecordSchema,
    grants: z.array(provedGrantSchema),
  }),
  z.strictObject({ record: provedRecordSchema }),
]);
const proofSchema = fileSchema.extend({
  format: z.literal("chainlog-proof"),
  head: z.string(),
  entry: entryProofSchema,
  tombstones: z.array(entryProofSchema),
});
const forkSchema = fileSchema.extend({
  format: z.literal("chainlog-fork"),
  first_head: z.string(),
  second_head: z.string(),
  prefix_root: hashSchema,
  consistency_path: pathSchema,
});

/** A record with the proof that ties it to a head. */
export type ProvedRecord = z.infer<typeof provedRecordSchema>;

/** An entry that a proof file proves. */
export interface ProvedEntry {
  shard: string;
  record: JudgedRecord;
  /** The signer's grant followed by its ancestors; empty for an unsigned kind, a genesis, and a `revoke_key` below feature level 3. */
  authority: Grant[];
}

/** What a proof file shows. */
export interface VerifiedProof extends ProvedEntry {
  head: Head;
  /** The tombstones of the entry's erased events. */
  tombstones: ProvedEntry[];
}

function ensureProved(condition: unknown, detail: string, position: bigint): asserts condition {
  ensure(condition, "invalid_proof", detail, position);
}

/** Throws `invalid_proof` unless the record decodes and is included in `head`. It checks no signature. */
export function verifyRecord(shard: Shard, head: Head, proved: ProvedRecord): DecodedRecord {
  const { entry, ...record } = hashRecord(shard.id, proved.previous_chain_hash, proved);
  ensureProved(entry, "the entry is malformed", record.position);
  const isIncluded = verifyInclusion(record.chainHash, record.position - 1n, head, proved.inclusion_path);
  ensureProved(isIncluded, "the record is not included in the head", record.position);
  return { ...record, entry };
}

/** Applies `record`, and throws `invalid_proof` if it is rejected. */
export function acceptRecord(verifier: Verifier, record: HashedRecord): JudgedRecord {
  const judged = verifier.applyRecord(record);
  ensureProved(judged.verdict === "accepted", `the entry is rejected with ${judged.verdict}`, record.position);
  return judged;
}

const getPathStart = ({ fields, grant }: Entry) => ("target" in fields ? fields.target : grant);

/** Checks that a later checkpoint records no revocation or rotation of `expected` before `position` that is omitted. */
function checkGrant(
  expected: Grant,
  proved: z.infer<typeof provedGrantSchema>,
  grantTree: Tree,
  position: bigint,
  hasLaterHoldRule: boolean,
) {
  const name = `grant ${expected.position}`;
  const isIncluded = verifyInclusion(proved.state, proved.leaf_index, grantTree, proved.inclusion_path);
  ensureProved(isIncluded, `${name} is not included in the checkpoint`, position);
  const later = decodeGrantState(proved.state);
  ensureProved(later.revokedAt === 0n || later.revokedAt >= position, `${name} was revoked earlier`, position);
  const rotations = later.rotations.filter((rotation) => rotation < position);
  const { keys, threshold } = rotations.length < later.rotations.length ? expected : later;
  // Before the hold rule, no grant had its permission.
  const beforeHoldRule = hasLaterHoldRule && {
    holdRulePosition: 0n,
    permissions: later.permissions & ~Permission.hold,
  };
  const earlier = encodeGrantState({ ...later, keys, threshold, rotations, revokedAt: 0n, ...beforeHoldRule });
  ensureProved(earlier.equals(encodeGrantState(expected)), `${name} differs from the checkpoint's`, position);
}

/** Returns the first grant of the proof of a `revoke_key` entry, which names no grant. Its signer must hold it. */
function getRevokingGrant(verifier: Verifier, record: DecodedRecord, signer: Buffer, leaf?: Buffer): bigint {
  ensureProved(leaf, "the revocation has no grant of its signer", record.position);
  const grant = verifier.state.grants.get(decodeGrantState(leaf).position);
  const key = grant?.position === 0n ? Buffer.alloc(signer.length) : grant?.keys[0];
  const isHeld = grant && key?.equals(signer) && isLive(grant, record.timestamp);
  ensureProved(isHeld, "the revocation's signer does not hold the first grant", record.position);
  return grant.position;
}

function verifyEntryProof(
  shard: Shard,
  head: Head,
  proof: z.infer<typeof entryProofSchema>,
  allowsUnprovedSigner = false,
): ProvedEntry {
  const record = verifyRecord(shard, head, proof.record);
  const { entry, position } = record;
  const verifier = new Verifier(createInitialState(shard.id), true);
  if (entry.fields.kind === "revoke_key") {
    const detail = "the revocation has no grant of its signer; prove it again, or see allowUnprovedSigner";
    ensureProved("grants" in proof || allowsUnprovedSigner, detail, position);
  } else {
    ensureProved(
      needsGrant(entry.fields.kind) === "grants" in proof,
      `wrong members for the kind ${entry.fields.kind}`,
      position,
    );
  }
  if (!("grants" in proof)) {
    ensureProved(
      entry.fields.kind !== "inherit" || hasValidInheritedSignatures(entry.fields),
      "the inherited record has an invalid signature",
      position,
    );
    const isGenesis = entry.fields.kind === "genesis";
    const judged = isGenesis
      ? acceptRecord(verifier, record)
      : { ...record, verdict: "accepted", subject: "", issuers: [] };
    return { shard: shard.name, record: judged, authority: [] };
  }

  let previousPosition = 0n;
  for (const proved of proof.authority_records) {
    const isOrdered = previousPosition < proved.position && proved.position < position;
    ensureProved(isOrdered, "the authority record is out of order", proved.position);
    acceptRecord(verifier, verifyRecord(shard, head, proved));
    previousPosition = proved.position;
  }
  const revokingGrant =
    entry.fields.kind === "revoke_key"
      ? getRevokingGrant(verifier, record, entry.fields.signer, proof.grants[0]?.state)
      : undefined;
  // The copies keep the state before the entry, which may itself revoke or rotate a grant of the path.
  const path = copyGrantPath(verifier.state, revokingGrant ?? getPathStart(entry));
  const judged = acceptRecord(verifier, record);
  const pathPositions = new Set([
    1n,
    ...path.flatMap((grant) => [grant.position, grant.holdRulePosition, ...grant.rotations]),
  ]);
  for (const proved of proof.authority_records) {
    ensureProved(pathPositions.has(proved.position), "the authority record is not on the path", proved.position);
  }

  const checkpoint = verifyRecord(shard, head, proof.checkpoint);
  const { fields } = checkpoint.entry;
  ensureProved(fields.kind === "checkpoint" && checkpoint.position > position, "no later checkpoint", position);
  ensureProved(proof.grants.length <= path.length, `expected ${path.length} grants`, position);
  const rootLeaf = proof.grants[path.length - 1];
  ensureProved(rootLeaf, "grant 0 is missing", position);
  const grantTree = { size: fields.grantCount, root: fields.grantsRoot };
  ensureProved(
    verifyInclusion(rootLeaf.state, rootLeaf.leaf_index, grantTree, rootLeaf.inclusion_path),
    "grant 0 is not included in the checkpoint",
    position,
  );
  const hasLaterHoldRule = decodeGrantState(rootLeaf.state).holdRulePosition >= position;
  for (const [index, expected] of path.entries()) {
    const proved = proof.grants[index];
    ensureProved(proved, `grant ${expected.position} is missing`, position);
    checkGrant(expected, proved, grantTree, position, hasLaterHoldRule);
  }
  const authority = path.filter((grant) => grant.position <= (revokingGrant ?? entry.grant));
  return { shard: shard.name, record: judged, authority };
}

/** The options of `verifyProof`. */
export interface ProofOptions extends WitnessPolicy {
  /** Accepts an earlier release's proof of a `revoke_key` entry, which lacks its signer's authority. */
  allowUnprovedSigner?: boolean;
}

/** Verifies the text of a file from `chainlog prove`, with no network. */
export function verifyProof(text: string, trust: Trust, options: ProofOptions = {}): VerifiedProof {
  const file = parseJson(text, proofSchema, "invalid_proof");
  const { registry, shard, head } = verifyFileHead(trust, file, options);
  const proved = verifyEntryProof(shard, head, file.entry, options.allowUnprovedSigner && registry.featureLevel < 3);
  const { position } = proved.record;

  const claims = getErasureClaims(proved.record).filter(({ erasedBy }) => erasedBy !== position);
  const cited = [...new Set(claims.map(({ erasedBy }) => erasedBy))].sort(comparePositions);
  const given = file.tombstones.map(({ record }) => record.position);
  ensureProved(
    given.join() === cited.join(),
    `tombstones are at [${given.join()}], expected [${cited.join()}]`,
    position,
  );
  const tombstones = file.tombstones.map((proof) => verifyEntryProof(shard, head, proof));
  for (const { record } of tombstones) {
    checkErasureClaims(
      claims.filter(({ erasedBy }) => erasedBy === record.position),
      record,
    );
  }
  return { ...proved, head, tombstones };
}

/** Verifies the text of fork evidence, and returns the two conflicting heads. */
export function verifyForkEvidence(text: string, trust: Trust): [Head, Head] {
  const file = parseJson(text, forkSchema, "invalid_proof");
  const shard = verifyFileRegistry(trust, file).getShard(file.shard);
  const first = verifyKeptHead(file.first_head, shard);
  const second = verifyKeptHead(file.second_head, shard);
  ensure(!file.prefix_root.equals(first.root), "invalid_proof", "prefix_root equals the first head's root");
  const isPrefix = verifyConsistency({ size: first.size, root: file.prefix_root }, second, file.consistency_path);
  ensure(isPrefix, "invalid_proof", "prefix_root is not a prefix of the second head's tree");
  return [first, second];
}
