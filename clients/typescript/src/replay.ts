import { checkErasureClaims, createStubError, type ErasureClaim, getErasureClaims } from "./erasure.js";
import { ChainlogError, ensure } from "./errors.js";
import type { Head } from "./head.js";
import { verifyConsistency } from "./merkle.js";
import type { HashedRecord } from "./record.js";
import { type JudgedRecord, Verifier } from "./verifier.js";

/** Applies a shard's records in order, and checks their stubs and the heads that the log must extend. */
export class Replay extends Verifier {
  /** Unconfirmed claims by the position that they cite, in the order of the first stub that cites each. */
  private readonly pendingClaims = new Map<bigint, [ErasureClaim, ...ErasureClaim[]]>();
  private readonly expectedHeads: Head[] = [];

  /** The first stub whose tombstone has not been reached. */
  get firstPendingClaim(): ErasureClaim | undefined {
    const [claims] = this.pendingClaims.values();
    return claims?.[0];
  }

  /** Makes `applyRecord` throw `fork_detected` if the log differs from `head` at its size. */
  expectHead(head: Head): void {
    const detail = `the head of size ${head.size} is before the first position, ${this.position + 1n}`;
    ensure(head.size >= this.position, "invalid_argument", detail);
    this.expectedHeads.push(head);
    this.checkExpectedHeads();
  }

  /** Reports whether the log, extended by `chainHashes`, is a prefix of the tree of `head`. */
  isSignedExtension(chainHashes: readonly Buffer[], head: Head, consistencyProof: readonly Buffer[]): boolean {
    return verifyConsistency(this.state.frontier.appendLeaves(chainHashes), head, consistencyProof);
  }

  /** Call it only for a record whose chain hash has passed `isSignedExtension`. */
  override applyRecord(record: HashedRecord): JudgedRecord {
    const judged = super.applyRecord(record);
    this.checkExpectedHeads();
    const dueClaims = this.pendingClaims.get(record.position);
    if (dueClaims) {
      if (judged.verdict !== "accepted") throw createStubError(dueClaims[0]);
      checkErasureClaims(dueClaims, record);
      this.pendingClaims.delete(record.position);
    }
    for (const claim of getErasureClaims(record)) {
      if (claim.erasedBy <= record.position) throw createStubError(claim);
      const claims = this.pendingClaims.get(claim.erasedBy);
      if (claims) claims.push(claim);
      else this.pendingClaims.set(claim.erasedBy, [claim]);
    }
    return judged;
  }

  /** Throws unless every expected head and every cited tombstone has been reached. */
  checkComplete(): void {
    const claim = this.firstPendingClaim;
    if (claim) throw createStubError(claim);
    const longerHead = this.expectedHeads.find((head) => head.size > this.position);
    if (longerHead) {
      const detail = `the log ends before the head of size ${longerHead.size}`;
      throw new ChainlogError("truncated", detail, this.position + 1n);
    }
  }

  private checkExpectedHeads(): void {
    for (const head of this.expectedHeads.filter(({ size }) => size === this.position)) {
      ensure(head.root.equals(this.state.frontier.root), "fork_detected", "a signed head has another root", head.size);
    }
  }
}
