import { encodeBytes, encodeList, encodeVarint, HASH_SIZE } from "./encoding.js";
import { decodeSplit, type Split } from "./port_entries.js";
import type { StateSection } from "./sections.js";

/** An accepted split of a country's shard. */
export interface AcceptedSplit extends Split {
  position: bigint;
}

/** A port's progress in importing the authority of its predecessor. */
export interface Inheritance {
  predecessor: Buffer;
  /** The position of the entry that completed the import, or 0 while the port is pending. */
  openedAt: bigint;
  splitPosition: bigint;
  checkpointPosition: bigint;
  /** The accepted entries of an import that is not complete. */
  entries: { position: bigint; data: Buffer }[];
}

/** Returns the inheritance of a port whose import has not started. */
export function createInheritance(predecessor: Buffer): Inheritance {
  return { predecessor, openedAt: 0n, splitPosition: 0n, checkpointPosition: 0n, entries: [] };
}

/** The section of `State.splits`. */
export const splitsSection: StateSection = {
  encode({ splits }) {
    if (splits.length === 0) return Buffer.alloc(0);
    return encodeList(
      splits.map(({ port, portId, position }) => Buffer.concat([encodeBytes(port), portId, encodeVarint(position)])),
    );
  },
  decode(state, decoder) {
    state.splits = decoder.readList(() => ({ ...decodeSplit(decoder), position: decoder.readVarint() }));
  },
};

/** The section of `State.inheritance`. */
export const inheritanceSection: StateSection = {
  encode({ inheritance }) {
    if (!inheritance) return Buffer.alloc(0);
    const { predecessor, openedAt, splitPosition, checkpointPosition, entries } = inheritance;
    const progress =
      openedAt === 0n
        ? [encodeList(entries.map(({ position, data }) => Buffer.concat([encodeVarint(position), encodeBytes(data)])))]
        : [encodeVarint(splitPosition), encodeVarint(checkpointPosition)];
    return Buffer.concat([predecessor, encodeVarint(openedAt), ...progress]);
  },
  decode(state, decoder) {
    const inheritance = { ...createInheritance(decoder.readFixed(HASH_SIZE)), openedAt: decoder.readVarint() };
    state.inheritance =
      inheritance.openedAt === 0n
        ? {
            ...inheritance,
            entries: decoder.readList(() => ({ position: decoder.readVarint(), data: decoder.readBytes() })),
          }
        : { ...inheritance, splitPosition: decoder.readVarint(), checkpointPosition: decoder.readVarint() };
  },
};
