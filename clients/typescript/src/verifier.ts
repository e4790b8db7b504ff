import {
  allowsType,
  type GrantFields,
  isExpired,
  isSameKeySet,
  isWithin,
  type KeySet,
  Permission,
} from "./authority.js";
import type { Change } from "./changes.js";
import { computeHash } from "./encoding.js";
import { decodeEntry, type Entry, type Fields, isDerived } from "./entry.js";
import { applyEpoch, getLastEpoch } from "./epoch.js";
import { catchError, ChainlogError, ensure } from "./errors.js";
import { applyHoldRule, isDeniedHolds, needsHoldPermission } from "./hold_rule.js";
import { GrantImport, hasValidInheritedSignatures, InheritanceJudge } from "./inheritance.js";
import { Frontier } from "./merkle.js";
import { getCountry, getRegistryName } from "./names.js";
import type { Inherit, Split } from "./port_entries.js";
import { createInheritance } from "./port_state.js";
import {
  computeShardId,
  type DecodedRecord,
  type HashedRecord,
  hashRecord,
  hasValidSignatures,
  type LogRecord,
} from "./record.js";
import { checkGenesisKeys, Registry } from "./registry.js";
import {
  applyBackfill,
  applyReinstatement,
  applyRevocation,
  checkRecipient,
  recordRotation,
  revokeGrants,
} from "./revocation.js";
import { isValidKey } from "./signature.js";
import {
  createGrant,
  createRootGrant,
  encodeGrantState,
  encodeState,
  getGrantPath,
  type Grant,
  isLive,
  pruneGrants,
  type State,
} from "./state.js";

const MAX_GRANT_COUNT = 1 << 20;
const MAX_ROTATION_COUNT = 4096;
const MAX_SPLIT_COUNT = 1 << 16;

/** A record with its verdict. */
export interface JudgedRecord extends HashedRecord {
  /** `accepted`, or the reason code of the rejection. */
  verdict: string;
  /** The subject of the grant that authorized the entry; empty for a derived or a rejected entry. */
  subject: string;
  /** That grant's ancestors, from its issuer to the root keys. An issuer chooses the subject, so it proves nothing alone. */
  issuers: { grant: bigint; subject: string }[];
}

function checkPermission(grant: Grant, name: keyof typeof Permission): void {
  ensure(grant.permissions & Permission[name], "permission_denied", `grant ${grant.position} lacks ${name}`);
}

function checkKeys({ keys }: KeySet): void {
  ensure(keys.every(isValidKey), "invalid_key", "a new key is not valid");
}

function checkSequence(grant: Grant, entry: Entry): void {
  const stream = grant.streams.get(entry.stream);
  const expected = (stream?.lastSequence ?? 0n) + 1n;
  const code = entry.sequence < expected ? "sequence_used" : "sequence_gap";
  ensure(entry.sequence === expected, code, `the sequence number is ${entry.sequence}, expected ${expected}`);
  ensure(!entry.continues || stream?.session === entry.session, "session_mismatch", "the stream has another session");
}

/** The state machine that gives each record of a shard its verdict. It checks no head. */
export class Verifier {
  /** The configuration, if the shard is a registry. */
  registry: Registry | undefined;
  private readonly inheritanceJudge: InheritanceJudge;
  /** With `isSparse`, set while only `inherit` entries have followed the genesis of a port with a predecessor. */
  private sparseImport: GrantImport | undefined;

  /** With `isSparse`, the records are a proof's subset of the log, and checks that need the others are skipped. */
  constructor(
    readonly state: State,
    private readonly isSparse = false,
  ) {
    for (const { position, data } of state.registryEntries) {
      const { fields } = decodeEntry(data);
      ensure("changes" in fields, "invalid_state", `a registry entry has the kind ${fields.kind}`);
      this.registry = (this.registry ?? new Registry(state.shardName, state.shardId)).applyChanges(
        position,
        fields.changes,
      ).registry;
    }
    this.inheritanceJudge = new InheritanceJudge(state, Verifier.applyInheritedAction);
    for (const { position, data } of state.inheritance?.entries.splice(0) ?? []) {
      const { fields } = decodeEntry(data);
      ensure(fields.kind === "inherit", "invalid_state", `an entry of the import has the kind ${fields.kind}`);
      this.inheritanceJudge.applyEntry(fields, position, data);
    }
    const epoch = getLastEpoch(state);
    if (epoch) this.registry = this.registry?.applyEpoch(epoch);
  }

  private static readonly applyInheritedAction = (state: State, record: DecodedRecord): void => {
    const { fields } = record.entry;
    const verifier = new Verifier(state, true);
    ensure(
      fields.kind === "grant" || fields.kind === "rotate" || fields.kind === "hold_rule",
      "invalid_inheritance",
      `an inherited ${fields.kind}`,
    );
    verifier.applyFields(record, verifier.authenticateSigner(record), fields);
  };

  /** The last applied position. */
  get position(): bigint {
    return this.state.frontier.size;
  }

  /** Chains `records` onto the last applied one, and leaves the state unchanged. */
  hashRecords(records: readonly LogRecord[]): HashedRecord[] {
    let chainHash = this.state.chainHash;
    return records.map((record, index) => {
      const expected = this.position + BigInt(index + 1);
      ensure(record.position === expected, "chain_mismatch", `found position ${record.position}`, expected);
      const hashed = hashRecord(this.state.shardId, chainHash, record);
      chainHash = hashed.chainHash;
      return hashed;
    });
  }

  /** Judges the next record, which must come from `hashRecords`, and advances the state. */
  applyRecord(record: HashedRecord): JudgedRecord {
    const result = catchError(() => this.applyEntry(record));
    const { state } = this;
    state.chainHash = record.chainHash;
    state.frontier = state.frontier.appendLeaves([record.chainHash]);
    if (record.timestamp > state.highestTimestamp) state.highestTimestamp = record.timestamp;
    return result instanceof ChainlogError
      ? { ...record, verdict: result.code, subject: "", issuers: [] }
      : { ...record, verdict: "accepted", subject: result, issuers: this.listIssuers(record) };
  }

  private listIssuers({ entry, position }: HashedRecord): JudgedRecord["issuers"] {
    if (!entry || isDerived(entry.fields.kind)) return [];
    const path = getGrantPath(this.state, entry.fields.kind === "genesis" ? position : entry.grant);
    return path.slice(1).map((issuer) => ({ grant: issuer.position, subject: issuer.subject }));
  }

  /** Returns the entry's subject, or throws its reason code. Every check precedes the first change of the state. */
  private applyEntry(hashed: HashedRecord): string {
    const { entry, position, timestamp } = hashed;
    ensure(entry, "malformed_entry", "the entry does not decode");
    ensure(hasValidSignatures(entry, hashed.digest), "invalid_signature", "a signature does not match the digest");
    ensure(
      entry.fields.kind !== "inherit" || hasValidInheritedSignatures(entry.fields),
      "invalid_signature",
      "the inherited record has an invalid signature",
    );
    ensure(
      this.isSparse || timestamp >= this.state.highestTimestamp,
      "timestamp_regression",
      "the timestamp decreases",
    );
    const record = { ...hashed, entry };
    const { fields } = entry;
    if (fields.kind === "genesis" || position === 1n) return this.applyGenesis(record);
    if (fields.kind === "epoch") {
      applyEpoch(this.state, fields, entry.encodedFields);
      this.registry = this.registry?.applyEpoch(fields);
      return "";
    }
    if (fields.kind === "checkpoint") {
      this.applyCheckpoint(record, fields);
      return "";
    }
    if (fields.kind === "inherit") {
      this.applyInherit(record, fields);
      return "";
    }
    ensure(this.state.inheritance?.openedAt !== 0n, "not_ready", "the port has not inherited its grants");
    this.sparseImport = undefined;
    if (fields.kind === "revoke_key") {
      applyRevocation(this.state, record, fields, () => this.authenticateSigner(record));
      return "";
    }
    if (fields.kind === "backfill") {
      applyBackfill(this.state, record, fields);
      return "";
    }
    if (fields.kind === "track_keys") {
      ensure(!this.state.isTrackingKeys, "invalid_target", "the shard already tracks former keys");
      this.state.isTrackingKeys = true;
      return "";
    }
    const signer = this.authenticateSigner(record);
    const usesStream = entry.sequence !== 0n;
    if (!this.isSparse && usesStream) checkSequence(signer, entry);
    this.applyFields(record, signer, fields);
    if (usesStream) signer.streams.set(entry.stream, { session: entry.session, lastSequence: entry.sequence });
    return signer.subject;
  }

  private applyGenesis({ entry, position, data }: DecodedRecord): string {
    const { state } = this;
    const genesis = entry.fields;
    const isFirst = position === 1n && computeShardId(data).equals(state.shardId);
    ensure(genesis.kind === "genesis" && isFirst, "invalid_genesis", "expected the shard's genesis at position 1");
    checkGenesisKeys(entry, genesis);
    if (genesis.shard === getRegistryName(genesis.shard)) {
      const { registry, createdShards } = new Registry(genesis.shard, state.shardId).applyChanges(
        position,
        genesis.changes,
      );
      ensure(
        registry.getReplicas(genesis.shard).length > 0,
        "invalid_configuration",
        "the registry has no replica set",
      );
      const hasSameRoots = createdShards.every(({ roots }) => isSameKeySet(roots, genesis.roots));
      ensure(hasSameRoots, "invalid_configuration", "a created shard has other root keys");
      this.registry = registry;
      state.registryEntries.push({ position, data });
    }
    state.shardName = genesis.shard;
    state.grants.set(0n, createRootGrant(genesis, 1n));
    state.grants.set(1n, createGrant(genesis.creator, 1n, 0n));
    if (genesis.provesFacts) Object.assign(state, { isTrackingKeys: true, charges: new Map() });
    if (genesis.predecessor && this.isSparse) {
      state.grants.clear();
      this.sparseImport = new GrantImport(state, genesis.predecessor, Verifier.applyInheritedAction);
    } else if (genesis.predecessor) {
      state.inheritance = createInheritance(genesis.predecessor);
    }
    return genesis.creator.subject;
  }

  private applyInherit({ position, data }: DecodedRecord, inherit: Inherit): void {
    if (this.sparseImport && inherit.part === "record") this.sparseImport.applyRecord(inherit.record, position);
    else this.inheritanceJudge.applyEntry(inherit, position, data);
  }

  private addSplit({ position }: DecodedRecord, split: Split): void {
    const { shardName, splits } = this.state;
    ensure(shardName === getCountry(split.port), "invalid_target", "the shard is not that of the port's country");
    ensure(!splits.some(({ portId }) => portId.equals(split.portId)), "invalid_target", "the port has a split");
    ensure(splits.length < MAX_SPLIT_COUNT, "limit_exceeded", `the state has ${MAX_SPLIT_COUNT} splits`);
    splits.push({ ...split, position });
  }

  private applyCheckpoint(record: DecodedRecord, fields: Extract<Fields, { kind: "checkpoint" }>): void {
    const { state } = this;
    const grantTree = new Frontier().appendLeaves([...state.grants.values()].map(encodeGrantState));
    const hasSameGrants = fields.grantCount === grantTree.size && fields.grantsRoot.equals(grantTree.root);
    const hasSameState = fields.stateHash.equals(computeHash("CL1S", encodeState(state)));
    ensure(hasSameGrants && hasSameState, "invalid_checkpoint", "the checkpoint differs from the state");
    pruneGrants(state, record.timestamp);
    state.checkpointCount++;
    state.lastCheckpointPosition = record.position;
    state.pendingSince = 0n;
  }

  private authenticateSigner({ entry, timestamp }: DecodedRecord): Grant {
    const grant = this.state.grants.get(entry.grant);
    ensure(grant, "unknown_grant", "the grant is not in the state");
    ensure(grant.revokedAt === 0n, "grant_revoked", "the grant is revoked");
    ensure(!isExpired(grant, timestamp), "grant_expired", "the grant has expired");
    const hasCurrentKeys = entry.signatures.every((signature) => grant.keys.some((key) => key.equals(signature.key)));
    ensure(hasCurrentKeys, "wrong_key", "a signer does not hold the grant");
    ensure(entry.signatures.length >= grant.threshold, "threshold_not_met", "too few root keys signed");
    return grant;
  }

  private applyFields(
    record: DecodedRecord,
    signer: Grant,
    fields: Exclude<
      Fields,
      { kind: "genesis" | "checkpoint" | "revoke_key" | "track_keys" | "inherit" | "epoch" | "backfill" }
    >,
  ) {
    switch (fields.kind) {
      case "events": {
        if (fields.events.length === 0) break;
        checkPermission(signer, "append");
        const isAllowed = fields.events.every(({ type }) => allowsType(signer, type));
        ensure(isAllowed, "type_not_allowed", "an event type matches no prefix of the grant");
        const isReserved =
          isDeniedHolds(this.state, signer) && fields.events.some(({ type }) => needsHoldPermission(type));
        ensure(!isReserved, "type_not_allowed", "an event type needs the permission hold");
        ensure(!this.registry, "permission_denied", "a registry is public and takes no events");
        this.markPending(record);
        break;
      }
      case "grant":
        this.addGrant(record, signer, fields.grant);
        break;
      case "revoke": {
        const target = this.authorizeTarget(record, signer, fields.target);
        revokeGrants(this.state, record.position, (grant) => grant === target);
        break;
      }
      case "reinstate":
        checkPermission(signer, "grant");
        if (!this.isSparse) applyReinstatement(this.state, signer, fields.revocation);
        break;
      case "rotate": {
        const target = this.authorizeTarget(record, signer, fields.target);
        const isBelowLimit = target.position === 0n || target.rotations.length < MAX_ROTATION_COUNT;
        ensure(isBelowLimit, "limit_exceeded", `the grant has ${MAX_ROTATION_COUNT} rotations`);
        checkKeys(fields.keySet);
        if (target.position !== 0n) {
          checkRecipient(this.state, fields.keySet, target.parent);
          recordRotation(this.state, target, signer);
        }
        Object.assign(target, fields.keySet).rotations.push(record.position);
        break;
      }
      case "hold_rule":
        applyHoldRule(this.state, signer, fields, record.position);
        break;
      case "tombstone":
        checkPermission(signer, "erase");
        this.state.legalHolds.checkTargets(fields.targets);
        this.markPending(record);
        break;
      case "legal_hold":
      case "legal_release":
        checkPermission(signer, "legalHold");
        ensure(!this.registry || fields.kind !== "legal_hold", "permission_denied", "a registry takes no legal holds");
        if (!this.isSparse) this.state.legalHolds.applyEntry(fields);
        break;
      case "attest":
        checkPermission(signer, "attest");
        ensure(fields.checkpointPosition < record.position, "invalid_target", "the checkpoint is not before the entry");
        break;
      case "split":
        ensure(signer.parent === 0n, "permission_denied", `grant ${signer.position} is not from the root keys`);
        checkPermission(signer, "configure");
        if (!this.isSparse) this.addSplit(record, fields);
        break;
      case "configure":
        checkPermission(signer, "configure");
        if (!this.isSparse) this.applyChanges(record, signer, fields.changes);
        break;
    }
  }

  private markPending({ timestamp }: DecodedRecord): void {
    this.state.pendingSince ||= timestamp || 1n;
  }

  private addGrant({ position, timestamp }: DecodedRecord, signer: Grant, fields: GrantFields): void {
    checkPermission(signer, "grant");
    ensure(fields.depth < signer.depth && isWithin(fields, signer), "grant_too_wide", "the grant exceeds its issuer's");
    ensure(!isExpired(fields, timestamp), "invalid_target", "the new grant has expired");
    ensure(this.state.grants.size < MAX_GRANT_COUNT, "limit_exceeded", `the state has ${MAX_GRANT_COUNT} grants`);
    checkKeys(fields);
    checkRecipient(this.state, fields, signer.position);
    this.state.grants.set(position, createGrant(fields, position, signer.position));
  }

  private authorizeTarget({ timestamp }: DecodedRecord, signer: Grant, targetPosition: bigint): Grant {
    const path = getGrantPath(this.state, targetPosition);
    const [target] = path;
    ensure(target && isLive(target, timestamp), "invalid_target", "the target grant is not live");
    ensure(path.includes(signer), "permission_denied", "the signer's grant is neither the target nor an ancestor");
    return target;
  }

  private applyChanges({ position, data }: DecodedRecord, signer: Grant, changes: Change[]): void {
    const rootGrant = this.state.grants.get(0n);
    ensure(this.registry && rootGrant, "invalid_configuration", "the shard is not a registry");
    const { registry, createdShards } = this.registry.applyChanges(position, changes);
    for (const { root, head } of changes.filter((change) => change.type === "endorseRegistry")) {
      ensure(root.equals(this.state.frontier.root), "invalid_configuration", "the endorsement is of another root");
      ensure(
        head.length > 0 || signer === rootGrant,
        "invalid_configuration",
        "an endorsement needs a head or the root keys",
      );
    }
    for (const { roots, creator } of createdShards) {
      ensure(isSameKeySet(roots, rootGrant), "invalid_configuration", "a created shard has other root keys");
      if (signer === rootGrant) continue;
      ensure(isSameKeySet(creator, signer), "wrong_key", "a created shard's creator is not the signer");
      ensure(isWithin(creator, signer), "grant_too_wide", "a created shard's creator exceeds the signer's grant");
    }
    this.registry = registry;
    this.state.registryEntries.push({ position, data });
  }
}
