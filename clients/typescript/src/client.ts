import { Country } from "./country.js";
import { TransferDeadline } from "./deadline.js";
import { ChainlogError, ensure } from "./errors.js";
import { type Head, verifyKeptHead } from "./head.js";
import { verifyInheritedHead } from "./inheritance.js";
import type { SigningKey } from "./keys.js";
import { verifyConsistency } from "./merkle.js";
import { getCountry, SHARD_NAME_PATTERN } from "./names.js";
import { PageLimit, REDUCED_PAGE_SIZE } from "./page_limit.js";
import { type DecodedRecord, decodePage, type HashedRecord } from "./record.js";
import type { Registry } from "./registry.js";
import { Replay } from "./replay.js";
import { type Query, Search } from "./search.js";
import { checkPin, type Pin } from "./pins.js";
import { createInitialState } from "./state.js";
import { getRegistryId, type Trust } from "./trust.js";
import type { JudgedRecord } from "./verifier.js";
import { type AppendResult, hasUsedSequence, submitEntry, Writer } from "./writer.js";

const DEFAULT_TIMEOUT_MS = 10_000;

/** The configuration of a Client. */
export interface ClientOptions {
  trust: Trust;
  /** Addresses (`HOST:PORT`) of nodes, by country. They are not trusted. */
  seeds: Record<string, string[]>;
  /** Signs entries and authenticates reads. */
  key: SigningKey;
  /** The grants that the key's holder has consented to. Without any for a shard, the key's first grant there is trusted. */
  pins?: readonly Pin[];
  /**
   * The deadline of one append, or of one page of a read, with all its retries. The time in which a page arrives does
   * not count. The default is 10,000.
   */
  timeoutMs?: number;
}

/** Appends to and reads from shards through the HTTP API, and verifies everything that it returns from the log. */
export class Client {
  private readonly countries = new Map<string, Country>();
  private readonly timeoutMs: number;

  constructor(private readonly options: ClientOptions) {
    this.timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
    options.pins?.forEach(checkPin);
  }

  /** Returns the verified registry of `shard`'s country. */
  async getRegistry(shard: string): Promise<Registry> {
    return this.getCountry(shard).getRegistry(shard, this.createDeadline());
  }

  /** Returns a writer. Concurrent writers with one key should have different streams, from 0 to 255. */
  createWriter(shard: string, stream = 0): Writer {
    return new Writer(this.getCountry(shard), this.options.key, shard, stream, this.timeoutMs, this.options.pins);
  }

  /** Sends the entry of an `unknown` result again. If it was saved, the result is its original receipt. */
  async submitEntry(shard: string, entry: Buffer): Promise<AppendResult> {
    const result = await submitEntry(this.getCountry(shard), shard, entry, this.createDeadline());
    // The earlier attempt is unanswered, so a refusal of this one settles nothing.
    // A failed condition or `moved` does, because another entry then has the sequence number.
    if (result.outcome !== "refused" || hasUsedSequence(result) || result.error.code === "moved") return result;
    return { outcome: "unknown", error: result.error, entry };
  }

  /** Returns a valid head that covers every entry acknowledged before the call. It needs a majority. */
  async getHead(shard: string): Promise<Head> {
    return this.getCountry(shard).getConfirmedHead(shard, this.createDeadline());
  }

  /**
   * Yields all accepted records that match `query` up to the head of `getHead`, in order. A majority signs the list of
   * their positions, each record is proved into a signed head, and each stub is checked against its tombstone.
   */
  async *findRecords(shard: string, query: Query): AsyncGenerator<DecodedRecord, void> {
    yield* (await this.createSearch(shard)).findRecords(query);
  }

  /** Returns all records that `findRecords` yields for `key`. */
  async getHistory(shard: string, key: string | Uint8Array): Promise<DecodedRecord[]> {
    const records = [];
    for await (const record of this.findRecords(shard, { key })) records.push(record);
    return records;
  }

  /**
   * Yields every record from the genesis to at least the head of `getHead`, each with its verdict. The log must extend
   * `knownHeads`. They are checked before the first record, and each stub against its tombstone before its record.
   */
  async *readShard(shard: string, knownHeads: readonly string[] = []): AsyncGenerator<JudgedRecord, void> {
    let head = await this.getHead(shard);
    const registered = (await this.getRegistry(shard)).getShard(shard);
    const replay = new Replay(createInitialState(registered.id));
    const pageLimit = new PageLimit();
    for (const note of knownHeads) await this.checkExtension(shard, verifyKeptHead(note, registered), head);
    while (replay.position < head.size) {
      replay.expectHead(head);
      while (replay.position < head.size) {
        for (const record of await this.fetchPage(shard, replay, head.size, pageLimit)) {
          const fields = record.entry?.fields;
          if (fields?.kind === "inherit" && fields.part === "start")
            verifyInheritedHead(await this.getRegistry(shard), record);
          yield replay.applyRecord(record);
        }
      }
      // A compaction during the read can produce a stub whose tombstone is after the head.
      if (replay.firstPendingClaim) head = await this.getHead(shard);
    }
    replay.checkComplete();
  }

  /** Closes the connections. Call it after the last operation has finished. */
  close(): void {
    for (const country of this.countries.values()) country.close();
  }

  /** Throws unless `head`, which is confirmed, extends `known`. */
  private async checkExtension(shard: string, known: Head, head: Head): Promise<void> {
    ensure(known.size <= head.size, "truncated", `the log ends before the head of size ${known.size}`, head.size + 1n);
    const country = this.getCountry(shard);
    const signal = this.createDeadline();
    const failedNodes: number[] = [];
    await country.callReplicas(shard, signal, async (endpoint, node) => {
      const request = { shard, oldSize: known.size, newSize: head.size };
      const { hashes } = await endpoint.callMethod("ReadService/GetConsistencyProof", request, signal);
      if (verifyConsistency(known, head, hashes)) return;
      failedNodes.push(node.number);
      const isFork = (await country.getRegistry(shard, signal)).hasMajority(shard, failedNodes);
      throw new ChainlogError(
        isFork ? "fork_detected" : "invalid_proof",
        "the log does not extend a signed head",
        known.size,
      );
    });
  }

  private async fetchPage(
    shard: string,
    replay: Replay,
    toPosition: bigint,
    pageLimit: PageLimit,
  ): Promise<HashedRecord[]> {
    const country = this.getCountry(shard);
    const { signal, recordChunk } = new TransferDeadline(this.timeoutMs);
    const fromPosition = replay.position + 1n;
    return country.callReplicas(shard, signal, async (endpoint) => {
      const maxBytes = pageLimit.isReduced ? REDUCED_PAGE_SIZE : 0;
      const request = { shard, fromPosition, toPosition, minPosition: toPosition, maxBytes };
      const { page } = await pageLimit.trackResponse(recordChunk, (onChunk) =>
        endpoint.callMethod("ReadService/Read", request, signal, onChunk),
      );
      const head = await country.verifyServedHead(shard, page, signal);
      const records = replay.hashRecords(decodePage(page.records, fromPosition));
      const chainHashes = records.map(({ chainHash }) => chainHash);
      const isSigned = records.length > 0 && replay.isSignedExtension(chainHashes, head, page.consistencyProof);
      ensure(isSigned, "chain_mismatch", `the page of ${shard} does not hash to its head`, fromPosition);
      await (await this.createSearch(shard)).checkStubs(records, head);
      return records;
    });
  }

  private async createSearch(shard: string): Promise<Search> {
    const registered = (await this.getRegistry(shard)).getShard(shard);
    return new Search(this.getCountry(shard), registered, this.timeoutMs);
  }

  private createDeadline(): AbortSignal {
    return AbortSignal.timeout(this.timeoutMs);
  }

  private getCountry(shard: string): Country {
    const detail = `shard is ${JSON.stringify(shard)}, expected a canonical name such as nl/rtm`;
    ensure(SHARD_NAME_PATTERN.test(shard), "invalid_argument", detail);
    const { trust, seeds, key } = this.options;
    const name = getCountry(shard);
    const addresses = seeds[name];
    getRegistryId(trust, shard);
    ensure(addresses?.length, "unknown_country", `seeds has no address for the country ${name}`);
    const country = this.countries.get(name) ?? new Country(name, trust, addresses, key);
    this.countries.set(name, country);
    return country;
  }
}
