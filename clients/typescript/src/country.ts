import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import type { RegisteredNode } from "./changes.js";
import { catchError, ChainlogError, ensure } from "./errors.js";
import { type Head, parseHead, verifyHead } from "./head.js";
import type { SigningKey } from "./keys.js";
import { closeWhenSilent, waitForFasterReplica } from "./liveness.js";
import { getRegistryName } from "./names.js";
import { decodePage } from "./record.js";
import { checkReplacement, includesHead } from "./recovery.js";
import type { Registry } from "./registry.js";
import { Endpoint } from "./transport.js";
import { type RegistryLog, type Trust, verifyRegistry } from "./trust.js";

/** The codes of a request that can succeed later or on another replica. */
const TRANSIENT_CODES = new Set([
  ...["not_leader", "no_quorum", "not_ready", "overloaded", "unavailable", "range_unavailable", "unknown_shard"],
  ...["position_not_reached", "outcome_unknown", "timeout", "canceled", "closed", "internal", "port_pending"],
]);
/** The codes of a response that fails verification. Each other replica is asked once. */
const FAULTY_SOURCE_CODES = new Set([
  "invalid_head",
  "invalid_proof",
  "invalid_stub",
  "chain_mismatch",
  "corrupt_data",
]);
const MIN_BACKOFF_MS = 25;
const MAX_BACKOFF_MS = 500;
/** Bounds the memory that an unauthenticated seed can consume. */
const MAX_REGISTRY_SIZE = 64 << 20;

/** Reports whether `Country.callReplicas` asks another replica after an error with `code`. */
export const isRetriable = (code: string): boolean => TRANSIENT_CODES.has(code) || FAULTY_SOURCE_CODES.has(code);

/** Waits for `durationMs`, or until `signal` aborts. */
export async function sleepUntilAborted(durationMs: number, signal: AbortSignal): Promise<void> {
  await sleep(durationMs, undefined, { signal }).catch(() => undefined);
}

/** A country's verified registry, and the connections to its nodes. */
export class Country {
  /** The records behind the latest result of `getRegistry`. */
  registryLog: RegistryLog = { records: [], head: "" };
  /** The feature level of `registryLog`. */
  featureLevel = 1;
  private registry: Registry | undefined;
  private readonly endpoints = new Map<string, Endpoint>();
  /** The name of the node to call first, by shard. */
  private readonly preferredNodes = new Map<string, string>();
  /** The names of the nodes that did not answer their last call. They are called last. */
  private readonly unavailableNodes = new Set<string>();

  constructor(
    private readonly name: string,
    private readonly trust: Trust,
    private readonly seeds: readonly string[],
    readonly key: SigningKey,
  ) {}

  /** Returns a registry that lists `shard` and has at least `minPosition` records, fetching it if necessary. */
  async getRegistry(shard: string, signal: AbortSignal, minPosition = 0n): Promise<Registry> {
    const getSufficientRegistry = () => {
      const { registry } = this;
      ensure(registry, "unavailable", `no node served the registry of ${this.name}`);
      registry.getShard(shard);
      ensure(
        this.registryLog.records.length >= minPosition,
        "not_ready",
        `no node served registry position ${minPosition}`,
      );
      return registry;
    };
    if (this.registry?.hasShard(shard) && this.registryLog.records.length >= minPosition) return this.registry;
    for (;;) {
      try {
        return await this.fetchFromAnySource(signal, getSufficientRegistry);
      } catch (error) {
        if (error instanceof ChainlogError && error.code === "unknown_shard") {
          await this.confirmRegistry(shard, signal);
          return getSufficientRegistry();
        }
        if (!(error instanceof ChainlogError) || error.code !== "unavailable") throw error;
        await sleepUntilAborted(MAX_BACKOFF_MS, signal);
        if (signal.aborted) throw error;
      }
    }
  }

  /** Verifies a head from a node whose copy of the registry is at `registryPosition`. */
  async verifyServedHead(
    shard: string,
    served: { head: string; registryPosition: bigint },
    signal: AbortSignal,
  ): Promise<Head> {
    const registry = await this.getRegistry(shard, signal, served.registryPosition);
    return verifyHead(served.head, registry.getShard(shard));
  }

  /** Returns a valid head that covers every entry acknowledged before the call. */
  async getConfirmedHead(shard: string, signal: AbortSignal): Promise<Head> {
    // One replica could pass off an old head, so the result is the largest that a majority confirm.
    const heads = new Map<number, Head>();
    return this.callReplicas(shard, signal, async (endpoint, node) => {
      const detail = `no majority confirmed the head of ${shard}`;
      const response = await endpoint.callMethod("ReadService/GetHead", { shard, confirm: true }, signal);
      ensure(response.confirmed, "no_quorum", detail);
      heads.set(node.number, await this.verifyServedHead(shard, response, signal));
      ensure((await this.getRegistry(shard, signal)).hasMajority(shard, [...heads.keys()]), "no_quorum", detail);
      return [...heads.values()].reduce((largest, head) => (head.size > largest.size ? head : largest));
    });
  }

  /** Makes the next attempt for `shard` go to `nodeName`, if that node is a replica. */
  preferNode(shard: string, nodeName: string): void {
    this.preferredNodes.set(shard, nodeName);
  }

  /** Runs `attempt` on one replica after another, until it succeeds, its error is final, or `signal` aborts. */
  async callReplicas<T>(
    shard: string,
    signal: AbortSignal,
    attempt: (endpoint: Endpoint, node: RegisteredNode) => Promise<T>,
  ): Promise<T> {
    const faultyNodes = new Set<string>();
    let integrityError: ChainlogError | undefined;
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(backoffMs * 2, MAX_BACKOFF_MS)) {
      const registry = await this.getRegistry(shard, signal);
      const remaining = registry.getReplicas(shard).filter(({ name }) => !faultyNodes.has(name));
      let lastError = integrityError;
      for (let node; (node = this.takePreferredNode(shard, remaining)) && !signal.aborted;) {
        const endpoint = this.getEndpoint(node, registry);
        const listOthers = () =>
          registry
            .getReplicas(shard)
            .map((other) => this.getEndpoint(other, registry))
            .filter((other) => other !== endpoint);
        const probing = new AbortController();
        void closeWhenSilent(endpoint, listOthers, registry.name, probing.signal);
        void waitForFasterReplica(endpoint, shard, probing.signal).then((name) => {
          if (!remaining.some((other) => other.name === name) || this.unavailableNodes.has(name)) return;
          this.preferNode(shard, name);
          endpoint.close();
        });
        try {
          const preferredName = this.preferredNodes.get(shard);
          const result = await attempt(endpoint, node);
          this.unavailableNodes.delete(node.name);
          if (this.preferredNodes.get(shard) === preferredName) this.preferNode(shard, node.name);
          return result;
        } catch (error) {
          if (!(error instanceof ChainlogError)) throw error;
          // During an upgrade, another replica may support the call.
          if (FAULTY_SOURCE_CODES.has(error.code) || error.code === "unsupported_version") {
            faultyNodes.add(node.name);
            integrityError = error;
          } else if (!TRANSIENT_CODES.has(error.code)) throw error;
          if (this.preferredNodes.get(shard) === node.name) this.preferredNodes.delete(shard);
          if (error.code === "unavailable") this.unavailableNodes.add(node.name);
          else this.unavailableNodes.delete(node.name);
          lastError = error;
        } finally {
          probing.abort();
        }
      }
      if (integrityError && registry.getReplicas(shard).every(({ name }) => faultyNodes.has(name))) {
        // A registry that a recovery has abandoned makes every honest answer fail.
        await this.refreshRegistry(signal);
        if (this.registry === registry) throw integrityError;
        faultyNodes.clear();
        integrityError = undefined;
      }
      await sleepUntilAborted(backoffMs * (0.5 + Math.random() / 2), signal);
      // The shard may have moved.
      await this.refreshRegistry(signal);
      if (signal.aborted) {
        throw (
          integrityError ?? new ChainlogError("timeout", `${shard}: ${lastError?.message ?? "no attempt was made"}`)
        );
      }
    }
  }

  /** Updates the registry from the first source that answers. If none does, the known registry stays. */
  async refreshRegistry(signal: AbortSignal): Promise<void> {
    await this.fetchFromAnySource(signal, () => undefined).catch(() => undefined);
  }

  /** Reports whether the known registry lists `shard` with the ID `shardId`. */
  hasShard(shard: string, shardId: Buffer): boolean {
    return this.registry?.hasShard(shard) === true && this.registry.getShard(shard).id.equals(shardId);
  }

  close(): void {
    for (const endpoint of this.endpoints.values()) endpoint.close();
    this.endpoints.clear();
  }

  /** Extends the registry to a confirmed head, since the nodes whose copies lack `shard` may be behind. */
  private async confirmRegistry(shard: string, signal: AbortSignal): Promise<void> {
    const name = getRegistryName(this.name);
    try {
      const { size, note } = await this.getConfirmedHead(name, signal);
      const registry = await this.getRegistry(name, signal, size);
      const isIncluded = () => includesHead(registry, this.registryLog, note);
      if (isIncluded()) return;
      await this.fetchFromAnySource(signal, () => {
        ensure(isIncluded(), "not_ready", `no node served the confirmed history of ${name}`);
      });
    } catch (error) {
      if (!(error instanceof ChainlogError) || !TRANSIENT_CODES.has(error.code)) throw error;
      throw new ChainlogError("no_quorum", `it is unknown whether shard ${shard} exists: ${error.message}`);
    }
  }

  private takePreferredNode(shard: string, nodes: RegisteredNode[]): RegisteredNode | undefined {
    const getRank = ({ name }: RegisteredNode) =>
      this.unavailableNodes.has(name) ? 2 : Number(name !== this.preferredNodes.get(shard));
    return nodes.sort((a, b) => getRank(a) - getRank(b)).shift();
  }

  private getEndpoint(node: RegisteredNode, registry: Registry): Endpoint {
    const identity =
      [node.key, ...registry.caCertificates].map((bytes) => bytes.toString("base64")).join() + node.address;
    const endpoint =
      this.endpoints.get(identity) ?? Endpoint.createAuthenticated(node, registry.caCertificates, this.key);
    this.endpoints.set(identity, endpoint);
    return endpoint;
  }

  /** Updates the registry from all seeds and nodes at once, until `getResult` does not throw after an update. */
  private async fetchFromAnySource<T>(signal: AbortSignal, getResult: () => T): Promise<T> {
    const addresses = new Set([...this.seeds, ...(this.registry?.currentNodes.map(({ address }) => address) ?? [])]);
    const endpoints = [...addresses].map((address) => Endpoint.createAnonymous(address));
    try {
      return await Promise.any(endpoints.map((endpoint) => this.fetchRegistry(endpoint, signal).then(getResult)));
    } catch (error) {
      const errors = (error as AggregateError).errors as ChainlogError[];
      throw errors.find(({ code }) => code !== "unavailable") ?? errors[0] ?? error;
    } finally {
      for (const endpoint of endpoints) endpoint.close();
    }
  }

  /** Extends the registry. Only a history with a later epoch can replace its known records. */
  private async fetchRegistry(
    endpoint: Endpoint,
    signal: AbortSignal,
    prefix = this.registryLog.records,
  ): Promise<void> {
    const shard = getRegistryName(this.name);
    let records = prefix;
    for (let fetchedSize = 0; ;) {
      const fromPosition = BigInt(records.length + 1);
      const { page } = await endpoint.callMethod("ReadService/Read", { shard, fromPosition }, signal);
      const { size } = parseHead(page.head);
      if (this.registry && includesHead(this.registry, this.registryLog, page.head)) return;
      if (prefix.length > 0 && size <= prefix.length) return this.fetchRegistry(endpoint, signal, []);
      fetchedSize += page.records.length;
      ensure(page.records.length > 0, "chain_mismatch", `${shard} has no record below its head`, fromPosition);
      ensure(fetchedSize <= MAX_REGISTRY_SIZE, "limit_exceeded", `${shard} exceeds ${MAX_REGISTRY_SIZE} bytes`);
      records = records.concat(decodePage(page.records, fromPosition));
      if (records.length < size) continue;
      const registryLog = { records, head: page.head };
      const registry = catchError(() => verifyRegistry(this.trust, shard, registryLog, this.registry));
      if (registry instanceof ChainlogError) {
        if (prefix.length === 0) throw registry;
        return this.fetchRegistry(endpoint, signal, []);
      }
      const known = this.registryLog.records;
      if (this.registry && !isDeepStrictEqual(records.slice(0, known.length), known)) {
        checkReplacement({ registry: this.registry, log: this.registryLog }, { registry, log: registryLog });
      }
      this.registry = registry;
      this.registryLog = registryLog;
      this.featureLevel = registry.featureLevel;
      return;
    }
  }
}
