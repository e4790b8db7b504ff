import { computeHash, type Decoder, encodeVarint, HASH_SIZE } from "./encoding.js";

/** The size and root of an RFC 6962 tree. */
export interface Tree {
  size: bigint;
  root: Buffer;
}

const hashLeaf = (leaf: Buffer) => computeHash("\x00", leaf);
const hashNode = (left: Buffer, right: Buffer) => computeHash("\x01", left, right);
const isOdd = (value: bigint) => (value & 1n) === 1n;

/** The immutable right edge of a tree: the roots of its complete subtrees, smallest first. */
export class Frontier implements Tree {
  constructor(
    readonly size = 0n,
    private readonly subtreeRoots: readonly Buffer[] = [],
  ) {}

  static decode(decoder: Decoder): Frontier {
    const size = decoder.readVarint();
    const subtreeRoots: Buffer[] = [];
    for (let bits = size; bits > 0n; bits &= bits - 1n) subtreeRoots.push(decoder.readFixed(HASH_SIZE));
    return new Frontier(size, subtreeRoots);
  }

  get root(): Buffer {
    return this.size === 0n ? computeHash() : this.subtreeRoots.reduce((right, left) => hashNode(left, right));
  }

  encode(): Buffer {
    return Buffer.concat([encodeVarint(this.size), ...this.subtreeRoots]);
  }

  /** Reports whether `path` leads from `leaf`, at `index` below the size, to the root of its complete subtree. */
  includesLeaf(leaf: Buffer, index: bigint, path: readonly Buffer[]): boolean {
    let end = this.size;
    for (const root of this.subtreeRoots) {
      const size = end & -end;
      end -= size;
      if (index >= end) return verifyInclusion(leaf, index - end, { size, root }, path);
    }
    return false;
  }

  /** Returns the frontier of this tree followed by `leaves`. */
  appendLeaves(leaves: readonly Buffer[]): Frontier {
    const subtreeRoots = [...this.subtreeRoots];
    let size = this.size;
    for (const leaf of leaves) {
      let mergeCount = 0;
      for (let bits = size++; isOdd(bits); bits >>= 1n) mergeCount++;
      subtreeRoots.unshift(subtreeRoots.splice(0, mergeCount).reduce((r, l) => hashNode(l, r), hashLeaf(leaf)));
    }
    return new Frontier(size, subtreeRoots);
  }
}

/**
 * Folds an audit path from the node at `index` in a level whose last index is `lastIndex`, as in RFC 9162.
 * `prefixRoot` folds only the left siblings. Returns undefined if the path has the wrong length.
 */
function foldPath(start: Buffer, index: bigint, lastIndex: bigint, path: readonly Buffer[]) {
  let root = start;
  let prefixRoot = start;
  for (const sibling of path) {
    if (lastIndex === 0n || sibling.length !== HASH_SIZE) return undefined;
    if (isOdd(index) || index === lastIndex) {
      root = hashNode(sibling, root);
      prefixRoot = hashNode(sibling, prefixRoot);
      for (; !isOdd(index); index >>= 1n) lastIndex >>= 1n;
    } else {
      root = hashNode(root, sibling);
    }
    index >>= 1n;
    lastIndex >>= 1n;
  }
  return lastIndex === 0n ? { root, prefixRoot } : undefined;
}

/** Reports whether `path` proves that `leaf` is at the zero-based `index` of `tree`. */
export function verifyInclusion(leaf: Buffer, index: bigint, tree: Tree, path: readonly Buffer[]): boolean {
  if (index < 0n || index >= tree.size) return false;
  return foldPath(hashLeaf(leaf), index, tree.size - 1n, path)?.root.equals(tree.root) ?? false;
}

/**
 * Returns the root of a tree of `size` that has `leaf` at `index`, and the leaf's inclusion path. `subtreeRoots` are those
 * of the largest subtrees without the leaf, from left to right. Returns undefined if `index` or their count is wrong.
 */
export function computeLeafProof(
  leaf: Buffer,
  index: bigint,
  size: bigint,
  subtreeRoots: readonly Buffer[],
): { root: Buffer; path: Buffer[] } | undefined {
  if (index < 0n || index >= size) return undefined;
  const remaining = [...subtreeRoots];
  const path: Buffer[] = [];
  for (let height = 63n; height >= 0n; height--) {
    const ancestor = index >> height;
    if ((ancestor ^ 1n) << height >= size) continue; // This ancestor has no sibling.
    const sibling = isOdd(ancestor) ? remaining.shift() : remaining.pop();
    if (sibling) path.unshift(sibling);
  }
  const folded = foldPath(hashLeaf(leaf), index, size - 1n, path);
  return folded && remaining.length === 0 ? { root: folded.root, path } : undefined;
}

/** Reports whether `path` proves that the non-empty `oldTree` is a prefix of `newTree`. */
export function verifyConsistency(oldTree: Tree, newTree: Tree, path: readonly Buffer[]): boolean {
  if (oldTree.size < 1n || oldTree.size > newTree.size) return false;
  if (oldTree.size === newTree.size) return path.length === 0 && oldTree.root.equals(newTree.root);
  const isPowerOfTwo = (oldTree.size & (oldTree.size - 1n)) === 0n;
  const [start, ...rest] = isPowerOfTwo ? [oldTree.root, ...path] : path;
  if (start?.length !== HASH_SIZE) return false;
  let index = oldTree.size - 1n;
  let lastIndex = newTree.size - 1n;
  for (; isOdd(index); index >>= 1n) lastIndex >>= 1n;
  const roots = foldPath(start, index, lastIndex, rest);
  return roots !== undefined && roots.prefixRoot.equals(oldTree.root) && roots.root.equals(newTree.root);
}
