import { computeHash, type Decoder, encodeInt64, encodeVarint, HASH_SIZE, KEY_SIZE } from "./encoding.js";
import type { Target } from "./entry.js";
import { getLastEpoch } from "./epoch.js";
import { ensure } from "./errors.js";
import type { StateSection } from "./sections.js";
import { SIGNATURE_SIZE } from "./signature.js";
import type { State } from "./state.js";

const MAX_PERIOD_SECONDS = 1n << 35n;

/** The fields of a `retention` entry. `eraseAfter` is in seconds, and 0 means never. */
export interface RetentionPolicy {
  kind: "retention";
  eraseAfter: bigint;
  signerTime: bigint;
}

/** The fields of a `cutoff` entry. */
export interface Cutoff {
  kind: "cutoff";
  previousPosition: bigint;
  clock: bigint;
  position: bigint;
  sweptPosition: bigint;
  checkedPosition: bigint;
  /** The inputs of the chain hash at `position`, and its path to the frontier. */
  proof:
    | { previousChainHash: Buffer; timestamp: bigint; digest: Buffer; encodedSignatures: Buffer; path: Buffer[] }
    | undefined;
}

/** A shard's retention policy and its progress. */
export interface RetentionState {
  clock: bigint;
  policyPosition: bigint;
  eraseAfter: bigint;
  lastPosition: bigint;
  cutoffPosition: bigint;
  sweptPosition: bigint;
  checkedPosition: bigint;
}

interface RecordTime {
  position: bigint;
  timestamp: bigint;
}

const selectEarlier = (first: bigint, second: bigint) => (first < second ? first : second);

/** Decodes the fields of a `retention` entry. */
export function decodeRetentionPolicy(decoder: Decoder): RetentionPolicy {
  const eraseAfter = decoder.readVarint();
  const signerTime = decoder.readInt64();
  decoder.ensure(eraseAfter <= MAX_PERIOD_SECONDS && signerTime >= 0n, "the period or the time is out of range");
  return { kind: "retention", eraseAfter, signerTime };
}

function decodeAgeProof(decoder: Decoder): Cutoff["proof"] {
  const previousChainHash = decoder.readFixed(HASH_SIZE);
  const timestamp = decoder.readInt64();
  const digest = decoder.readFixed(HASH_SIZE);
  const signatures = decoder.readList(() => decoder.readFixed(KEY_SIZE + SIGNATURE_SIZE), 0, 16);
  const encodedSignatures = Buffer.concat([encodeVarint(BigInt(signatures.length)), ...signatures]);
  const path = decoder.readList(() => decoder.readFixed(HASH_SIZE), 0, 64);
  return { previousChainHash, timestamp, digest, encodedSignatures, path };
}

/** Decodes the fields of a `cutoff` entry. */
export function decodeCutoff(decoder: Decoder): Cutoff {
  const cutoff: Cutoff = {
    kind: "cutoff",
    previousPosition: decoder.readVarint(),
    clock: decoder.readInt64(),
    position: decoder.readVarint(),
    sweptPosition: decoder.readVarint(),
    checkedPosition: decoder.readVarint(),
    proof: decoder.readBool() ? decodeAgeProof(decoder) : undefined,
  };
  decoder.ensure(cutoff.clock >= 0n && cutoff.sweptPosition <= cutoff.position, "the cutoff is out of range");
  return cutoff;
}

/** Applies a `retention` entry whose signer has the permissions. */
export function applyRetentionPolicy(state: State, { position, timestamp }: RecordTime, policy: RetentionPolicy): void {
  state.retention = {
    sweptPosition: 0n,
    checkedPosition: 0n,
    ...state.retention,
    clock: selectEarlier(policy.signerTime, timestamp),
    policyPosition: position,
    eraseAfter: policy.eraseAfter,
    lastPosition: position,
    cutoffPosition: 0n,
  };
}

function getPolicyAfter(state: State, previousPosition: bigint): RetentionState {
  const { retention } = state;
  ensure(
    retention && retention.eraseAfter !== 0n && retention.lastPosition === previousPosition,
    "invalid_target",
    "the entry does not follow the last step of a retention policy",
  );
  const isSuspended = (getLastEpoch(state)?.baseSize ?? 0n) >= retention.policyPosition;
  ensure(!isSuspended, "invalid_target", "an epoch has suspended the retention policy");
  return retention;
}

/** Judges and applies a `cutoff` entry. */
export function applyCutoff(state: State, record: RecordTime, cutoff: Cutoff): void {
  const retention = getPolicyAfter(state, cutoff.previousPosition);
  const { position, sweptPosition, checkedPosition, proof } = cutoff;
  const clock = selectEarlier(cutoff.clock, record.timestamp);
  ensure(checkedPosition < record.position, "invalid_target", "the checked position is not before the entry");
  if (proof) {
    const { previousChainHash, timestamp, digest, encodedSignatures, path } = proof;
    ensure(position >= 1n && position < record.position, "invalid_target", "the cutoff is not before the entry");
    const numbers = [encodeInt64(position), encodeInt64(timestamp)];
    const chainHash = computeHash("CL1C", previousChainHash, ...numbers, digest, encodedSignatures);
    ensure(state.frontier.includesLeaf(chainHash, position - 1n, path), "invalid_target", "the age is not proved");
    ensure(timestamp <= clock - retention.eraseAfter * 1_000_000n, "invalid_target", "the record is too young");
  } else {
    ensure(position === retention.cutoffPosition, "invalid_target", "a new cutoff position needs a proof");
  }
  const lastPosition = record.position;
  state.retention = { ...retention, clock, lastPosition, cutoffPosition: position, sweptPosition, checkedPosition };
}

/** Judges and applies the retention tombstone at `position`. */
export function applyRetentionTombstone(
  state: State,
  position: bigint,
  { previousPosition, targets }: { previousPosition: bigint; targets: Target[] },
): void {
  const retention = getPolicyAfter(state, previousPosition);
  const areDue = targets.every((target) => target.position !== 0n && target.position <= retention.cutoffPosition);
  ensure(areDue, "invalid_target", "a target is not at or before the cutoff");
  state.legalHolds.checkTargets(targets);
  retention.lastPosition = position;
}

/** Section 7 of the state. */
export const retentionSection: StateSection = {
  encode({ retention }) {
    if (!retention) return Buffer.alloc(0);
    const { policyPosition, eraseAfter, lastPosition, cutoffPosition, sweptPosition, checkedPosition } = retention;
    const numbers = [policyPosition, eraseAfter, lastPosition, cutoffPosition, sweptPosition, checkedPosition];
    return Buffer.concat([encodeInt64(retention.clock), ...numbers.map(encodeVarint)]);
  },
  decode(state, decoder) {
    state.retention = {
      clock: decoder.readInt64(),
      policyPosition: decoder.readVarint(),
      eraseAfter: decoder.readVarint(),
      lastPosition: decoder.readVarint(),
      cutoffPosition: decoder.readVarint(),
      sweptPosition: decoder.readVarint(),
      checkedPosition: decoder.readVarint(),
    };
    const { policyPosition, eraseAfter } = state.retention;
    decoder.ensure(policyPosition !== 0n && eraseAfter <= MAX_PERIOD_SECONDS, "the retention policy is out of range");
  },
};
