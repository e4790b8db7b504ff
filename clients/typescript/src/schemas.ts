import { z } from "zod";
import { decodeBase64, HASH_SIZE } from "./encoding.js";
import { ChainlogError } from "./errors.js";
import { SHARD_NAME_PATTERN } from "./names.js";

/** Returns the schema of `size` bytes in lowercase hex. */
export const createHexSchema = (size: number) =>
  z
    .string()
    .regex(/^[0-9a-f]*$/)
    .length(2 * size)
    .transform((text): Buffer => Buffer.from(text, "hex"));

/** A hash in lowercase hex. */
export const hashSchema = createHexSchema(HASH_SIZE);

/** Bytes in canonical base64. */
export const bytesSchema = z
  .string()
  .refine((text) => decodeBase64(text) !== undefined, "expected canonical base64")
  .transform((text): Buffer => Buffer.from(text, "base64"));

/** A JSON number that is a position or an index. */
export const positionSchema = z.int().nonnegative().transform(BigInt);

/** The highest feature level that this library supports. */
export const MAX_FEATURE_LEVEL = 5;

/** A `record` of a proof file or an export. */
export const recordSchema = z.strictObject({
  position: positionSchema,
  timestamp: z.int().transform(BigInt),
  data: bytesSchema,
});

/** The members that proof files, fork evidence and export manifests share. */
export const fileSchema = z.strictObject({
  /** The feature level of `registry`. Earlier releases wrote 1 at every level. */
  version: z.int().min(1).max(MAX_FEATURE_LEVEL),
  shard: z.string().regex(SHARD_NAME_PATTERN),
  registry: z.strictObject({ records: z.array(recordSchema), head: z.string() }),
});

/** Counts the colons outside the strings of valid JSON. */
const countMembers = (text: string) => text.replace(/\\./g, "").replace(/"[^"]*"|[^:"]+/g, "").length;

/** Parses JSON text with `schema`, or throws a ChainlogError with `errorCode`. */
export function parseJson<T>(text: string, schema: z.ZodType<T>, errorCode: string): T {
  try {
    const value: unknown = JSON.parse(text);
    // Parsers disagree on which of two members with one name counts.
    if (countMembers(text) !== countMembers(JSON.stringify(value)))
      throw new SyntaxError("an object has a duplicate member");
    return schema.parse(value);
  } catch (error) {
    // A later version may have other members.
    if (
      error instanceof z.ZodError &&
      error.issues.some(({ code, path }) => code === "too_big" && path.join() === "version")
    )
      throw new ChainlogError(
        "unsupported_version",
        `the file's version is above ${MAX_FEATURE_LEVEL}; upgrade this library`,
      );
    throw new ChainlogError(errorCode, error instanceof z.ZodError ? z.prettifyError(error) : String(error));
  }
}
