import { z } from "zod";
import { bytesSchema } from "./schemas.js";

// The responses of proto/chainlog/v1/log.proto in protobuf's JSON mapping, which omits zero values.
const uint64 = z
  .string()
  .regex(/^\d{1,20}$/)
  .transform(BigInt)
  .default(0n);
const uint32 = z.int().nonnegative().default(0);
const text = z.string().default("");
const bytes = bytesSchema.default(Buffer.alloc(0));
const note = bytes.transform((value) => value.toString());
const listOf = <T extends z.ZodType>(item: T) => z.array(item).default([]);

/** The response of each method that this client calls. */
export const responseSchemas = {
  "AppendService/Append": z.object({
    results: z.tuple([
      z.object({
        outcome: text,
        position: uint64,
        chainHash: bytes,
        error: z.object({ code: text, message: text, retryAfterMs: uint32 }).optional(),
        leader: z.object({ node: text }).optional(),
      }),
    ]),
  }),
  "AppendService/GetWriterState": z.object({
    grants: listOf(
      z.object({
        position: uint64,
        permissions: uint32,
        typePrefixes: listOf(z.string()),
        streams: listOf(z.object({ stream: uint32, nextSequence: uint64 })),
      }),
    ),
  }),
  "ReadService/GetHead": z.object({ head: note, confirmed: z.boolean().default(false), registryPosition: uint64 }),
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
export type Request = Record<string, string | boolean | bigint | string[]>;
