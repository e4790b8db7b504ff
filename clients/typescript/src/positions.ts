import { computeHash, encodeInt64, encodeList, encodeUint8, encodeVarint } from "./encoding.js";
import { type Entry, KEY_HASH_SIZE } from "./entry.js";
import { ensure } from "./errors.js";
import { getKeyHash } from "./record.js";

/** The number of each kind that can be searched. */
export const KIND_NUMBERS = {
  genesis: 2,
  grant: 3,
  revoke: 4,
  rotate: 5,
  tombstone: 6,
  attest: 7,
  checkpoint: 8,
  configure: 9,
  split: 10,
  inherit: 11,
  legal_hold: 17,
  release_hold: 18,
  retention: 19,
  cutoff: 20,
};

/** Selects the entries of a kind, or those with an event or a tombstone target that has a key hash. */
export type Selector = { kind: keyof typeof KIND_NUMBERS } | { keyHash: Buffer };

/** The statement that `positions` are all the accepted entries in a range of a tree that `selector` selects. */
export interface PositionList {
  shardId: Buffer;
  treeSize: bigint;
  root: Buffer;
  selector: Selector;
  firstPosition: bigint;
  lastPosition: bigint;
  positions: readonly bigint[];
}

/** Reports whether `selector` selects an entry of the shard `shardId`. */
export function matchesSelector(shardId: Buffer, selector: Selector, { fields }: Entry): boolean {
  if ("kind" in selector) return fields.kind === selector.kind;
  if (fields.kind === "tombstone") return fields.targets.some(({ keyHash }) => keyHash.equals(selector.keyHash));
  return fields.kind === "events" && fields.events.some((event) => getKeyHash(shardId, event).equals(selector.keyHash));
}

/** Returns the digest that replicas sign. */
export function computeListDigest(list: PositionList): Buffer {
  const { selector } = list;
  const encodedSelector =
    "kind" in selector
      ? [encodeUint8(KIND_NUMBERS[selector.kind]), Buffer.alloc(KEY_HASH_SIZE)]
      : [encodeUint8(0), selector.keyHash];
  const tree = [list.shardId, encodeInt64(list.treeSize), list.root];
  const range = [list.firstPosition, list.lastPosition].map(encodeInt64);
  return computeHash("CL1L", ...tree, ...encodedSelector, ...range, encodeList(list.positions.map(encodeVarint)));
}

/** Throws `invalid_proof` unless the range is not empty and lies in the tree, and the positions ascend within it. */
export function checkListBounds({ treeSize, firstPosition, lastPosition, positions }: PositionList): void {
  const range = `${firstPosition} to ${lastPosition}`;
  const isInTree = firstPosition > 0n && firstPosition <= lastPosition && lastPosition <= treeSize;
  ensure(isInTree, "invalid_proof", `a position list covers ${range}, expected a range within 1 to ${treeSize}`);
  let minPosition = firstPosition;
  for (const position of positions) {
    const isOrdered = minPosition <= position && position <= lastPosition;
    ensure(isOrdered, "invalid_proof", `out of order in the list of positions ${range}`, position);
    minPosition = position + 1n;
  }
}
