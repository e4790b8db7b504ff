/** A failure with one of the stable codes of docs/reference/api.md. */
export class ChainlogError extends Error {
  override name = "ChainlogError";

  /** `position` is the first position that fails verification, if the failure has one. */
  constructor(
    readonly code: string,
    readonly detail: string,
    readonly position?: bigint,
  ) {
    super(`${code}: ${position === undefined ? "" : `position ${position}: `}${detail}`);
  }
}

/** Throws a ChainlogError unless `condition` holds. */
export function ensure(condition: unknown, code: string, detail: string, position?: bigint): asserts condition {
  if (!condition) throw new ChainlogError(code, detail, position);
}

/** Returns the result of `operation`, or the ChainlogError that it throws. */
export function catchError<T>(operation: () => T): T | ChainlogError {
  try {
    return operation();
  } catch (error) {
    if (error instanceof ChainlogError) return error;
    throw error;
  }
}
