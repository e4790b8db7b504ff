import type { Decoder } from "./encoding.js";

/** Matches canonical shard names. */
export const SHARD_NAME_PATTERN = /^[a-z]{2}(\/([a-z0-9][a-z0-9-]{0,31}|_registry))?$/;

/** Returns the country of a shard. */
export const getCountry = (shard: string): string => shard.slice(0, 2);

/** Returns the name of the registry of a shard or a country. */
export const getRegistryName = (shard: string): string => `${getCountry(shard)}/_registry`;

/** Reports whether a shard is a port: neither a country's shard nor its registry. */
export const isPort = (shard: string): boolean => shard !== getCountry(shard) && shard !== getRegistryName(shard);

/** Decodes a `text` that must be a shard name. */
export function decodeShardName(decoder: Decoder): string {
  const name = decoder.readText();
  decoder.ensure(SHARD_NAME_PATTERN.test(name), "invalid shard name");
  return name;
}
