import { type KeySet, Permission } from "./authority.js";
import type { Backfill } from "./backfill.js";
import { computeHash, HASH_SIZE } from "./encoding.js";
import type { RevokeKey } from "./entry.js";
import { ensure } from "./errors.js";
import { MAX_SIGNER_PATH_COUNT } from "./key_facts.js";
import { getCountry } from "./names.js";
import type { DecodedRecord } from "./record.js";
import { acceptsIssuerKeys, getGrantPath, type Grant, isFromOperator, isLive, type State } from "./state.js";

/** The key and the subject path of the root keys. */
const ROOT_IDENTITY = Buffer.alloc(HASH_SIZE);

const getKey = (grant: Grant): Buffer => (grant.position === 0n ? undefined : grant.keys[0]) ?? ROOT_IDENTITY;

function computeSubjectPath(state: State, grant: Grant): string {
  return getGrantPath(state, grant.position)
    .slice(0, -1)
    .reduceRight<Buffer>((path, { subject }) => computeHash("CL1P", path, Buffer.from(subject)), ROOT_IDENTITY)
    .toString("hex");
}

const listIdentities = (state: State, grant: Grant) => [
  getKey(grant).toString("hex"),
  computeSubjectPath(state, grant),
];

/** Marks the grants for which `isTarget` holds, and their descendants, as revoked at `position`. */
export function revokeGrants(state: State, position: bigint, isTarget: (grant: Grant) => boolean): void {
  // A parent precedes its children, so one pass reaches every descendant.
  for (const grant of state.grants.values()) {
    if (grant.revokedAt === 0n && (state.grants.get(grant.parent)?.revokedAt === position || isTarget(grant))) {
      grant.revokedAt = position;
    }
  }
}

/** Returns the test for the grants that `key` controls, and for the flattened copies of the grants below it. */
function createDependencyTest(state: State, { key, formerKeys }: RevokeKey): (grant: Grant) => boolean {
  const isKey = (other: Buffer) => other.equals(key);
  const isControlled = (grant: Grant) =>
    isKey(getKey(grant)) || grant.formerKeys.slice(grant.replacedKeyCount).some(isKey);
  const held = [...state.grants.values()].filter(
    (grant) => (isKey(getKey(grant)) || grant.formerKeys.some(isKey)) && isFromOperator(state, grant),
  );
  const issuerKeys = held.length === 0 ? [key, ...formerKeys] : [...formerKeys];
  for (const grant of held.filter(isControlled)) {
    const keys = [...grant.formerKeys, getKey(grant)];
    issuerKeys.push(...keys.slice(0, keys.findIndex(isKey) + 1));
  }
  return (grant) =>
    isControlled(grant) || grant.issuerKeys.some((recorded) => issuerKeys.some((other) => other.equals(recorded)));
}

/** Charges the first least charged account of `grants`, unless one of them has none. */
function chargeAccount(state: State, grants: Grant[]): void {
  const getCount = (account: string) => state.charges?.get(account) ?? 0n;
  let selected: string | undefined;
  for (const grant of grants) {
    const broker = getGrantPath(state, grant.position).at(-3);
    if (!broker) return;
    const account = computeSubjectPath(state, broker);
    if (selected === undefined || getCount(account) < getCount(selected)) selected = account;
  }
  if (selected !== undefined) state.charges?.set(selected, getCount(selected) + 1n);
}

/** Judges and applies a `backfill` entry. */
export function applyBackfill(state: State, { position, timestamp }: DecodedRecord, { grants }: Backfill): void {
  ensure(grants.length > 0 || !state.charges, "invalid_target", "the shard already has its final backfill");
  const additions = new Map(
    grants.map((added) => {
      const grant = state.grants.get(added.position);
      ensure(
        grant &&
          added.formerKeys.length === grant.rotations.length - grant.formerKeys.length &&
          (added.issuerKeys.length === 0 || acceptsIssuerKeys(state, grant)),
        "invalid_target",
        `grant ${added.position} does not lack these keys`,
      );
      return [grant, added];
    }),
  );
  state.isTrackingKeys = true;
  if (grants.length === 0) {
    state.charges = new Map();
    return;
  }
  const listDependent = (revocation: RevokeKey) =>
    new Set([...additions.keys()].filter(createDependencyTest(state, revocation)));
  // No revocation has missed a dependency that the state already had, such as that of a reinstated key's new grant.
  const revocations = [...state.revocations.values()].map((revocation) => ({
    ...revocation,
    previouslyDependent: listDependent(revocation),
  }));
  for (const [grant, { formerKeys, replacedKeyCount, issuerKeys }] of additions) {
    grant.replacedKeyCount = grant.replacedKeyCount > 0 ? grant.replacedKeyCount + formerKeys.length : replacedKeyCount;
    grant.formerKeys.unshift(...formerKeys);
    grant.issuerKeys.push(...issuerKeys);
  }
  for (const revocation of revocations) {
    const { signer, signerPaths, previouslyDependent } = revocation;
    const dependent = listDependent(revocation);
    const isSigner = (issuer: Grant) =>
      getKey(issuer).equals(signer) || signerPaths.includes(computeSubjectPath(state, issuer));
    revokeGrants(
      state,
      position,
      (grant) =>
        dependent.has(grant) &&
        !previouslyDependent.has(grant) &&
        isLive(grant, timestamp) &&
        getGrantPath(state, grant.parent).some(isSigner),
    );
  }
}

/** Judges and applies a `revoke_key` entry. `authenticateRoots` checks its signatures as those of the root keys. */
export function applyRevocation(
  state: State,
  record: DecodedRecord,
  fields: RevokeKey,
  authenticateRoots: () => void,
): void {
  const { key, signer, country, scopeId } = fields;
  const { position, timestamp, data, entry } = record;
  const digest = record.digest.toString("hex");
  const isInScope = country === "" ? scopeId.equals(state.shardId) : country === getCountry(state.shardName);
  ensure(isInScope, "invalid_target", "the revocation is for other shards");
  ensure(!state.revocations.has(digest), "invalid_target", "the shard already has the revocation");
  const signerGrants = [...state.grants.values()].filter(
    (grant) => getKey(grant).equals(signer) && isLive(grant, timestamp),
  );
  if (signer.equals(ROOT_IDENTITY)) {
    authenticateRoots();
  } else {
    const isSigned = entry.signatures.every((signature) => signature.key.equals(signer));
    ensure(isSigned && signerGrants.length > 0, "wrong_key", "the signer holds no live grant");
  }
  const delegatingGrants = signerGrants.filter(
    (grant) => grant.position !== 0n && grant.depth > 0 && grant.permissions & Permission.grant,
  );
  chargeAccount(state, key.equals(signer) ? signerGrants : delegatingGrants);
  const isDependent = createDependencyTest(state, fields);
  const paths = delegatingGrants.map((grant) => computeSubjectPath(state, grant));
  const signerPaths = [...new Set(paths)].slice(0, MAX_SIGNER_PATH_COUNT);
  revokeGrants(state, position, (grant) => {
    const isHeld = getKey(grant).equals(key);
    if (!isDependent(grant) || !isLive(grant, timestamp)) return false;
    return (
      (isHeld && key.equals(signer)) ||
      getGrantPath(state, grant.parent).some((issuer) => getKey(issuer).equals(signer))
    );
  });
  state.revocations.set(digest, { ...fields, digest, data, position, signerPaths, reinstaters: new Set() });
}

/** Judges and applies a `reinstate` entry under `signer`. */
export function applyReinstatement(state: State, signer: Grant, digest: Buffer): void {
  const revocation = state.revocations.get(digest.toString("hex"));
  ensure(revocation, "invalid_target", "the shard has no such revocation");
  for (const identity of listIdentities(state, signer)) revocation.reinstaters.add(identity);
  chargeAccount(state, [signer]);
}

/** Throws `key_revoked` if a revocation bars `recipient` from a child of the grant at `issuerPosition`. */
export function checkRecipient(state: State, recipient: KeySet, issuerPosition: bigint): void {
  for (const { key, signer, signerPaths, reinstaters } of state.revocations.values()) {
    if (!recipient.keys.some((other) => other.equals(key))) continue;
    const identities = getGrantPath(state, issuerPosition).flatMap((grant) => listIdentities(state, grant));
    const isCovered =
      key.equals(signer) || [signer.toString("hex"), ...signerPaths].some((other) => identities.includes(other));
    ensure(!isCovered || identities.some((identity) => reinstaters.has(identity)), "key_revoked", "the key is revoked");
  }
}

/** Keeps the key that a rotation under `signer` is about to take from `target`. */
export function recordRotation(state: State, target: Grant, signer: Grant): void {
  if (!state.isTrackingKeys) return;
  target.formerKeys.push(getKey(target));
  if (signer !== target) target.replacedKeyCount = target.formerKeys.length;
}
