import { isAscending } from "./authority.js";
import { Decoder, encodeBytes, encodeList, encodeUint8 } from "./encoding.js";
import type { Target } from "./entry.js";
import { ensure } from "./errors.js";
import type { StateSection } from "./sections.js";

/** The tag of the state's section with the open holds. */
export const LEGAL_HOLDS_TAG = 6;
const MAX_ENTRY_KEY_COUNT = 1 << 14;
const MAX_HOLD_COUNT = 1 << 14;
const MAX_HELD_KEY_COUNT = 1 << 18;

/** The fields of a `legal_hold` entry. An incomplete hold covers every key. */
export interface LegalHold {
  kind: "legal_hold";
  caseName: string;
  keyHashes: Buffer[];
  isComplete: boolean;
}

/** The fields of a `legal_release` entry. */
export interface LegalRelease {
  kind: "legal_release";
  caseName: string;
}

/** Decodes the fields of a `legal_hold` entry, or a hold in the state. */
export function decodeLegalHold(decoder: Decoder, maxKeyCount = MAX_ENTRY_KEY_COUNT): LegalHold {
  const caseName = decoder.readText(1, 256);
  const keyHashes = decoder.readList(() => decoder.readFixed(16), 0, maxKeyCount);
  decoder.ensure(isAscending(keyHashes), "the key hashes of a legal hold are not strictly ascending");
  return { kind: "legal_hold", caseName, keyHashes, isComplete: decoder.readBool() };
}

function decodeSection(decoder: Decoder): LegalHold[] {
  const holds: LegalHold[] = [];
  while (!decoder.isAtEnd) holds.push(decodeLegalHold(decoder, MAX_HELD_KEY_COUNT));
  decoder.ensure(isAscending(holds.map(({ caseName }) => Buffer.from(caseName))), "legal holds are out of order");
  return holds;
}

/** The open legal holds of a shard. */
export class LegalHolds {
  /** By case. Key hashes are in hex. */
  private readonly holds = new Map<string, { keyHashes: Set<string>; isComplete: boolean }>();
  private keyHashCount = 0;
  /** Caches the union of the holds' key hashes. */
  private heldKeyHashes: Set<string> | undefined;

  /** Throws `legal_hold` if a hold covers one of `targets`. */
  checkTargets(targets: readonly Target[]): void {
    const holds = [...this.holds.values()];
    const held = (this.heldKeyHashes ??= new Set(holds.flatMap(({ keyHashes }) => [...keyHashes])));
    const isCovered =
      holds.some(({ isComplete }) => !isComplete) || targets.some(({ keyHash }) => held.has(keyHash.toString("hex")));
    ensure(!isCovered, "legal_hold", "a legal hold covers a target");
  }

  /** Applies an authorized entry, or throws its reason code. */
  applyEntry(fields: LegalHold | LegalRelease): void {
    const earlier = this.holds.get(fields.caseName);
    let keyHashCount = this.keyHashCount - (earlier?.keyHashes.size ?? 0);
    if (fields.kind === "legal_release") {
      ensure(this.holds.delete(fields.caseName), "invalid_target", "the case has no open legal hold");
    } else {
      const keyHashes = new Set([
        ...(earlier?.keyHashes ?? []),
        ...fields.keyHashes.map((hash) => hash.toString("hex")),
      ]);
      keyHashCount += keyHashes.size;
      const hasCapacity = earlier !== undefined || this.holds.size < MAX_HOLD_COUNT;
      ensure(hasCapacity && keyHashCount <= MAX_HELD_KEY_COUNT, "limit_exceeded", "too many legal holds or key hashes");
      this.holds.set(fields.caseName, { keyHashes, isComplete: fields.isComplete });
    }
    this.keyHashCount = keyHashCount;
    this.heldKeyHashes = undefined;
  }

  /** Follows an accepted epoch. */
  markIncomplete(): void {
    for (const hold of this.holds.values()) hold.isComplete = false;
  }

  encode(): Buffer {
    const holds = [...this.holds].map(([caseName, hold]) => ({ ...hold, caseBytes: Buffer.from(caseName) }));
    return Buffer.concat(
      holds
        .sort((first, second) => first.caseBytes.compare(second.caseBytes))
        .flatMap(({ caseBytes, keyHashes, isComplete }) => [
          encodeBytes(caseBytes),
          encodeList([...keyHashes].sort().map((text) => Buffer.from(text, "hex"))),
          encodeUint8(Number(isComplete)),
        ]),
    );
  }
}

/** Returns the holds with which a port opens, from the `section` of its predecessor's state. */
export function inheritLegalHolds(section: Buffer): LegalHolds {
  const inherited = new LegalHolds();
  for (const hold of decodeSection(new Decoder(section, "invalid_inheritance"))) {
    inherited.applyEntry({ ...hold, keyHashes: [], isComplete: false });
  }
  return inherited;
}

/** The open legal holds in the encoded state. */
export const legalHoldsSection: StateSection = {
  encode: ({ legalHolds }) => legalHolds.encode(),
  decode({ legalHolds }, decoder) {
    for (const hold of decodeSection(decoder)) legalHolds.applyEntry(hold);
  },
};
