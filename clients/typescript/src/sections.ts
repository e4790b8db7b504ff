import { Decoder, encodeBytes, encodeUint8 } from "./encoding.js";
import { keyFactsSection } from "./key_facts.js";
import { LEGAL_HOLDS_TAG, legalHoldsSection } from "./legal_holds.js";
import { inheritanceSection, splitsSection } from "./port_state.js";
import { epochSection } from "./epoch.js";
import type { State } from "./state.js";

/** An optional part of the encoded state. An empty section is omitted. */
export interface StateSection {
  /** Returns the section's content, or no bytes if `state` has none of its facts. */
  encode(state: State): Buffer;
  /** Reads that content into `state`, which has its fixed fields and the sections with lower tags. */
  decode(state: State, decoder: Decoder): void;
}

/** Returns the sections in ascending order of tag. */
function getSections(): Map<number, StateSection> {
  return new Map<number, StateSection>([
    [1, splitsSection],
    [2, inheritanceSection],
    [3, keyFactsSection],
    [5, epochSection],
    [LEGAL_HOLDS_TAG, legalHoldsSection],
  ]);
}

/** Encodes the sections of a `state`. */
export function encodeSections(state: State): Buffer {
  return Buffer.concat(
    [...getSections()].flatMap(([tag, section]) => {
      const content = section.encode(state);
      return content.length === 0 ? [] : [encodeUint8(tag), encodeBytes(content)];
    }),
  );
}

/** Decodes the remaining bytes as sections into `state`. */
export function decodeSections(state: State, decoder: Decoder): void {
  while (!decoder.isAtEnd) {
    const tag = decoder.readUint8();
    const section = getSections().get(tag);
    decoder.ensure(section !== undefined, `unknown section ${tag}`);
    section?.decode(state, new Decoder(decoder.readBytes(1), "invalid_state"));
  }
}
