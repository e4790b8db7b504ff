import { isUtf8 } from "node:buffer";
import { computeHash, Decoder } from "./encoding.js";
import type { Fields } from "./entry.js";
import { catchError, ChainlogError, ensure } from "./errors.js";
import { formatOrigin, type Head, listSignerSets, parseHead } from "./head.js";
import { readInheritedState } from "./inherited_state.js";
import { applyFact, encodeFacts } from "./key_facts.js";
import { inheritLegalHolds, LegalHolds } from "./legal_holds.js";
import { Frontier, verifyInclusion } from "./merkle.js";
import { getCountry } from "./names.js";
import type { IncludedRecord, Inherit, InheritedRecord } from "./port_entries.js";
import {
  computeDigest,
  computeShardId,
  type DecodedRecord,
  type HashedRecord,
  hashRecord,
  hasValidSignatures,
} from "./record.js";
import { checkGenesisKeys, type Registry } from "./registry.js";
import {
  createGrant,
  createInitialState,
  createRootGrant,
  encodeGrantState,
  pruneGrants,
  type State,
} from "./state.js";

type Start = Extract<Inherit, { part: "start" }>;

/** The `revoked_at` of a genesis whose creator's grant is no longer in the predecessor's state. */
const REVOKED_AT_PRUNED = 1n;

/** Judges a grant, a rotation or a hold rule against `state` without its signatures and sequence number, and applies it. */
export type ApplyAction = (state: State, record: DecodedRecord) => void;

function ensureValid(condition: unknown, detail: string): asserts condition {
  ensure(condition, "invalid_inheritance", detail);
}

/** Reports whether the record in an `inherit` entry, if it has one, is validly signed. */
export function hasValidInheritedSignatures(inherit: Inherit): boolean {
  if (inherit.part !== "record") return true;
  const { entry, shardId } = inherit.record;
  return hasValidSignatures(entry, computeDigest(shardId, entry));
}

/** Throws `invalid_head` if the record starts an import under a head that no replica set of the country's shard signed. */
export function verifyInheritedHead(
  registry: Registry,
  { entry, position }: Pick<HashedRecord, "entry" | "position">,
): void {
  const start = entry?.fields;
  if (start?.kind !== "inherit" || start.part !== "start") return;
  const shard = registry.getShard(getCountry(registry.name));
  const replicaSets = shard.replicaSets.map(({ nodes }) => ({ nodes, start: 1n, end: undefined }));
  const signerSets = listSignerSets(parseHead(start.head.toString()), { ...shard, replicaSets });
  ensure(signerSets.length > 0, "invalid_head", `no majority of ${shard.name} signed the inherited head`, position);
}

/** Rebuilds a predecessor's grants in `state`, at the port's positions, from their signed records. */
export class GrantImport {
  private lastPosition = 0n;
  private readonly portPositions = new Map([[0n, 0n]]);
  private readonly origins = new Map<bigint, { position: bigint; revokedAt: bigint }>();

  constructor(
    readonly state: State,
    private readonly predecessor: Buffer,
    private readonly applyAction: ApplyAction,
  ) {}

  /** Applies `record` at the port's `position`. Every check precedes the first change. */
  applyRecord(record: InheritedRecord, position: bigint): void {
    const { entry, signerGrant, targetGrant, revokedAt } = record;
    const { fields } = entry;
    const target = fields.kind === "rotate" ? fields.target : 0n;
    ensureValid(record.shardId.equals(this.predecessor), "the record is of another shard");
    ensureValid(record.position > this.lastPosition, "the record is out of order");
    ensureValid(
      this.portPositions.get(entry.grant) === signerGrant && this.portPositions.get(target) === targetGrant,
      "signer_grant or target_grant differs from the record's",
    );
    const createsGrant = fields.kind === "genesis" || fields.kind === "grant";
    ensureValid(createsGrant || revokedAt === 0n, `a ${fields.kind} entry has a nonzero revoked_at`);
    if (fields.kind === "genesis") {
      ensureValid(
        record.position === 1n && computeShardId(record.data).equals(this.predecessor),
        "the genesis is not the predecessor's",
      );
      checkGenesisKeys(entry, fields);
      this.state.grants.set(0n, { ...createRootGrant(fields, position), rotations: [position] });
      this.state.grants.set(position, createGrant(fields.creator, position, 0n));
    } else {
      const translated = {
        ...entry,
        grant: signerGrant,
        fields: this.translateFields(fields, targetGrant),
      };
      const hashed = hashRecord(this.predecessor, this.predecessor, { ...record, position });
      this.applyAction(this.state, { ...hashed, entry: translated });
    }
    this.lastPosition = record.position;
    this.portPositions.set(record.position, position);
    this.origins.set(position, { position: record.position, revokedAt });
  }

  /** Returns `fields` with the port's positions. A hold rule loses the grants that are not imported. */
  private translateFields(fields: Fields, targetGrant: bigint): Fields {
    if (fields.kind === "rotate") return { ...fields, target: targetGrant };
    if (fields.kind !== "hold_rule") return fields;
    return { ...fields, grants: fields.grants.flatMap((named) => this.portPositions.get(named) ?? []) };
  }

  /** Applies a part of the predecessor's authority that its grants and rotations do not define. */
  applyFact(fact: Buffer): void {
    applyFact(
      this.state,
      new Decoder(fact, "invalid_inheritance"),
      (position) => this.portPositions.get(position) ?? 0n,
    );
  }

  /** Returns the tree of the grants so far, at the predecessor's positions. */
  buildOriginalTree(): Frontier {
    const getOriginalPosition = (position: bigint) => this.origins.get(position)?.position ?? 0n;
    const isPrunedCreator = (position: bigint) =>
      getOriginalPosition(position) === 1n && this.origins.get(position)?.revokedAt === REVOKED_AT_PRUNED;
    const grants = [...this.state.grants.values()].filter(({ position }) => !isPrunedCreator(position));
    const leaves = grants.map((grant) => {
      const rotations = grant.rotations.slice(grant.position === 0n ? 1 : 0).map(getOriginalPosition);
      return encodeGrantState({
        ...grant,
        ...this.origins.get(grant.position),
        parent: getOriginalPosition(grant.parent),
        rotations,
        holdRulePosition: getOriginalPosition(grant.holdRulePosition),
      });
    });
    return new Frontier().appendLeaves(leaves);
  }

  /** Gives `port` the authority that the predecessor kept after its checkpoint at `timestamp`. */
  replaceAuthority(port: State, timestamp: bigint): void {
    for (const grant of this.state.grants.values()) grant.revokedAt = this.origins.get(grant.position)?.revokedAt ?? 0n;
    pruneGrants(this.state, timestamp);
    const { grants, isTrackingKeys, revocations, charges } = this.state;
    Object.assign(port, { grants, isTrackingKeys, revocations, charges });
  }
}

function verifyIncludedRecord(shardId: Buffer, head: Head, record: IncludedRecord): Fields {
  ensureValid(record.position >= 1n && record.position <= head.size, `position ${record.position} is not in the head`);
  const { entry, digest, chainHash } = hashRecord(shardId, record.previousChainHash, record);
  ensureValid(
    verifyInclusion(chainHash, record.position - 1n, head, record.inclusionPath),
    `position ${record.position} is not in the head`,
  );
  ensureValid(entry && hasValidSignatures(entry, digest), `the entry at position ${record.position} is not valid`);
  return entry.fields;
}

/** An import that has started and is not complete. */
interface PartialImport {
  grants: GrantImport;
  checkpoint: Extract<Fields, { kind: "checkpoint" }>;
  timestamp: bigint;
  facts: Buffer[];
  stateParts: Buffer[];
  hasRecordAfterFact: boolean;
  /** The index of the inherited `hold_rule` entry, or 0. */
  holdRuleIndex: bigint;
}

/** Checks that `partial` has the state of its checkpoint, and that state's facts and `epochNumber`. Returns the port's legal holds. */
function verifyFacts(partial: PartialImport, epochNumber: bigint): LegalHolds {
  const state = Buffer.concat(partial.stateParts);
  ensureValid(computeHash("CL1S", state).equals(partial.checkpoint.stateHash), "the state has another hash");
  const expected = readInheritedState(state);
  ensureValid(
    !partial.hasRecordAfterFact && encodeFacts(partial.facts).equals(expected.factsSection),
    "the facts differ from the checkpoint's, or precede a record",
  );
  ensureValid(epochNumber === expected.epochNumber, "the end has another epoch number");
  return inheritLegalHolds(expected.legalHoldsSection);
}

/** Judges the `inherit` entries of the port whose state is `state`. */
export class InheritanceJudge {
  private partial: PartialImport | undefined;

  constructor(
    private readonly state: State,
    private readonly applyAction: ApplyAction,
  ) {}

  /** Applies the entry `data` at `position`, whose fields are `inherit`, or throws `invalid_inheritance`. */
  applyEntry(inherit: Inherit, position: bigint, data: Buffer): void {
    const result = catchError(() => this.applyPart(inherit, position));
    if (result instanceof ChainlogError) ensureValid(false, result.detail);
    if (result.openedAt === 0n) result.entries.push({ position, data });
  }

  private applyPart(inherit: Inherit, position: bigint) {
    const { inheritance } = this.state;
    ensureValid(inheritance?.openedAt === 0n, "the shard is not a pending port");
    const partial = this.partial?.checkpoint.stateHash.equals(inherit.stateHash) ? this.partial : undefined;
    // A pending port accepts no backfill, so only a genesis with `provesFacts` can have recorded the final one.
    const provesFacts = this.state.charges !== undefined;
    if (inherit.part === "start") {
      ensureValid(!partial || provesFacts, "the import has already started");
      const { predecessor } = inheritance;
      const checkpoint = this.verifyStart(inherit, predecessor);
      const grants = new GrantImport(createInitialState(predecessor), predecessor, this.applyAction);
      this.partial = {
        grants,
        checkpoint,
        timestamp: inherit.checkpoint.timestamp,
        facts: [],
        stateParts: [],
        hasRecordAfterFact: false,
        holdRuleIndex: 0n,
      };
      inheritance.splitPosition = inherit.split.position;
      inheritance.checkpointPosition = inherit.checkpoint.position;
      inheritance.entries = [];
      return inheritance;
    }
    ensureValid(
      partial && inherit.index === BigInt(inheritance.entries.length),
      "the entry does not continue the import",
    );
    if (inherit.part === "record") {
      partial.grants.applyRecord(inherit.record, position);
      partial.hasRecordAfterFact ||= partial.facts.length > 0;
      if (inherit.record.entry.fields.kind === "hold_rule") partial.holdRuleIndex = inherit.index;
    } else if (inherit.part === "fact") {
      partial.grants.applyFact(inherit.fact);
      partial.facts.push(inherit.fact);
    } else if (inherit.part === "state") {
      partial.stateParts.push(inherit.state);
    } else {
      ensureValid(inherit.holdRuleIndex === partial.holdRuleIndex, "the end has another index of the hold rule");
      const hasState = provesFacts || partial.stateParts.length > 0;
      const legalHolds = hasState ? verifyFacts(partial, inherit.epochNumber) : new LegalHolds();
      const { size, root } = partial.grants.buildOriginalTree();
      ensureValid(inherit.splitPosition === inheritance.splitPosition, "the end has another split position");
      ensureValid(
        size > 0n && size === partial.checkpoint.grantCount && root.equals(partial.checkpoint.grantsRoot),
        "the grants differ from the checkpoint's",
      );
      partial.grants.replaceAuthority(this.state, partial.timestamp);
      this.state.legalHolds = legalHolds;
      this.partial = undefined;
      inheritance.openedAt = position;
      inheritance.entries = [];
    }
    return inheritance;
  }

  private verifyStart(start: Start, predecessor: Buffer) {
    const { shardName, shardId } = this.state;
    ensureValid(isUtf8(start.head), "the head is not UTF-8");
    const head = parseHead(start.head.toString());
    ensureValid(
      head.origin === formatOrigin({ name: getCountry(shardName), id: predecessor }),
      "the head is not the predecessor's",
    );
    const split = verifyIncludedRecord(predecessor, head, start.split);
    ensureValid(
      split.kind === "split" && split.port === shardName && split.portId.equals(shardId),
      "the split is not the port's",
    );
    const checkpoint = verifyIncludedRecord(predecessor, head, start.checkpoint);
    ensureValid(
      checkpoint.kind === "checkpoint" && checkpoint.stateHash.equals(start.stateHash),
      "the checkpoint has another state hash",
    );
    ensureValid(start.checkpoint.position > start.split.position, "the checkpoint precedes the split");
    return checkpoint;
  }
}
