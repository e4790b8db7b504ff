import type { Country } from "./country.js";
import { TransferDeadline } from "./deadline.js";
import { checkErasureClaims, createStubError, getErasureClaims } from "./erasure.js";
import { ensure } from "./errors.js";
import type { Head } from "./head.js";
import { PageLimit } from "./page_limit.js";
import { listSpellings } from "./identifier.js";
import { findKeyProblem } from "./payload.js";
import { checkListBounds, computeListDigest, KIND_NUMBERS, matchesSelector, type PositionList } from "./positions.js";
import { verifyRecord } from "./proof.js";
import { computeKeyHash, type DecodedRecord, type HashedRecord, hasValidSignatures } from "./record.js";
import type { Shard } from "./registry.js";
import { verifySignature } from "./signature.js";

/** Signatures are verified on one thread, so a longer response could outlast the deadline of its request. */
const MAX_REQUESTED_POSITION_COUNT = 200;
/** A request for records has no limit in bytes, so this stands for a reduced page. */
const REDUCED_POSITION_COUNT = 8;

/**
 * Selects the entries with an event of `key` and the tombstones that name it, or the entries of `kind`.
 * A key includes its canonical spelling, and a container number its BIC URN.
 */
export type Query = { key: string | Uint8Array } | { kind: keyof typeof KIND_NUMBERS };

type ListScope = Pick<PositionList, "shardId" | "treeSize" | "selector" | "firstPosition">;

/** Searches one shard. No minority of its replicas can omit, alter or withhold a match. */
export class Search {
  private readonly pageLimit = new PageLimit();

  constructor(
    private readonly country: Country,
    private readonly shard: Shard,
    private readonly timeoutMs: number,
  ) {}

  /** Yields every accepted match up to a confirmed head, in order of position. */
  async *findRecords(query: Query): AsyncGenerator<DecodedRecord, void> {
    const problem = "kind" in query ? undefined : findKeyProblem(Buffer.from(query.key).toString());
    ensure(problem === undefined, "invalid_argument", problem ?? "");
    const { size: treeSize } = await this.country.getConfirmedHead(
      this.shard.name,
      AbortSignal.timeout(this.timeoutMs),
    );
    const selectors =
      "kind" in query
        ? [query]
        : listSpellings(query.key).map((key) => ({ keyHash: computeKeyHash(this.shard.id, key) }));
    const streams = selectors.map((selector) => this.findMatches(selector, treeSize));
    const nextRecords: (DecodedRecord | undefined)[] = [];
    for (let position = 0n; ;) {
      for (const [index, stream] of streams.entries()) {
        if (position === 0n || nextRecords[index]?.position === position)
          nextRecords[index] = (await stream.next()).value ?? undefined;
      }
      const [earliest] = nextRecords
        .filter((record) => record !== undefined)
        .sort((a, b) => Number(a.position - b.position));
      if (!earliest) return;
      position = earliest.position;
      yield earliest;
    }
  }

  private async *findMatches(selector: ListScope["selector"], treeSize: bigint): AsyncGenerator<DecodedRecord, void> {
    const shardId = this.shard.id;
    for (let firstPosition = 1n; firstPosition <= treeSize;) {
      const list = await this.fetchAgreedList({ shardId, treeSize, selector, firstPosition });
      for await (const record of this.streamRecords(list.positions, true)) {
        const isMatch = matchesSelector(shardId, selector, record.entry);
        ensure(isMatch, "invalid_proof", "the listed record is not a match", record.position);
        yield record;
      }
      firstPosition = list.lastPosition + 1n;
    }
  }

  /** Returns the list that a majority of an open replica set sign. */
  private async fetchAgreedList(scope: ListScope): Promise<PositionList> {
    const { selector } = scope;
    const shard = this.shard.name;
    const { signal, recordChunk } = new TransferDeadline(this.timeoutMs);
    const request = {
      shard,
      fromPosition: scope.firstPosition,
      toPosition: scope.treeSize,
      ...("kind" in selector
        ? { kind: KIND_NUMBERS[selector.kind] }
        : { keyHash: selector.keyHash.toString("base64") }),
    };
    const digestsByNode = new Map<number, Buffer>();
    return this.country.callReplicas(shard, signal, async (endpoint, node) => {
      const { signature, registryPosition, ...fields } = await endpoint.callMethod(
        "ReadService/FindPositions",
        request,
        signal,
        recordChunk,
      );
      const list = { ...scope, ...fields };
      checkListBounds(list);
      const digest = computeListDigest(list);
      const detail = `the signature of node ${node.name} on its position list is invalid`;
      ensure(verifySignature(node.key, digest, signature), "invalid_proof", detail);
      digestsByNode.set(node.number, digest);
      const signers = [...digestsByNode].flatMap(([number, other]) => (other.equals(digest) ? number : []));
      const registry = await this.country.getRegistry(shard, signal, registryPosition);
      ensure(
        registry.hasMajority(shard, signers),
        "no_quorum",
        `no majority of ${shard} signed the same position list`,
      );
      return list;
    });
  }

  private async *streamRecords(
    positions: readonly bigint[],
    checksStubs: boolean,
  ): AsyncGenerator<DecodedRecord, void> {
    for (let index = 0; index < positions.length;) {
      const records = await this.fetchRecords(
        positions.slice(index, index + MAX_REQUESTED_POSITION_COUNT),
        checksStubs,
      );
      index += records.length;
      yield* records;
    }
  }

  /** Returns the records at a non-empty prefix of `positions`, each proved into a signed head. */
  private async fetchRecords(positions: bigint[], checksStubs: boolean): Promise<DecodedRecord[]> {
    const shard = this.shard.name;
    const { signal, recordChunk } = new TransferDeadline(this.timeoutMs);
    return this.country.callReplicas(shard, signal, async (endpoint, node) => {
      const request = {
        shard,
        positions: this.pageLimit.isReduced ? positions.slice(0, REDUCED_POSITION_COUNT) : positions,
      };
      const response = await this.pageLimit.trackResponse(recordChunk, (onChunk) =>
        endpoint.callMethod("ReadService/GetRecords", request, signal, onChunk),
      );
      const head = await this.country.verifyServedHead(shard, response, signal);
      const isPrefix =
        response.records.length > 0 && response.records.every(({ position }, index) => position === positions[index]);
      ensure(isPrefix, "invalid_proof", `node ${node.name} answered with other positions than those requested`);
      const records = response.records.map((proved) => verifyRecord(this.shard, head, proved));
      for (const { entry, digest, position } of records) {
        ensure(hasValidSignatures(entry, digest), "rejected_entry", "a signature is invalid", position);
      }
      if (checksStubs) await this.checkStubs(records, head);
      return records;
    });
  }

  /** Throws `invalid_stub` unless each stub of `records`, which are in `head`, cites a tombstone that covers it. */
  async checkStubs(records: readonly HashedRecord[], head: Head): Promise<void> {
    const claims = records.flatMap(getErasureClaims);
    if (claims.some(({ erasedBy }) => erasedBy > head.size)) {
      // Only a confirmed head shows that a cited position does not exist, so that nothing waits for it.
      const { size } = await this.country.getConfirmedHead(this.shard.name, AbortSignal.timeout(this.timeoutMs));
      const falseClaim = claims.find(({ erasedBy }) => erasedBy > size);
      if (falseClaim) throw createStubError(falseClaim);
    }
    for await (const tombstone of this.streamRecords([...new Set(claims.map(({ erasedBy }) => erasedBy))], false)) {
      const citingClaims = claims.filter(({ erasedBy }) => erasedBy === tombstone.position);
      checkErasureClaims(citingClaims, tombstone);
    }
  }
}
