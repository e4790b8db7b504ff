import { isStub, type Target } from "./entry.js";
import { ChainlogError } from "./errors.js";
import type { HashedRecord } from "./record.js";

/** The claim of the stub at `position` and `index` that the tombstone at `erasedBy` covers it. */
export interface ErasureClaim {
  position: bigint;
  index: number;
  keyHash: Buffer;
  erasedBy: bigint;
}

/** Returns a text that identifies a target. */
export const formatTarget = ({ keyHash, position, index }: Target): string =>
  `${keyHash.toString("hex")} ${position} ${index}`;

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
  const targets = new Set(fields.targets.map(formatTarget));
  for (const claim of claims) {
    const { keyHash, position } = claim;
    const isTargeted =
      targets.has(formatTarget({ keyHash, position: 0n, index: 0 })) || targets.has(formatTarget(claim));
    if (!isTargeted || position >= tombstone.position) throw createStubError(claim);
  }
}
