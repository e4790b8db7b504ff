import { BOUNDED_INDEX, isStub, type Target } from "./entry.js";
import { ChainlogError } from "./errors.js";
import type { HashedRecord } from "./record.js";

/** The claim of the stub at `position` and `index` that the tombstone at `erasedBy` covers it. */
export interface ErasureClaim {
  position: bigint;
  index: number;
  keyHash: Buffer;
  erasedBy: bigint;
}

const formatTarget = ({ keyHash, position, index }: Target): string =>
  `${keyHash.toString("hex")} ${index === BOUNDED_INDEX ? 0n : position} ${index}`;

/** Finds the first of some tombstones that covers an event. */
export class TombstoneIndex {
  /** Each target's tombstones, with the last position that each can cover. */
  private readonly tombstones = new Map<string, { position: bigint; lastPosition: bigint }[]>();

  /** Adds the tombstone at `position`, which must follow the earlier ones. */
  addTombstone(position: bigint, targets: readonly Target[]): void {
    for (const target of targets) {
      const isLimited = target.index === BOUNDED_INDEX && target.position < position;
      const tombstones = this.tombstones.get(formatTarget(target)) ?? [];
      tombstones.push({ position, lastPosition: isLimited ? target.position : position - 1n });
      this.tombstones.set(formatTarget(target), tombstones);
    }
  }

  /** Returns the position of the first tombstone that covers `event`. */
  findTombstone(event: Target): bigint | undefined {
    let first: bigint | undefined;
    for (const target of [event, { ...event, position: 0n, index: 0 }, { ...event, index: BOUNDED_INDEX }]) {
      const found = this.tombstones.get(formatTarget(target))?.find((added) => added.lastPosition >= event.position);
      if (found && (first === undefined || found.position < first)) first = found.position;
    }
    return first;
  }
}

/** Returns the claims of a record's stubs. */
export function getErasureClaims({ entry, position }: HashedRecord): ErasureClaim[] {
  if (entry?.fields.kind !== "events") return [];
  return entry.fields.events.flatMap((event, index) =>
    // The key hash is copied so that a pending claim does not retain its page.
    isStub(event) ? [{ position, index, keyHash: Buffer.from(event.keyHash), erasedBy: event.erasedBy }] : [],
  );
}

/** Returns the `invalid_stub` error for a claim that does not hold. */
export function createStubError({ position, index, erasedBy }: ErasureClaim): ChainlogError {
  const detail = `event ${index} cites position ${erasedBy}, which is not an accepted tombstone that covers it`;
  return new ChainlogError("invalid_stub", detail, position);
}

/** Throws `invalid_stub` unless the accepted record `tombstone` covers the event of every claim. */
export function checkErasureClaims(claims: readonly ErasureClaim[], tombstone: HashedRecord): void {
  const [firstClaim] = claims;
  if (!firstClaim) return;
  const fields = tombstone.entry?.fields;
  if (fields?.kind !== "tombstone") throw createStubError(firstClaim);
  const index = new TombstoneIndex();
  index.addTombstone(tombstone.position, fields.targets);
  for (const claim of claims) if (index.findTombstone(claim) === undefined) throw createStubError(claim);
}
