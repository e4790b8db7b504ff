import { z } from "zod";
import { HASH_SIZE } from "./encoding.js";
import { bytesSchema } from "./schemas.js";

// The responses of proto/chainlog/v1/log.proto in protobuf's JSON mapping, which omits zero values.
const uint64 = z
  .string()
  .regex(/^\d{1,20}$/)
  .transform(BigInt)
  .default(0n);
const int64 = uint64.refine((value) => value < 1n << 63n);
const hash = bytesSchema.refine((value) => value.length === HASH_SIZE);
const uint32 = z.int().nonnegative().default(0);
const text = z.string().default("");
const bytes = bytesSchema.default(Buffer.alloc(0));
const note = bytes.transform((value) => value.toString());
const listOf = <T extends z.ZodType>(item: T) => z.array(item).default([]);
const provedRecord = z
  .object({ position: uint64, timestamp: int64, entry: bytes, previousChainHash: hash, inclusionProof: listOf(hash) })
  .transform(({ entry, previousChainHash, inclusionProof, ...record }) => ({
    ...record,
    data: entry,
    previous_chain_hash: previousChainHash,
    inclusion_path: inclusionProof,
  }));

/** The response of each method that this client calls. */
export const responseSchemas = {
  "AppendService/Append": z.object({
    results: z.tuple([
      z.object({
        outcome: text,
        position: int64,
        chainHash: bytes,
        timestamp: int64,
        previousChainHash: bytes,
        signatures: bytes,
        error: z.object({ code: text, message: text, retryAfterMs: uint32, lastPosition: uint64 }).optional(),
        leader: z.object({ node: text }).optional(),
      }),
    ]),
    proof: z
      .object({ headSize: uint64, headSignatures: bytes, subtreeHashes: bytes, registryPosition: uint64 })
      .optional(),
    moveTo: z.string().optional(),
  }),
  "AppendService/GetLeader": z.object({ leader: z.object({ node: text }).optional(), moveTo: text }),
  "AppendService/GetWriterState": z.object({
    grants: listOf(
      z.object({
        position: uint64,
        permissions: uint32,
        expiry: uint64,
        typePrefixes: listOf(z.string()),
        streams: listOf(z.object({ stream: uint32, nextSequence: uint64 })),
      }),
    ),
    nextGrant: uint64,
    unacceptedGrants: listOf(z.object({ position: uint64, subject: z.string(), parent: uint64 })),
    isAcceptanceIncomplete: z.boolean().default(false),
    hasHoldRule: z.boolean().default(false),
  }),
  "ConditionService/ResolveCondition": z.object({
    ifLastPosition: uint64,
    supportsSum: z.boolean().default(false),
    error: z.object({ message: text, lastPosition: uint64 }).optional(),
  }),
  "ReadService/GetHead": z.object({ head: note, confirmed: z.boolean().default(false), registryPosition: uint64 }),
  "ReadService/FindPositions": z.object({
    positions: listOf(uint64),
    lastPosition: uint64,
    root: hash,
    signature: bytes,
    registryPosition: uint64,
  }),
  "ReadService/GetConsistencyProof": z.object({ hashes: listOf(hash) }),
  "ReadService/GetRecords": z.object({ head: note, registryPosition: uint64, records: listOf(provedRecord) }),
  "ReadService/Read": z.object({
    page: z.object({ records: bytes, head: note, consistencyProof: listOf(bytesSchema), registryPosition: uint64 }),
  }),
};

/** The body of a failed Connect call. */
export const errorSchema = z.object({ message: text });

/** A service and method name. */
export type Method = keyof typeof responseSchemas;
/** The decoded response of a method. */
export type Response<M extends Method> = z.infer<(typeof responseSchemas)[M]>;
/** The fields of a request. */
export interface Request {
  [field: string]: string | boolean | number | bigint | string[] | bigint[] | Request[] | undefined;
}
