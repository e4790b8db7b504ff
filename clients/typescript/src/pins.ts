import { ensure } from "./errors.js";
import { getCountry } from "./names.js";
import type { Registry } from "./registry.js";
import type { Route } from "./routing.js";

/** Consent to the grants with `subject` that `issuer`, its successor by rotation, or one of its ancestors signs. */
export interface Pin {
  /** A name, or a pattern such as `nl/*`. A port without pins has those of the shard that it was split from. */
  shard: string;
  /** A public key in hex. */
  issuer: string;
  subject: string;
}

/** Throws for a pin that could match nothing, since its key would then count as unpinned. */
export function checkPin({ shard, issuer, subject }: Pin): void {
  const isValid = /^[a-z]{2}(\/(\*|[a-z0-9_-]+))?$/.test(shard) && /^[0-9a-f]{64}$/i.test(issuer) && subject !== "";
  ensure(
    isValid,
    "invalid_argument",
    "a pin needs a shard such as nl/rtm or nl/*, an issuer of 64 hex digits, and a subject",
  );
}

/** Returns the pins for a route, as members of a `GetWriterState` request. A port without a shard keeps its own. */
export function selectPins(pins: readonly Pin[], registry: Registry, { shard, forPort }: Route): Omit<Pin, "shard">[] {
  const selected = pins.filter((pin) => [forPort ?? shard, `${getCountry(shard)}/*`].includes(pin.shard));
  if (selected.length === 0 && (forPort !== undefined || registry.getShard(shard).inherits)) {
    return selectPins(pins, registry, { shard: getCountry(shard) });
  }
  return selected.map(({ issuer, subject }) => ({ issuer: Buffer.from(issuer, "hex").toString("base64"), subject }));
}
