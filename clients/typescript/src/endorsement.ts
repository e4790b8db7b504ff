import { isUtf8 } from "node:buffer";
import { computeHash } from "./encoding.js";
import { catchError, ChainlogError, ensure } from "./errors.js";
import { type Head, listSignerSets, verifyHead } from "./head.js";
import type { ReplicaSet, Shard } from "./registry.js";

/** States that a registry's first `setCount` replica sets are genuine. */
export interface Endorsement {
  /** The digests of the sets whose majority signed. The genesis and the root keys have none. */
  readonly signerSets: readonly string[];
  readonly setCount: number;
}

/** Identifies a replica set of the registry `shard` by its nodes' keys, in hex. */
export function computeSetDigest(shard: Shard, { nodes }: ReplicaSet): string {
  const keys = nodes.map(({ key }) => key).sort((a, b) => a.compare(b));
  return computeHash("CL1R", shard.id, ...keys).toString("hex");
}

/** Returns the endorsement of a change at `position` of the registry `shard`, or throws `invalid_configuration`. */
export function readEndorsement(shard: Shard, position: bigint, change: { root: Buffer; head: Buffer }): Endorsement {
  const setCount = shard.replicaSets.length;
  if (change.head.length === 0) return { signerSets: [], setCount };
  ensure(isUtf8(change.head), "invalid_configuration", "the endorsed head is not UTF-8");
  const head = catchError(() => verifyHead(change.head.toString(), shard));
  if (head instanceof ChainlogError) throw new ChainlogError("invalid_configuration", head.detail);
  const isPrevious = head.size === position - 1n && head.root.equals(change.root);
  ensure(isPrevious, "invalid_configuration", "the endorsed head is not that of the preceding position");
  return { signerSets: listSignerSets(head, shard).map((set) => computeSetDigest(shard, set)), setCount };
}

/** Throws `invalid_head` unless a set that signed `head` is in `trustedSets` or endorsed, directly or through others. */
export function checkEndorsed(
  head: Head,
  shard: Shard,
  endorsements: readonly Endorsement[],
  trustedSets: readonly string[],
): void {
  const trusted = new Set(trustedSets);
  for (const { signerSets, setCount } of endorsements) {
    if (signerSets.length > 0 && !signerSets.some((digest) => trusted.has(digest))) continue;
    for (const set of shard.replicaSets.slice(0, setCount)) trusted.add(computeSetDigest(shard, set));
  }
  ensure(
    listSignerSets(head, shard).some((set) => trusted.has(computeSetDigest(shard, set))),
    "invalid_head",
    `${shard.name} is signed by a replica set that neither an earlier set nor the root keys endorsed: ` +
      "it is forged, or was moved by a release without endorsements; see 'chainlog shard endorse --help'",
  );
}
