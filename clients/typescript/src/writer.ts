import { randomBytes } from "node:crypto";
import { allowsType, Permission } from "./authority.js";
import type { Response } from "./api.js";
import { buildAppendRequest, packEntry, unpackEntry } from "./condition.js";
import { type Country, isRetriable, sleepUntilAborted } from "./country.js";
import { decodeEntry, type EventBody, isStub, SALT_SIZE } from "./entry.js";
import { hasUnpairedSurrogate } from "./encoding.js";
import { ChainlogError, ensure } from "./errors.js";
import { isPlainRelease, needsHoldPermission } from "./hold_rule.js";
import { normalizeKey } from "./identifier.js";
import { findEventProblem } from "./payload.js";
import type { SigningKey } from "./keys.js";
import { type Pin, selectPins } from "./pins.js";
import { type Receipt, verifySavedResponse } from "./receipt.js";
import { signEvents } from "./record.js";
import { findRoute, packRoute, type Route, unpackRoute } from "./routing.js";
import { ConnectionError } from "./transport.js";

const MAX_QUEUE_LENGTH = 1024;

/** An event to append. Strings are encoded as UTF-8, and the key is stored as the result of `normalizeKey`. */
export interface NewEvent {
  type: string;
  key: string | Uint8Array;
  payload: string | Uint8Array;
}

/** The options of one append. */
export interface AppendOptions {
  /**
   * Saves the entry only if the latest event with the key of its first event is at this position, or with 0n if
   * that key has none. Erased events count.
   */
  ifLastPosition?: bigint;
}

/** The outcome of an append. */
export type AppendResult =
  /** The client has checked the entry into a head that a majority of `shard` signed. */
  | { outcome: "saved"; shard: string; position: bigint; chainHash: Buffer; receipt: Receipt }
  /** The entry is not in the log, and never will be. After `condition_failed`, `lastPosition` is the actual position, if known. */
  | { outcome: "refused"; error: ChainlogError; lastPosition?: bigint }
  /** The entry is in the log at most once. Passing `entry` to `Client.submitEntry` is safe, and can settle it. */
  | { outcome: "unknown"; error: ChainlogError; entry: Buffer };

/** A failed condition, as opposed to a failed call with that code. */
class ConditionFailure extends ChainlogError {}

/** Reports whether the entry, or the fallback of its failed condition, is saved. */
export function hasUsedSequence(result: AppendResult): boolean {
  return result.outcome === "saved" || result.error instanceof ConditionFailure;
}

/** A refusal on which a majority of the replicas agree. */
class ConfirmedRefusal extends ChainlogError {}

/** Reports whether the shard refused an entry because its grant has ended or its sequence number is taken. */
function isStaleStateRefusal(error: ChainlogError): boolean {
  const codes = ["sequence_conflict", "grant_expired", "grant_revoked", "unknown_grant", "wrong_key"];
  return error instanceof ConfirmedRefusal && codes.includes(error.code);
}

// A condition with this position always fails.
const IMPOSSIBLE_POSITION = (1n << 63n) - 1n;

type Resolution = Response<"ConditionService/ResolveCondition">;

/** Converts a condition on a port and its country's shard into one on the port alone. */
async function resolveCondition(
  country: Country,
  shard: string,
  key: Buffer | undefined,
  ifLastPosition: bigint,
  signal: AbortSignal,
): Promise<Resolution> {
  const request = { shard, key: key?.toString("base64"), ifLastPosition };
  return country.callReplicas(shard, signal, async (endpoint) => {
    const response = await endpoint.callMethod("ConditionService/ResolveCondition", request, signal);
    const detail = `a replica of ${shard} does not resolve a sum of positions; upgrade it`;
    ensure(response.supportsSum, "unsupported_version", detail);
    return response;
  });
}

function getFirstKey(entry: Buffer): Buffer | undefined {
  const { fields } = decodeEntry(entry);
  const event = "events" in fields ? fields.events[0] : undefined;
  return event && !isStub(event) ? event.key : undefined;
}

function createConditionFailure({ message, lastPosition }: { message: string; lastPosition?: bigint }): AppendResult {
  return {
    outcome: "refused",
    error: new ConditionFailure("condition_failed", message),
    ...(lastPosition !== undefined && { lastPosition }),
  };
}

/**
 * Sends the same bytes to the shard's replicas until they are saved, a majority refuses them, or `signal` aborts.
 * Without a `resolution`, it first resolves a condition that is a sum.
 */
export async function submitEntry(
  country: Country,
  namedShard: string,
  packed: Buffer,
  signal: AbortSignal,
  resolution?: Resolution,
): Promise<AppendResult> {
  const { data, route } = unpackRoute(packed, namedShard);
  const { shard } = route;
  const { entry, condition } = unpackEntry(data);
  // A refusal speaks only for its own attempt, so it is final only if no other attempt can still take a position.
  let unsettledCount = 0;
  // A faulty replica can refuse an entry that it has saved. This holds each node's verdict, by node number.
  const verdicts = new Map<number, string>();
  try {
    let countryPosition = 0n;
    if (condition?.isSum) {
      resolution ??= await resolveCondition(country, shard, getFirstKey(entry), condition.lastPosition, signal).catch(
        (error: unknown) => {
          // Resolving needs a live grant, whereas the receipt of an earlier attempt does not.
          // Another key's lack of one says nothing about the entry.
          const isSigner = decodeEntry(entry).signatures.some(({ key }) => key.equals(country.key.publicKey));
          if (isSigner && error instanceof ChainlogError && error.code === "permission_denied") return undefined;
          throw error;
        },
      );
      // An earlier attempt may have saved the entry. With a false condition, it gets its receipt or its fallback's.
      const portPosition = !resolution || resolution.error ? IMPOSSIBLE_POSITION : resolution.ifLastPosition;
      if (condition.lastPosition > portPosition) countryPosition = condition.lastPosition - portPosition;
      condition.lastPosition = portPosition;
    }
    const request = { ...buildAppendRequest(shard, entry, condition), ...route };
    return await country.callReplicas(shard, signal, async (endpoint, node): Promise<AppendResult> => {
      unsettledCount++;
      const response = await endpoint.callMethod("AppendService/Append", request, signal).catch((error: unknown) => {
        if (error instanceof ConnectionError) unsettledCount--;
        throw error;
      });
      if (response.moveTo) country.preferNode(shard, response.moveTo);
      const [{ outcome, error, leader }] = response.results;
      if (outcome === "OUTCOME_SAVED") {
        return { outcome: "saved", shard, ...(await verifySavedResponse(country, shard, entry, response, signal)) };
      }
      if (condition && error?.code === "condition_failed") {
        await verifySavedResponse(country, shard, condition.fallback, response, signal);
        if (condition.isSum && !resolution) {
          return createConditionFailure({
            message: "the condition failed; reading the last position needs a live grant",
          });
        }
        return createConditionFailure(
          resolution?.error ?? { ...error, lastPosition: error.lastPosition + countryPosition },
        );
      }
      const isRefused = outcome === "OUTCOME_REFUSED" && error !== undefined;
      if (isRefused) unsettledCount--;
      if (leader?.node) country.preferNode(shard, leader.node);
      if (error?.retryAfterMs) await sleepUntilAborted(error.retryAfterMs, signal);
      if (!isRefused) throw new ChainlogError("outcome_unknown", error?.message ?? outcome);
      if (isRetriable(error.code)) throw new ChainlogError(error.code, error.message);
      verdicts.set(node.number, error.code);
      const agreeingNodes = [...verdicts.keys()].filter((number) => verdicts.get(number) === error.code);
      const isConfirmed = (await country.getRegistry(shard, signal)).hasMajority(shard, agreeingNodes);
      ensure(isConfirmed, "no_quorum", `no majority confirmed the refusal ${error.code}: ${error.message}`);
      throw new ConfirmedRefusal(error.code, error.message);
    });
  } catch (error) {
    if (!(error instanceof ChainlogError)) throw error;
    if (error.code === "moved") {
      const isFenced = error instanceof ConfirmedRefusal && (await fenceMovedEntry(country, route, entry, signal));
      return isFenced ? { outcome: "refused", error } : { outcome: "unknown", error, entry: packed };
    }
    const isUnsettled = unsettledCount > 0 || (verdicts.size > 0 && !(error instanceof ConfirmedRefusal));
    return isUnsettled ? { outcome: "unknown", error, entry: packed } : { outcome: "refused", error };
  }
}

/** Saves an empty entry under the sequence number of `moved`, which a faulty replica could otherwise save without `forPort`. */
async function fenceMovedEntry(country: Country, route: Route, moved: Buffer, signal: AbortSignal): Promise<boolean> {
  if (route.forPort === undefined) return false;
  const { grant, stream, sequence } = decodeEntry(moved);
  const shardId = (await country.getRegistry(route.shard, signal)).getShard(route.shard).id;
  const filler = signEvents(country.key, shardId, { grant, stream, sequence, session: 0, continues: false }, []);
  return (await submitEntry(country, route.shard, filler, signal)).outcome === "saved";
}

// Limits what a faulty node can make the client hold.
const MAX_GRANT_PAGES = 512;

type WriterState = Response<"AppendService/GetWriterState">;
type ListedGrant = WriterState["grants"][number] & {
  /** The shard has the hold rule, and the grant lacks its permission. */
  isDeniedHolds: boolean;
};

const listGrants = ({ grants, hasHoldRule }: WriterState): ListedGrant[] =>
  grants.map((grant) => ({ ...grant, isDeniedHolds: hasHoldRule && !(grant.permissions & Permission.hold) }));

type WriterGrant = ListedGrant & {
  nextSequence: bigint;
  wasExpiring: boolean;
};

// Replicas whose clocks disagree on an expiry take no entry under the grant, so a renewal takes over before it.
const RENEWAL_MARGIN_MS = 60_000;
const isExpiring = ({ expiry }: { expiry: bigint }) =>
  expiry !== 0n && Number(expiry) / 1000 <= Date.now() + RENEWAL_MARGIN_MS;

interface Header {
  grant: bigint;
  stream: number;
  sequence: bigint;
}

/**
 * Appends to one stream of a shard, one entry at a time and in the order of the calls.
 * A port's events go to its country's shard until the port is split from it.
 */
export class Writer {
  private route: Route | undefined;
  /** The ID of the route's shard, once it is known. */
  private shardId: Buffer | undefined;
  /** The grant of the latest entry. The node then lists no grant from an unrelated issuer, even after that one is pruned. */
  private previousGrant = 0n;
  /** The key may have accepted more than `grants`, because the port did not reach its country's shard. */
  private isAcceptanceIncomplete = false;
  /** The key's accepted grants that may append, oldest first. It is undefined after any outcome that uses no sequence number. */
  private grants: WriterGrant[] | undefined;
  /** The header of the latest entry whose outcome is unknown. */
  private unsettled: Header | undefined;
  /** The latest attempt used no sequence number. */
  private hasFailed = false;
  private lastAppend: Promise<unknown> = Promise.resolve();
  private queueLength = 0;

  /** Use `Client.createWriter`. */
  constructor(
    private readonly country: Country,
    private readonly key: SigningKey,
    private readonly shard: string,
    private readonly stream: number,
    private readonly timeoutMs: number,
    private readonly pins: readonly Pin[] = [],
  ) {
    const isValid = Number.isInteger(stream) && stream >= 0 && stream <= 255;
    ensure(isValid, "invalid_argument", `stream is ${stream}, expected 0 to 255`);
  }

  /** Appends `events` atomically as one entry. The timeout covers the wait for earlier calls and every retry. */
  async appendEvents(events: readonly NewEvent[], options: AppendOptions = {}): Promise<AppendResult> {
    const { ifLastPosition } = options;
    // A member that is present and undefined is a position that the caller failed to read.
    const isPosition = typeof ifLastPosition === "bigint" && BigInt.asUintN(64, ifLastPosition) === ifLastPosition;
    if ("ifLastPosition" in options && !(isPosition && events.length > 0)) {
      const detail = `ifLastPosition is ${String(ifLastPosition)} for ${events.length} events, expected a bigint from 0n and an event`;
      return { outcome: "refused", error: new ChainlogError("invalid_argument", detail) };
    }
    const index = events.findIndex(({ type, key, payload }) => [type, key, payload].some(hasUnpairedSurrogate));
    if (index >= 0) {
      const detail = `the type, key or payload of event ${index} has an unpaired UTF-16 surrogate`;
      return { outcome: "refused", error: new ChainlogError("invalid_argument", detail) };
    }
    for (const [index, { type, key, payload }] of events.entries()) {
      const problem = findEventProblem(type, key, payload);
      if (problem === undefined) continue;
      return { outcome: "refused", error: new ChainlogError("invalid_argument", `event ${index}: ${problem}`) };
    }
    if (this.queueLength >= MAX_QUEUE_LENGTH) {
      const error = new ChainlogError("overloaded", `${MAX_QUEUE_LENGTH} appends are queued; await earlier ones`);
      return { outcome: "refused", error };
    }
    const signal = AbortSignal.timeout(this.timeoutMs);
    const bodies = events.map(({ type, key, payload }) => ({
      type,
      salt: randomBytes(SALT_SIZE),
      key: normalizeKey(key),
      payload: Buffer.from(payload),
    }));
    this.queueLength++;
    const result = this.lastAppend.then(() => this.appendBodies(bodies, ifLastPosition, signal));
    this.lastAppend = result.catch(() => undefined).then(() => this.queueLength--);
    return result;
  }

  private async appendBodies(
    events: EventBody[],
    lastPosition: bigint | undefined,
    signal: AbortSignal,
  ): Promise<AppendResult> {
    for (;;) {
      const usesCachedGrants = this.grants !== undefined;
      this.leaveLostShard();
      const result = await this.signAndSubmit(events, lastPosition, signal);
      if (hasUsedSequence(result)) return result;
      this.grants = undefined;
      if (result.outcome === "refused" && result.error.code === "moved" && this.route?.forPort !== undefined) {
        this.setRoute({ shard: this.shard });
        continue;
      }
      // An entry's signature covers the shard's ID, so another shard of that name finds it invalid.
      if (result.outcome !== "saved" && result.error.code === "invalid_signature")
        await this.country.refreshRegistry(signal);
      if (this.leaveLostShard() && !signal.aborted) continue;
      this.hasFailed = true;
      // Only a refused entry may be signed again. Its grant or sequence number may have been stale.
      const isStale = usesCachedGrants || (result.outcome === "refused" && isStaleStateRefusal(result.error));
      if (result.outcome === "unknown" || !isStale || signal.aborted) return result;
    }
  }

  /** Discards all that belongs to the previous route. */
  private setRoute(route: Route | undefined): void {
    this.route = route;
    [this.shardId, this.grants, this.previousGrant, this.unsettled] = [undefined, undefined, 0n, undefined];
  }

  /** Drops the route, and returns true, if a recovery has removed or replaced its shard. That shard saves nothing any more. */
  private leaveLostShard(): boolean {
    const isLost = !!this.route && !!this.shardId && !this.country.hasShard(this.route.shard, this.shardId);
    if (isLost) this.setRoute(undefined);
    return isLost;
  }

  /** Returns the route. After a failure in the country's shard, it changes to the port if that has opened. */
  private async updateRoute(signal: AbortSignal): Promise<Route> {
    if (this.hasFailed && this.route?.forPort !== undefined) {
      const checkSignal = AbortSignal.any([signal, AbortSignal.timeout(this.timeoutMs / 2)]);
      const found = await findRoute(this.country, this.shard, checkSignal).catch(() => undefined);
      if (found && found.forPort === undefined) this.setRoute(found);
    }
    this.hasFailed = false;
    return (this.route ??= await findRoute(this.country, this.shard, signal));
  }

  private async signAndSubmit(
    events: EventBody[],
    lastPosition: bigint | undefined,
    signal: AbortSignal,
  ): Promise<AppendResult> {
    try {
      const route = await this.updateRoute(signal);
      const registry = await this.country.getRegistry(route.shard, signal);
      const shardId = (this.shardId = registry.getShard(route.shard).id);
      const grant = await this.selectGrant(route, events, signal);
      await this.fenceUnsettled(route.shard, shardId, grant.position, signal);
      const isSum = registry.hasPredecessor(route.shard);
      let resolution: Resolution | undefined;
      if (lastPosition !== undefined && isSum) {
        resolution = await resolveCondition(this.country, this.shard, events[0]?.key, lastPosition, signal);
        if (resolution.error) return createConditionFailure(resolution.error);
      }
      this.previousGrant = grant.position;
      const header = { grant: grant.position, stream: this.stream, sequence: grant.nextSequence };
      // Without a random session, the fallbacks of two writers with one sequence number would be the same entry.
      const session = randomBytes(4).readUInt32BE();
      const signEntry = (bodies: EventBody[]) =>
        signEvents(this.key, shardId, { ...header, session, continues: false }, bodies);
      const entry = signEntry(events);
      const data =
        lastPosition === undefined ? entry : packEntry(entry, { lastPosition, isSum, fallback: signEntry([]) });
      const result = await submitEntry(this.country, this.shard, packRoute(data, route), signal, resolution);
      if (hasUsedSequence(result)) grant.nextSequence++;
      if (result.outcome === "unknown") this.unsettled = header;
      return result;
    } catch (error) {
      if (!(error instanceof ChainlogError)) throw error;
      return { outcome: "refused", error };
    }
  }

  /**
   * Takes the sequence number of an unknown entry with an empty one, so that it cannot follow an entry under
   * `nextGrant`. Under the same grant, the next entry takes that number itself.
   */
  private async fenceUnsettled(shard: string, shardId: Buffer, nextGrant: bigint, signal: AbortSignal): Promise<void> {
    const header = this.unsettled;
    const grant = this.grants?.find(({ position }) => position === header?.grant);
    if (!header || header.grant === nextGrant || grant?.nextSequence !== header.sequence) return;
    const entry = signEvents(this.key, shardId, { ...header, session: 0, continues: false }, []);
    const result = await submitEntry(this.country, shard, entry, signal);
    if (result.outcome === "unknown" && !isStaleStateRefusal(result.error)) {
      throw new ChainlogError("unavailable", `an earlier entry is unresolved: ${result.error.message}`);
    }
    if (result.outcome !== "saved") throw result.error;
    grant.nextSequence++;
  }

  private async selectGrant(route: Route, events: EventBody[], signal: AbortSignal): Promise<WriterGrant> {
    if (this.grants?.some((grant) => !grant.wasExpiring && isExpiring(grant))) this.grants = undefined;
    const allowsEvents = (candidate: ListedGrant) =>
      events.every(
        ({ type }) => allowsType(candidate, type) && !(candidate.isDeniedHolds && needsHoldPermission(type)),
      );
    if (!this.grants || (this.isAcceptanceIncomplete && !this.grants.some(allowsEvents))) {
      this.grants = await this.fetchGrants(route, allowsEvents, signal);
    }
    const allowing = this.grants.filter(allowsEvents);
    // A plain release goes under a grant with which it lifts the hold, if the key has one.
    const hasRelease = events.some(({ type }) => isPlainRelease(type));
    const grant = allowing.find(({ isDeniedHolds }) => !hasRelease || !isDeniedHolds) ?? allowing[0];
    const advice = events.some(({ type }) => needsHoldPermission(type))
      ? "; a hold type needs the permission hold"
      : "";
    ensure(
      grant,
      "type_not_allowed",
      `no grant of the key in ${this.shard} allows every event type of the entry${advice}`,
    );
    return grant;
  }

  private async fetchGrants(
    route: Route,
    allowsEvents: (candidate: ListedGrant) => boolean,
    signal: AbortSignal,
  ): Promise<WriterGrant[]> {
    const { shard } = route;
    const pins = selectPins(this.pins, await this.country.getRegistry(shard, signal), route);
    const responses = await this.country.callReplicas(shard, signal, async (endpoint) => {
      const pages = [];
      let fromGrant = 0n;
      do {
        ensure(pages.length < MAX_GRANT_PAGES, "limit_exceeded", `more than ${MAX_GRANT_PAGES} pages of grants`);
        const request = { ...route, pins, fromGrant: String(fromGrant), previousGrant: String(this.previousGrant) };
        const page = await endpoint.callMethod("AppendService/GetWriterState", request, signal);
        pages.push(page);
        fromGrant = page.nextGrant;
      } while (fromGrant !== 0n);
      this.isAcceptanceIncomplete = pages.some((page) => page.isAcceptanceIncomplete);
      ensure(
        !this.isAcceptanceIncomplete ||
          pages.some((page) =>
            listGrants(page).some((grant) => grant.permissions & Permission.append && allowsEvents(grant)),
          ),
        "unavailable",
        `shard ${shard} reaches no majority of its country's shard, which knows the grants that the key has accepted`,
      );
      return pages;
    });
    const grants = responses.flatMap(listGrants);
    const candidates = (responses[0]?.unacceptedGrants ?? [])
      .map(
        (grant) =>
          `grant ${grant.position} (subject ${JSON.stringify(grant.subject)}, issued under grant ${grant.parent})`,
      )
      .join(", ");
    const advice = candidates && `; select with 'chainlog accept' one that the key has not accepted: ${candidates}`;
    const holder = `key ${this.key.publicKey.toString("hex")}`;
    ensure(grants.length > 0, "unknown_grant", `${holder} has no usable grant in ${shard}${advice}`);
    const appendGrants = grants.filter(({ permissions }) => permissions & Permission.append);
    ensure(appendGrants.length > 0, "permission_denied", `${holder} lacks the append permission in ${shard}${advice}`);
    return appendGrants
      .map((grant) => ({
        ...grant,
        nextSequence: grant.streams.find(({ stream }) => stream === this.stream)?.nextSequence ?? 1n,
        wasExpiring: isExpiring(grant),
      }))
      .sort((first, second) => Number(first.wasExpiring) - Number(second.wasExpiring));
  }
}
