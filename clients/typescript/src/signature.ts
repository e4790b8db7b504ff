import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { createHash } from "node:crypto";

/** The size in bytes of an Ed25519 signature. */
export const SIGNATURE_SIZE = 64;

const { Point } = ed25519;
const GROUP_ORDER = Point.Fn.ORDER;

function decodePoint(encoding: Buffer, allowNonCanonical: boolean) {
  try {
    return Point.fromBytes(encoding, allowNonCanonical);
  } catch {
    return undefined;
  }
}

/** Verifies an Ed25519 signature under ZIP-215. The challenge hashes R and the key as given, not re-encoded. */
export function verifySignature(publicKey: Buffer, message: Buffer, signature: Buffer): boolean {
  if (signature.length !== SIGNATURE_SIZE) return false;
  const encodedR = signature.subarray(0, 32);
  const pointA = decodePoint(publicKey, true);
  const pointR = decodePoint(encodedR, true);
  const scalar = bytesToNumberLE(signature.subarray(32));
  if (!pointA || !pointR || scalar >= GROUP_ORDER) return false;
  const challengeHash = createHash("sha512").update(encodedR).update(publicKey).update(message).digest();
  const challenge = bytesToNumberLE(challengeHash) % GROUP_ORDER;
  const difference = pointR.add(pointA.multiplyUnsafe(challenge)).subtract(Point.BASE.multiplyUnsafe(scalar));
  return difference.clearCofactor().is0();
}

/** Reports whether a key may receive authority: it is a canonically encoded point that is not of small order. */
export function isValidKey(publicKey: Buffer): boolean {
  return decodePoint(publicKey, false)?.isSmallOrder() === false;
}
