import type { ChunkListener } from "./transport.js";

/** The size of the pages of a read or search that has lost a response. */
export const REDUCED_PAGE_SIZE = 32 << 10;
/** A shorter body may be that of an error. */
const MIN_INTERRUPTED_SIZE = 4 << 10;

/**
 * Tracks whether a large response of one read or search was interrupted. A node closes a connection that is too slow
 * for its page, so a retry of the same page would fail in the same way.
 */
export class PageLimit {
  isReduced = false;

  /** Runs `call`, which reports the chunks of its response, and passes them on to `onChunk`. */
  async trackResponse<T>(onChunk: ChunkListener, call: (onChunk: ChunkListener) => Promise<T>): Promise<T> {
    let receivedSize = 0;
    try {
      return await call((size, durationMs) => {
        receivedSize += size;
        onChunk(size, durationMs);
      });
    } catch (error) {
      if (receivedSize > MIN_INTERRUPTED_SIZE) this.isReduced = true;
      throw error;
    }
  }
}
