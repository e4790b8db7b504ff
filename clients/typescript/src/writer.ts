import { randomBytes } from "node:crypto";
import { allowsType, Permission } from "./authority.js";
import type { Response } from "./api.js";
import { type Country, sleepUntilAborted } from "./country.js";
import { HASH_SIZE } from "./encoding.js";
import { type EventBody, SALT_SIZE } from "./entry.js";
import { ChainlogError, ensure } from "./errors.js";
import type { SigningKey } from "./keys.js";
import { signEvents } from "./record.js";
import { ConnectionError } from "./transport.js";

const MAX_QUEUE_LENGTH = 1024;

/** An event to append. Strings are encoded as UTF-8. */
export interface NewEvent {
  type: string;
  key: string | Uint8Array;
  payload: string | Uint8Array;
}

/** The outcome of an append. */
export type AppendResult =
  /** A majority has synced the entry. */
  | { outcome: "saved"; position: bigint; chainHash: Buffer }
  /** The entry is not in the log, and never will be. */
  | { outcome: "refused"; error: ChainlogError }
  /** The entry is in the log at most once. Passing `entry` to `Client.submitEntry` is safe, and can settle it. */
  | { outcome: "unknown"; error: ChainlogError; entry: Buffer };

/** Sends the same bytes to the shard's leader until they are saved or refused, or `signal` aborts. */
export async function submitEntry(
  country: Country,
  shard: string,
  entry: Buffer,
  signal: AbortSignal,
): Promise<AppendResult> {
  const request = { shard, entries: [entry.toString("base64")] };
  // A refusal speaks only for its own attempt, so it is final only if no other attempt can still take a position.
  let unsettledCount = 0;
  try {
    return await country.callReplicas(shard, signal, async (endpoint) => {
      unsettledCount++;
      const { results } = await endpoint.callMethod("AppendService/Append", request, signal).catch((error: unknown) => {
        if (error instanceof ConnectionError) unsettledCount--;
        throw error;
      });
      const [{ outcome, position, chainHash, error, leader }] = results;
      if (outcome === "OUTCOME_SAVED") {
        ensure(position > 0n && chainHash.length === HASH_SIZE, "outcome_unknown", "the receipt is incomplete");
        return { outcome: "saved", position, chainHash };
      }
      const isRefused = outcome === "OUTCOME_REFUSED" && error !== undefined;
      if (isRefused) unsettledCount--;
      if (leader?.node) country.preferNode(shard, leader.node);
      if (error?.retryAfterMs) await sleepUntilAborted(error.retryAfterMs, signal);
      throw new ChainlogError(isRefused ? error.code : "outcome_unknown", error?.message ?? outcome);
    });
  } catch (error) {
    if (!(error instanceof ChainlogError)) throw error;
    return unsettledCount > 0 ? { outcome: "unknown", error, entry } : { outcome: "refused", error };
  }
}

type WriterGrant = Response<"AppendService/GetWriterState">["grants"][number] & { nextSequence: bigint };

/** Appends to one stream of a shard, one entry at a time and in the order of the calls. */
export class Writer {
  /** The key's live grants that may append, newest first. It is undefined after any outcome but `saved`. */
  private grants: WriterGrant[] | undefined;
  private lastAppend: Promise<unknown> = Promise.resolve();
  private queueLength = 0;

  /** Use `Client.createWriter`. */
  constructor(
    private readonly country: Country,
    private readonly key: SigningKey,
    private readonly shard: string,
    private readonly stream: number,
    private readonly timeoutMs: number,
  ) {
    const isValid = Number.isInteger(stream) && stream >= 0 && stream <= 255;
    ensure(isValid, "invalid_argument", `stream is ${stream}, expected 0 to 255`);
  }

  /** Appends `events` atomically as one entry. The timeout covers the wait for earlier calls and every retry. */
  async appendEvents(events: readonly NewEvent[]): Promise<AppendResult> {
    if (this.queueLength >= MAX_QUEUE_LENGTH) {
      const error = new ChainlogError("overloaded", `${MAX_QUEUE_LENGTH} appends are queued; await earlier ones`);
      return { outcome: "refused", error };
    }
    const signal = AbortSignal.timeout(this.timeoutMs);
    const bodies = events.map(({ type, key, payload }) => ({
      type,
      salt: randomBytes(SALT_SIZE),
      key: Buffer.from(key),
      payload: Buffer.from(payload),
    }));
    this.queueLength++;
    const result = this.lastAppend.then(() => this.appendBodies(bodies, signal));
    this.lastAppend = result.catch(() => undefined).then(() => this.queueLength--);
    return result;
  }

  private async appendBodies(events: EventBody[], signal: AbortSignal): Promise<AppendResult> {
    for (;;) {
      const usesCachedGrants = this.grants !== undefined;
      const result = await this.signAndSubmit(events, signal);
      if (result.outcome === "saved") return result;
      this.grants = undefined;
      // Only a refused entry may be signed again. Its grant or sequence number may have been stale.
      const isStale = usesCachedGrants || result.error.code === "sequence_conflict";
      if (result.outcome === "unknown" || !isStale || signal.aborted) return result;
    }
  }

  private async signAndSubmit(events: EventBody[], signal: AbortSignal): Promise<AppendResult> {
    try {
      const registry = await this.country.getRegistry(this.shard, signal);
      const grant = await this.selectGrant(events, signal);
      const header = { grant: grant.position, stream: this.stream, sequence: grant.nextSequence };
      const shardId = registry.getShard(this.shard).id;
      const entry = signEvents(this.key, shardId, { ...header, session: 0, continues: false }, events);
      const result = await submitEntry(this.country, this.shard, entry, signal);
      if (result.outcome === "saved") grant.nextSequence++;
      return result;
    } catch (error) {
      if (!(error instanceof ChainlogError)) throw error;
      return { outcome: "refused", error };
    }
  }

  private async selectGrant(events: EventBody[], signal: AbortSignal): Promise<WriterGrant> {
    this.grants ??= await this.fetchGrants(signal);
    const grant = this.grants.find((candidate) => events.every(({ type }) => allowsType(candidate, type)));
    ensure(grant, "type_not_allowed", `no grant of the key in ${this.shard} allows every event type of the entry`);
    return grant;
  }

  private async fetchGrants(signal: AbortSignal): Promise<WriterGrant[]> {
    const { shard } = this;
    const { grants } = await this.country.callReplicas(shard, signal, (endpoint) =>
      endpoint.callMethod("AppendService/GetWriterState", { shard }, signal),
    );
    const holder = `key ${this.key.publicKey.toString("hex")}`;
    ensure(grants.length > 0, "unknown_grant", `${holder} has no live grant in ${shard}`);
    const appendGrants = grants.filter(({ permissions }) => permissions & Permission.append).reverse();
    ensure(appendGrants.length > 0, "permission_denied", `${holder} lacks the append permission in ${shard}`);
    return appendGrants.map((grant) => ({
      ...grant,
      nextSequence: grant.streams.find(({ stream }) => stream === this.stream)?.nextSequence ?? 1n,
    }));
  }
}
