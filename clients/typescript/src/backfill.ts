import { type Decoder, KEY_SIZE } from "./encoding.js";

/** The limit of the issuer keys of one flattened copy. */
export const MAX_ISSUER_KEY_COUNT = 32;
const MAX_FORMER_KEY_COUNT = 4096;
const MAX_GRANT_COUNT = 1000;

/** The keys that the state lacks for grants from feature level 1. One without grants is the final backfill. */
export interface Backfill {
  kind: "backfill";
  grants: { position: bigint; replacedKeyCount: number; formerKeys: Buffer[]; issuerKeys: Buffer[] }[];
}

/** Decodes the fields of a `backfill` entry. */
export function decodeBackfill(decoder: Decoder): Backfill {
  const readKeys = (maxCount: number) => decoder.readList(() => decoder.readFixed(KEY_SIZE), 0, maxCount);
  let previousPosition = 0n;
  const readGrant = () => {
    const position = decoder.readVarint();
    const replacedKeyCount = Number(decoder.readVarint());
    const formerKeys = readKeys(MAX_FORMER_KEY_COUNT);
    decoder.ensure(position > previousPosition && replacedKeyCount <= formerKeys.length, "invalid backfilled grant");
    previousPosition = position;
    return { position, replacedKeyCount, formerKeys, issuerKeys: readKeys(MAX_ISSUER_KEY_COUNT) };
  };
  return { kind: "backfill", grants: decoder.readList(readGrant, 0, MAX_GRANT_COUNT) };
}
