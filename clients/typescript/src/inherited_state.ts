import { Decoder, HASH_SIZE } from "./encoding.js";
import { decodeEpoch } from "./epoch.js";
import { LEGAL_HOLDS_TAG } from "./legal_holds.js";

const FACTS_TAG = 3;
const EPOCHS_TAG = 5;

/** Returns the sections of the facts and the legal holds, and the epoch number of an encoded state. Unlike `decodeState`, it checks only the framing. */
export function readInheritedState(state: Buffer): {
  factsSection: Buffer;
  legalHoldsSection: Buffer;
  epochNumber: bigint;
} {
  const decoder = new Decoder(state, "invalid_inheritance");
  decoder.readFixed(1 + HASH_SIZE); // version, shard ID
  decoder.readBytes(); // shard name
  decoder.readFixed(HASH_SIZE); // chain hash
  decoder.readBytes(); // frontier
  decoder.readInt64(); // highest timestamp
  decoder.readVarint(); // checkpoint count
  decoder.readVarint(); // last checkpoint position
  decoder.readInt64(); // pending since
  const readStream = () => [decoder.readUint8(), decoder.readUint32(), decoder.readVarint()];
  decoder.readList(() => [decoder.readBytes(), decoder.readList(readStream)]); // grants
  decoder.readList(() => [decoder.readVarint(), decoder.readBytes()]); // registry entries
  const sections = new Map<number, Buffer>();
  while (!decoder.isAtEnd) sections.set(decoder.readUint8(), decoder.readBytes());
  const getSection = (tag: number) => sections.get(tag) ?? Buffer.alloc(0);
  let epochNumber = 0n;
  for (const epochs = new Decoder(getSection(EPOCHS_TAG), "invalid_inheritance"); !epochs.isAtEnd;) {
    const fields = new Decoder(epochs.readBytes(), "invalid_inheritance");
    epochNumber = decodeEpoch(fields).number;
    fields.ensureEnd();
  }
  return { factsSection: getSection(FACTS_TAG), legalHoldsSection: getSection(LEGAL_HOLDS_TAG), epochNumber };
}
