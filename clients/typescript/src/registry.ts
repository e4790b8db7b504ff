import type { Change, RegisteredNode, Witness } from "./changes.js";
import { type Endorsement, readEndorsement } from "./endorsement.js";
import { decodeEntry, type Entry, type Genesis } from "./entry.js";
import type { Epoch } from "./epoch.js";
import { catchError, ChainlogError, ensure } from "./errors.js";
import { getCountry } from "./names.js";
import { computeDigest, computeShardId, hasValidSignatures } from "./record.js";
import { isValidKey } from "./signature.js";

/** The nodes that sign a shard's heads of the sizes `start` to `end`. An open set has no `end`. */
export interface ReplicaSet {
  readonly nodes: readonly Pick<RegisteredNode, "number" | "key">[];
  readonly start: bigint;
  readonly end?: bigint;
}

/** A registered shard. */
export interface Shard {
  readonly name: string;
  readonly id: Buffer;
  readonly replicaSets: readonly ReplicaSet[];
  /** Whether the shard is a port whose genesis names the country's shard as its predecessor. */
  readonly inherits?: boolean;
  /** The position of the registry entry that created the shard. */
  readonly createdAt: bigint;
  /** The position of the last fence of the replica sets. */
  readonly fencePosition?: bigint;
}

/** Checks that a genesis is signed by its creator and gives authority only to valid keys. */
export function checkGenesisKeys(entry: Entry, { creator, roots }: Genesis): void {
  const isSignedByCreator = entry.signatures.every((signature) => creator.keys[0]?.equals(signature.key));
  ensure(isSignedByCreator, "wrong_key", "the genesis is not signed by its creator");
  ensure([...creator.keys, ...roots.keys].every(isValidKey), "invalid_key", "the genesis has an invalid key");
}

function ensureValid(condition: unknown, detail: string): asserts condition {
  ensure(condition, "invalid_configuration", detail);
}

function decodeCreatedGenesis(data: Buffer): Genesis {
  const genesis = catchError(() => {
    const entry = decodeEntry(data);
    ensureValid(entry.fields.kind === "genesis", `its kind is ${entry.fields.kind}`);
    ensureValid(hasValidSignatures(entry, computeDigest(computeShardId(data), entry)), "invalid signature");
    checkGenesisKeys(entry, entry.fields);
    return entry.fields;
  });
  if (genesis instanceof ChainlogError) ensureValid(false, `genesis of a created shard: ${genesis.detail}`);
  return genesis;
}

const getOpenSets = (shard: Shard) => shard.replicaSets.filter((set) => set.end === undefined);

/** A country's configuration. It is immutable: `applyChanges` returns a copy. */
export class Registry {
  /** The first is that of the genesis. */
  endorsements: readonly Endorsement[] = [];
  /** Selects the entry kinds, messages and refusals that the country uses. */
  featureLevel = 1;
  /** The number of the last epoch, or 0. */
  epochNumber = 0n;
  private nodes = new Map<number, RegisteredNode>();
  private removedNodeNumbers = new Set<number>();
  private certificates = new Map<string, Buffer>();
  private witnessesByName = new Map<string, Witness>();
  private shards: Map<string, Shard>;

  /** Returns the registry before the changes of its genesis. */
  constructor(
    readonly name: string,
    readonly id: Buffer,
  ) {
    this.shards = new Map([[name, { name, id, replicaSets: [], createdAt: 1n }]]);
  }

  /** The DER certificates of the country's certificate authorities. */
  get caCertificates(): Buffer[] {
    return [...this.certificates.values()];
  }

  get witnesses(): Witness[] {
    return [...this.witnessesByName.values()];
  }

  get currentNodes(): RegisteredNode[] {
    return [...this.nodes.values()];
  }

  hasShard(name: string): boolean {
    return this.shards.has(name);
  }

  getShard(name: string): Shard {
    const shard = this.shards.get(name);
    ensure(shard, "unknown_shard", `${this.name} has no shard ${name}`);
    return shard;
  }

  /** Returns whether the country's shard took the events of `port` before that had its own. */
  hasPredecessor(port: string): boolean {
    const [country, shard] = [this.shards.get(getCountry(port)), this.shards.get(port)];
    return !!country && !!shard && (shard.inherits === true || country.createdAt < shard.createdAt);
  }

  /** Returns the nodes of a shard's open replica sets. */
  getReplicas(name: string): RegisteredNode[] {
    const numbers = getOpenSets(this.getShard(name)).flatMap((set) => set.nodes.map((node) => node.number));
    return this.currentNodes.filter((node) => numbers.includes(node.number));
  }

  /** Returns whether `nodeNumbers` include a majority of one of the shard's open replica sets. */
  hasMajority(name: string, nodeNumbers: readonly number[]): boolean {
    return getOpenSets(this.getShard(name)).some(
      ({ nodes }) => 2 * nodes.filter(({ number }) => nodeNumbers.includes(number)).length > nodes.length,
    );
  }

  /** Returns the changed registry and the geneses of the created shards, or throws `invalid_configuration`. */
  applyChanges(position: bigint, changes: readonly Change[]): { registry: Registry; createdShards: Genesis[] } {
    const registry = new Registry(this.name, this.id);
    registry.nodes = new Map(this.nodes);
    registry.removedNodeNumbers = new Set(this.removedNodeNumbers);
    registry.certificates = new Map(this.certificates);
    registry.witnessesByName = new Map(this.witnessesByName);
    registry.shards = new Map(this.shards);
    registry.endorsements = this.endorsements;
    registry.epochNumber = this.epochNumber;
    registry.featureLevel = this.featureLevel;
    const createdShards: Genesis[] = [];
    for (const change of changes) {
      if (change.type === "createShard")
        createdShards.push(registry.createShard(change.genesis, change.nodes, position));
      else if (change.type === "endorseRegistry") {
        ensureValid(changes.length === 1, "an endorsement must be its entry's only change");
        registry.endorsements = [...this.endorsements, readEndorsement(this.getShard(this.name), position, change)];
      } else registry.applyChange(change, position);
    }
    if (position === 1n) {
      registry.endorsements = [{ signerSets: [], setCount: registry.getShard(this.name).replicaSets.length }];
    }
    return { registry, createdShards };
  }

  /** Returns the registry with `epoch` as its last one, which fences its own replica sets. */
  applyEpoch({ number, baseSize }: Epoch): Registry {
    const { registry } = this.applyChanges(baseSize + 1n, []);
    registry.epochNumber = number;
    // A restored state applies its last epoch after all changes, including later fences.
    const { fencePosition = 0n } = this.getShard(this.name);
    if (fencePosition <= baseSize) registry.fenceReplicaSets(this.name, baseSize, baseSize + 1n);
    return registry;
  }

  private fenceReplicaSets(name: string, observedPosition: bigint, fencePosition: bigint): void {
    const shard = this.shards.get(name);
    ensureValid(shard, `shard ${name} does not exist`);
    ensureValid((shard.fencePosition ?? 0n) <= observedPosition, `${name} was fenced after ${observedPosition}`);
    this.shards.set(name, { ...shard, fencePosition });
  }

  private applyChange(change: Exclude<Change, { type: "createShard" | "endorseRegistry" }>, position: bigint): void {
    switch (change.type) {
      case "putNode":
        this.putNode(change.node);
        break;
      case "removeNode":
        this.removeNode(change.number);
        break;
      case "addCa":
        ensureValid(!this.certificates.has(change.certificate.toString("hex")), "the CA is already listed");
        this.certificates.set(change.certificate.toString("hex"), change.certificate);
        break;
      case "removeCa":
        ensureValid(this.certificates.delete(change.certificate.toString("hex")), "the CA is not listed");
        break;
      case "putWitness":
        ensureValid(isValidKey(change.witness.key), `witness ${change.witness.name} has an invalid key`);
        this.witnessesByName.set(change.witness.name, change.witness);
        break;
      case "removeWitness":
        ensureValid(this.witnessesByName.delete(change.name), `witness ${change.name} is not listed`);
        break;
      case "setNetworks":
        break; // Always valid, and enforced only by nodes.
      case "setFeatureLevel":
        ensureValid(change.level > this.featureLevel, `feature level ${change.level} is not above the current level`);
        this.featureLevel = change.level;
        break;
      case "planSplit":
        ensureValid(this.shards.has(change.port), `shard ${change.port} does not exist`);
        break;
      case "fenceReplicaSets":
        this.fenceReplicaSets(change.shard, change.observedPosition, position);
        break;
      case "addReplicaSet":
        this.addReplicaSet(change.shard, change.nodes, change.start);
        break;
      case "endReplicaSet":
        this.endReplicaSet(change.shard, change.index, change.end);
        break;
      case "extendReplicaSet":
        this.extendReplicaSet(change.shard, change.index, change.start);
        break;
    }
  }

  private putNode(node: RegisteredNode): void {
    ensureValid(!this.removedNodeNumbers.has(node.number), `node number ${node.number} was removed`);
    ensureValid(isValidKey(node.key), `node ${node.name} has an invalid key`);
    for (const other of this.nodes.values()) {
      const isSameNode = other.number === node.number;
      const isConsistent = (other.name === node.name) === isSameNode && other.key.equals(node.key) === isSameNode;
      ensureValid(isConsistent, `the number, name and key of node ${node.name} conflict with node ${other.name}`);
    }
    this.nodes.set(node.number, node);
  }

  private removeNode(number: number): void {
    const openSets = [...this.shards.values()].flatMap(getOpenSets);
    const isReplica = openSets.some((set) => set.nodes.some((node) => node.number === number));
    ensureValid(!isReplica, `node number ${number} is in an open replica set`);
    ensureValid(this.nodes.delete(number), `node number ${number} is not current`);
    this.removedNodeNumbers.add(number);
  }

  private createShard(data: Buffer, nodeNumbers: number[], position: bigint): Genesis {
    const genesis = decodeCreatedGenesis(data);
    const name = genesis.shard;
    ensureValid(!this.shards.has(name), `shard ${name} exists`);
    ensureValid(getCountry(name) === getCountry(this.name), `shard ${name} is in another country`);
    const { predecessor } = genesis;
    ensureValid(
      !predecessor || this.shards.get(getCountry(name))?.id.equals(predecessor),
      `the predecessor of ${name} is not the country's shard`,
    );
    this.shards.set(name, {
      name,
      id: computeShardId(data),
      replicaSets: [],
      inherits: predecessor !== undefined,
      createdAt: position,
    });
    this.addReplicaSet(name, nodeNumbers, 1n);
    return genesis;
  }

  private addReplicaSet(name: string, nodeNumbers: number[], start: bigint): void {
    const shard = this.shards.get(name);
    ensureValid(shard, `shard ${name} does not exist`);
    const [openSet, secondOpenSet] = getOpenSets(shard);
    ensureValid(!secondOpenSet, `shard ${name} has 2 open replica sets`);
    ensureValid(openSet ? start >= openSet.start : start === 1n, `a replica set of ${name} cannot start at ${start}`);
    const nodes = nodeNumbers.map((number) => {
      const node = this.nodes.get(number);
      ensureValid(node, `node number ${number} is not current`);
      return node;
    });
    this.shards.set(name, { ...shard, replicaSets: [...shard.replicaSets, { nodes, start }] });
  }

  private endReplicaSet(name: string, index: number, end: bigint): void {
    const shard = this.shards.get(name);
    const set = shard?.replicaSets[index];
    ensureValid(shard && set && set.end === undefined, `replica set ${index} of ${name} is not open`);
    const otherSet = getOpenSets(shard).find((openSet) => openSet !== set);
    ensureValid(otherSet, `replica set ${index} is the only open set of ${name}`);
    ensureValid(end >= set.start && end >= otherSet.start - 1n, `replica set ${index} of ${name} cannot end at ${end}`);
    this.shards.set(name, { ...shard, replicaSets: shard.replicaSets.with(index, { ...set, end }) });
  }

  private extendReplicaSet(name: string, index: number, start: bigint): void {
    const shard = this.shards.get(name);
    const set = shard?.replicaSets[index];
    ensureValid(shard && set && set.end === undefined, `replica set ${index} of ${name} is not open`);
    const minStart = name.endsWith("/_registry") ? set.start : 1n;
    ensureValid(start >= minStart && start <= set.start, `replica set ${index} of ${name} cannot start at ${start}`);
    this.shards.set(name, { ...shard, replicaSets: shard.replicaSets.with(index, { ...set, start }) });
  }
}
