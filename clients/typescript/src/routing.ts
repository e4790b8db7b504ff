import type { Country } from "./country.js";
import { ChainlogError, ensure } from "./errors.js";
import { getCountry } from "./names.js";

// No entry or packed condition starts with this byte.
const ROUTED_MARKER = 0xc2;

/** The fields of a request that name its shard. `forPort` is set for a port's entry in its country's shard. */
export interface Route {
  shard: string;
  forPort?: string;
}

/** Returns `data` with its route, so that sending it again uses the shard for which it was signed. */
export function packRoute(data: Buffer, { forPort }: Route): Buffer {
  return forPort === undefined ? data : Buffer.concat([Buffer.of(ROUTED_MARKER), data]);
}

/** Takes the result of `packRoute`, and the shard that the caller named. */
export function unpackRoute(packed: Buffer, shard: string): { data: Buffer; route: Route } {
  if (packed[0] !== ROUTED_MARKER) return { data: packed, route: { shard } };
  return { data: packed.subarray(1), route: { shard: getCountry(shard), forPort: shard } };
}

/** Returns the route to `port`'s own shard if that is open, and otherwise to its country's. */
export async function findRoute(country: Country, port: string, signal: AbortSignal): Promise<Route> {
  const countryRoute = { shard: getCountry(port), forPort: port };
  try {
    if (!(await country.getRegistry(port, signal)).hasPredecessor(port)) return { shard: port };
  } catch (error) {
    if (!(error instanceof ChainlogError) || error.code !== "unknown_shard") throw error;
    const { featureLevel } = await country.getRegistry(countryRoute.shard, signal).catch(() => Promise.reject(error));
    // At level 1 the port can open without a split, and conditions in the country's shard would then miss its events.
    const detail = `${port} has no shard, and its events go to ${countryRoute.shard} only after 'chainlog upgrade finalize'`;
    ensure(featureLevel >= 2, "unknown_shard", detail);
    return countryRoute;
  }
  return country.callReplicas(port, signal, async (endpoint) => {
    try {
      await endpoint.callMethod("AppendService/GetLeader", { shard: port, requireOpen: true }, signal);
      return { shard: port };
    } catch (error) {
      if (error instanceof ChainlogError && error.code === "port_pending") return countryRoute;
      throw error;
    }
  });
}
