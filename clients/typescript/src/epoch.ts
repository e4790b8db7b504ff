import { Decoder, encodeBytes, HASH_SIZE } from "./encoding.js";
import { ensure } from "./errors.js";
import type { StateSection } from "./sections.js";
import type { State } from "./state.js";

/** The fields of an entry that records a recovery. Of two histories, the one with the higher last `number` is current. */
export interface Epoch {
  kind: "epoch";
  number: bigint;
  baseSize: bigint;
  baseRoot: Buffer;
  lostNodes: number[];
}

/** Decodes the fields of an epoch. */
export function decodeEpoch(decoder: Decoder): Epoch {
  const number = decoder.readVarint();
  decoder.ensure(number > 0n && number <= Number.MAX_SAFE_INTEGER, `epoch number ${number}`);
  const baseSize = decoder.readVarint();
  const baseRoot = decoder.readFixed(HASH_SIZE);
  const lostNodes = decoder.readList(() => decoder.readUint16());
  const isAscending = lostNodes.every((node, index) => node > (lostNodes[index - 1] ?? -1));
  decoder.ensure(isAscending, "lost nodes are not strictly ascending");
  return { kind: "epoch", number, baseSize, baseRoot, lostNodes };
}

/** Returns the last accepted epoch, if there is one. */
export function getLastEpoch(state: State): Epoch | undefined {
  const encoded = state.epochs?.at(-1);
  return encoded && decodeEpoch(new Decoder(encoded, "invalid_state"));
}

/** Adds the epoch with `encodedFields` to `state`, or throws its reason code. */
export function applyEpoch(state: State, epoch: Epoch, encodedFields: Buffer): void {
  const hasBase = epoch.baseSize === state.frontier.size && epoch.baseRoot.equals(state.frontier.root);
  ensure(hasBase, "invalid_target", "the epoch's base is not the preceding records");
  ensure(epoch.number > (getLastEpoch(state)?.number ?? 0n), "invalid_target", "the epoch's number does not increase");
  state.epochs = [...(state.epochs ?? []), Buffer.from(encodedFields)];
  state.legalHolds.markIncomplete();
}

/** The accepted epochs in the encoded state. */
export const epochSection: StateSection = {
  encode: (state) => Buffer.concat(state.epochs?.map(encodeBytes) ?? []),
  decode(state, decoder) {
    for (state.epochs = []; !decoder.isAtEnd;) state.epochs.push(decoder.readBytes(1));
  },
};
