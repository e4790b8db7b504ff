import { Decoder, encodeBytes, encodeList, HASH_SIZE } from "./encoding.js";
import type { Target } from "./entry.js";
import { ensure } from "./errors.js";
import type { StateSection } from "./sections.js";

/** The limit of the key hashes in one `legal_hold` entry. */
export const MAX_ENTRY_KEY_COUNT = 1 << 14;
/** The first byte of the fact by which a port inherits a hold. */
export const HOLD_FACT_TYPE = 8;
const MAX_HOLD_COUNT = 1 << 14;
const MAX_HELD_KEY_COUNT = 1 << 18;

/** The fields of a `legal_hold` entry. Only an inherited hold has no key hashes, and it covers every key. */
export interface LegalHold {
  kind: "legal_hold";
  id: Buffer;
  caseName: string;
  keyHashes: Buffer[];
}

/** Decodes a hold with `minKeyCount` to `maxKeyCount` key hashes. */
export function decodeLegalHold(decoder: Decoder, minKeyCount: number, maxKeyCount: number): LegalHold {
  return {
    kind: "legal_hold",
    id: decoder.readFixed(HASH_SIZE),
    caseName: decoder.readText(1, 256),
    keyHashes: decoder.readList(() => decoder.readFixed(16), minKeyCount, maxKeyCount),
  };
}

/** The open legal holds of a shard. */
export class LegalHolds {
  /** IDs and key hashes are in hex. */
  private readonly holds = new Map<string, { caseName: string; keyHashes: Set<string> }>();
  private keyHashCount = 0;
  /** Caches the union of the holds' key hashes. */
  private heldKeyHashes: Set<string> | undefined;

  get coversAllKeys(): boolean {
    return [...this.holds.values()].some(({ keyHashes }) => keyHashes.size === 0);
  }

  /** Throws `legal_hold` if a hold covers one of `targets`. */
  checkTargets(targets: readonly Target[]): void {
    const held = (this.heldKeyHashes ??= new Set([...this.holds.values()].flatMap(({ keyHashes }) => [...keyHashes])));
    const isCovered = this.coversAllKeys || targets.some(({ keyHash }) => held.has(keyHash.toString("hex")));
    ensure(!isCovered, "legal_hold", "a legal hold covers a target");
  }

  addHold({ id, caseName, keyHashes }: LegalHold): void {
    const existing = this.holds.get(id.toString("hex"));
    ensure(!existing || existing.caseName === caseName, "invalid_target", "the hold has another case");
    const merged = new Set([...(existing?.keyHashes ?? []), ...keyHashes.map((keyHash) => keyHash.toString("hex"))]);
    const keyHashCount = this.keyHashCount - (existing?.keyHashes.size ?? 0) + merged.size;
    const hasCapacity = existing !== undefined || this.holds.size < MAX_HOLD_COUNT;
    ensure(hasCapacity && keyHashCount <= MAX_HELD_KEY_COUNT, "limit_exceeded", "too many holds or key hashes");
    this.holds.set(id.toString("hex"), { caseName, keyHashes: merged });
    this.keyHashCount = keyHashCount;
    this.heldKeyHashes = undefined;
  }

  releaseHold(id: Buffer): void {
    const hold = this.holds.get(id.toString("hex"));
    ensure(hold, "invalid_target", "the hold is not open");
    this.holds.delete(id.toString("hex"));
    this.keyHashCount -= hold.keyHashes.size;
    this.heldKeyHashes = undefined;
  }

  /** Adds the hold in a fact of a port's import. */
  applyFact(fact: Buffer): void {
    const decoder = new Decoder(fact.subarray(1), "invalid_inheritance");
    const hold = decodeLegalHold(decoder, 0, 0);
    decoder.ensureEnd();
    decoder.ensure(!this.holds.has(hold.id.toString("hex")), "the hold is repeated");
    this.addHold(hold);
  }

  encode(): Buffer {
    const decodeHex = (text: string) => Buffer.from(text, "hex");
    return Buffer.concat(
      [...this.holds]
        .sort(([first], [second]) => (first < second ? -1 : 1))
        .flatMap(([id, { caseName, keyHashes }]) => [
          decodeHex(id),
          encodeBytes(Buffer.from(caseName)),
          encodeList([...keyHashes].sort().map(decodeHex)),
        ]),
    );
  }
}

/** Section 6 of the state. */
export const legalHoldsSection: StateSection = {
  encode: ({ legalHolds }) => legalHolds.encode(),
  decode({ legalHolds }, decoder) {
    while (!decoder.isAtEnd) legalHolds.addHold(decodeLegalHold(decoder, 0, MAX_HELD_KEY_COUNT));
  },
};
