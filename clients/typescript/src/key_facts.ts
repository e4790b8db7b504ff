import { MAX_ISSUER_KEY_COUNT } from "./backfill.js";
import { Decoder, encodeBytes, encodeList, encodeUint8, encodeVarint, HASH_SIZE, KEY_SIZE } from "./encoding.js";
import { decodeEntry, type RevokeKey } from "./entry.js";
import { computeDigest } from "./record.js";
import type { StateSection } from "./sections.js";
import { acceptsIssuerKeys, type State } from "./state.js";

/** The limit of the subject paths that one revocation records. */
export const MAX_SIGNER_PATH_COUNT = 16;
const FactType = {
  tracking: 1,
  keyHistory: 2,
  revocation: 3,
  reinstater: 4,
  issuerKeys: 5,
  finalBackfill: 6,
  account: 7,
};

/** An accepted `revoke_key` entry. Its digest, paths and reinstaters are in hex. */
export interface Revocation extends RevokeKey {
  digest: string;
  data: Buffer;
  /** 0 for one that a port has inherited. */
  position: bigint;
  signerPaths: string[];
  reinstaters: Set<string>;
}

const decodeHex = (text: string) => Buffer.from(text, "hex");

function listFacts(state: State): Buffer[] {
  const facts = state.isTrackingKeys ? [[encodeUint8(FactType.tracking)]] : [];
  for (const { position, replacedKeyCount, formerKeys } of state.grants.values()) {
    if (formerKeys.length === 0) continue;
    facts.push([
      encodeUint8(FactType.keyHistory),
      encodeVarint(position),
      encodeVarint(replacedKeyCount),
      encodeList(formerKeys),
    ]);
  }
  for (const { position, data, signerPaths, digest, reinstaters } of state.revocations.values()) {
    facts.push([
      encodeUint8(FactType.revocation),
      encodeVarint(position),
      encodeBytes(data),
      encodeList(signerPaths.map(decodeHex)),
    ]);
    for (const identity of [...reinstaters].sort())
      facts.push([encodeUint8(FactType.reinstater), decodeHex(digest + identity)]);
  }
  for (const { position, issuerKeys } of state.grants.values()) {
    if (issuerKeys.length > 0)
      facts.push([encodeUint8(FactType.issuerKeys), encodeVarint(position), encodeList(issuerKeys)]);
  }
  if (state.charges) facts.push([encodeUint8(FactType.finalBackfill)]);
  for (const [account, count] of [...(state.charges ?? [])].sort(([first], [second]) => (first < second ? -1 : 1))) {
    facts.push([encodeUint8(FactType.account), decodeHex(account), encodeVarint(count)]);
  }
  return facts.map((parts) => Buffer.concat(parts));
}

/** Adds the fact in `decoder` to `state`, or throws and changes nothing. */
export function applyFact(state: State, decoder: Decoder, mapPosition = (position: bigint) => position): void {
  const readHash = () => decoder.readFixed(HASH_SIZE).toString("hex");
  const type = decoder.readUint8();
  if (type === FactType.tracking && !state.isTrackingKeys) {
    decoder.ensureEnd();
    state.isTrackingKeys = true;
  } else if (type === FactType.keyHistory && state.isTrackingKeys) {
    const grant = state.grants.get(mapPosition(decoder.readVarint()));
    const replacedKeyCount = Number(decoder.readVarint());
    const formerKeys = decoder.readList(() => decoder.readFixed(KEY_SIZE), 1, grant?.rotations.length ?? 0);
    decoder.ensure(grant?.position !== 0n && replacedKeyCount <= formerKeys.length, "invalid former keys");
    decoder.ensure(grant?.formerKeys.length === 0, "the grant already has former keys");
    decoder.ensureEnd();
    if (grant) Object.assign(grant, { formerKeys, replacedKeyCount });
  } else if (type === FactType.revocation) {
    const position = mapPosition(decoder.readVarint());
    const entry = decodeEntry(decoder.readBytes());
    const { fields, data } = entry;
    const digest = computeDigest(state.shardId, entry).toString("hex");
    const signerPaths = decoder.readList(readHash, 0, MAX_SIGNER_PATH_COUNT);
    decoder.ensure(fields.kind === "revoke_key" && !state.revocations.has(digest), "expected a new revocation");
    decoder.ensureEnd();
    if (fields.kind === "revoke_key")
      state.revocations.set(digest, { ...fields, digest, data, position, signerPaths, reinstaters: new Set() });
  } else if (type === FactType.issuerKeys && state.isTrackingKeys) {
    const grant = state.grants.get(mapPosition(decoder.readVarint()));
    const issuerKeys = decoder.readList(() => decoder.readFixed(KEY_SIZE), 1, MAX_ISSUER_KEY_COUNT);
    decoder.ensure(grant !== undefined && acceptsIssuerKeys(state, grant), "invalid issuer keys");
    decoder.ensureEnd();
    if (grant) grant.issuerKeys = issuerKeys;
  } else if (type === FactType.finalBackfill && state.isTrackingKeys && !state.charges) {
    decoder.ensureEnd();
    state.charges = new Map();
  } else if (type === FactType.account && state.charges) {
    const account = readHash();
    const count = decoder.readVarint();
    decoder.ensure(
      /[^0]/.test(account) && !state.charges.has(account) && count > 0n && count < 2n ** 31n,
      "invalid account",
    );
    decoder.ensureEnd();
    state.charges.set(account, count);
  } else {
    decoder.ensure(type === FactType.reinstater, `a fact of type ${type} is unknown or out of order`);
    const revocation = state.revocations.get(readHash());
    const identity = readHash();
    decoder.ensure(revocation !== undefined, "a reinstatement precedes its revocation");
    decoder.ensureEnd();
    revocation?.reinstaters.add(identity);
  }
}

/** Returns the content of `keyFactsSection` for `facts`. */
export function encodeFacts(facts: Buffer[]): Buffer {
  return facts.length === 0 ? Buffer.alloc(0) : encodeList(facts.map((fact) => encodeBytes(fact)));
}

/** The section of the former and the revoked keys. */
export const keyFactsSection: StateSection = {
  encode: (state) => encodeFacts(listFacts(state)),
  decode(state, decoder) {
    for (const fact of decoder.readList(() => decoder.readBytes()))
      applyFact(state, new Decoder(fact, "invalid_state"));
  },
};
