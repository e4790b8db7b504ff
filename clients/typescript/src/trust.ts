import { readFile } from "node:fs/promises";
import { z } from "zod";
import { checkEndorsed, computeSetDigest } from "./endorsement.js";
import { ensure } from "./errors.js";
import { checkCosignatures, type Head, verifyHead, type WitnessPolicy } from "./head.js";
import { getCountry, getRegistryName } from "./names.js";
import type { LogRecord } from "./record.js";
import type { Registry, Shard } from "./registry.js";
import { type fileSchema, hashSchema, parseJson } from "./schemas.js";
import { createInitialState } from "./state.js";
import { Verifier } from "./verifier.js";

/** The shard ID of each country's registry. */
export type Trust = ReadonlyMap<string, Buffer> & {
  /** The digests of the registries' replica sets that need no endorsement. */
  readonly replicaSets?: readonly Buffer[];
};

/** A registry's records from its genesis, and the signed head at the last of them. */
export interface RegistryLog {
  records: readonly LogRecord[];
  head: string;
}

const trustSchema = z.strictObject({
  version: z.literal(1),
  countries: z.record(z.string().regex(/^[a-z]{2}$/), hashSchema),
  trusted_replica_sets: z.array(hashSchema).default([]),
});

/** Reads a trust file. */
export async function loadTrust(path: string): Promise<Trust> {
  const file = parseJson(await readFile(path, "utf8"), trustSchema, "invalid_configuration");
  return Object.assign(new Map(Object.entries(file.countries)), { replicaSets: file.trusted_replica_sets });
}

/** Returns the pinned ID of the registry of `shard`'s country. */
export function getRegistryId(trust: Trust, shard: string): Buffer {
  const registryId = trust.get(getCountry(shard));
  ensure(registryId, "unknown_country", `the trust file has no country ${JSON.stringify(getCountry(shard))}`);
  return registryId;
}

/**
 * Replays the complete registry of `shard`'s country from its pinned genesis, and checks it against its head.
 * The replica sets of `verified`, an earlier result, need no endorsement.
 */
export function verifyRegistry(
  trust: Trust,
  shard: string,
  { records, head: note }: RegistryLog,
  verified?: Registry,
): Registry {
  const name = getRegistryName(shard);
  const verifier = new Verifier(createInitialState(getRegistryId(trust, shard)));
  for (const record of verifier.hashRecords(records)) verifier.applyRecord(record);
  const { registry, state } = verifier;
  ensure(registry?.name === name, "invalid_genesis", `the genesis of ${name} is not the one in the trust file`);
  const head = verifyHead(note, registry.getShard(name));
  const isSigned = head.size === verifier.position && head.root.equals(state.frontier.root);
  ensure(isSigned, "chain_mismatch", `the ${records.length} records of ${name} do not hash to its head`);
  const known = verified?.getShard(name);
  checkEndorsed(head, registry.getShard(name), registry.endorsements, [
    ...(trust.replicaSets?.map((digest) => digest.toString("hex")) ?? []),
    ...(known?.replicaSets.map((set) => computeSetDigest(known, set)) ?? []),
  ]);
  return registry;
}

/** Verifies the registry of a proof file, fork evidence or an export manifest, and that the file's version fits it. */
export function verifyFileRegistry(trust: Trust, file: z.infer<typeof fileSchema>): Registry {
  const registry = verifyRegistry(trust, file.shard, file.registry);
  const detail = `the file has version ${file.version}, but its registry is at feature level ${registry.featureLevel}`;
  ensure(file.version === 1 || file.version === registry.featureLevel, "invalid_proof", detail);
  return registry;
}

/** Verifies the registry and the head of a proof file or an export manifest, and the head's cosignatures. */
export function verifyFileHead(
  trust: Trust,
  file: z.infer<typeof fileSchema> & { head: string },
  policy: WitnessPolicy,
): { registry: Registry; shard: Shard; head: Head } {
  const registry = verifyFileRegistry(trust, file);
  const shard = registry.getShard(file.shard);
  const head = verifyHead(file.head, shard);
  checkCosignatures(head, registry, policy);
  return { registry, shard, head };
}
