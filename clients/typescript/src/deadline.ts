/** The rate of the slowest link for which a transfer waits: 32 kbit/s. */
export const MIN_TRANSFER_BYTES_PER_MS = 4;
/** The largest response of an honest node, and part of a retry. It bounds the wait for a node that sends without end. */
const MAX_EXEMPT_SIZE = 8 << 20;

/** A deadline that does not count the time in which the body of a response arrives. */
export class TransferDeadline {
  private readonly controller = new AbortController();
  readonly signal: AbortSignal = this.controller.signal;
  private extensionMs = 0;
  private remainingSize = MAX_EXEMPT_SIZE;

  constructor(timeoutMs: number) {
    this.startTimer(timeoutMs);
  }

  /** Extends the deadline by the `durationMs` that `size` bytes took, as far as the slowest link needs that. */
  readonly recordChunk = (size: number, durationMs: number): void => {
    const exemptSize = Math.min(size, this.remainingSize);
    this.remainingSize -= exemptSize;
    this.extensionMs += Math.min(durationMs, exemptSize / MIN_TRANSFER_BYTES_PER_MS);
  };

  private startTimer(durationMs: number): void {
    this.extensionMs = 0;
    setTimeout(() => {
      if (this.extensionMs > 0) this.startTimer(this.extensionMs);
      else this.controller.abort(new DOMException("the deadline has passed", "TimeoutError"));
    }, durationMs).unref();
  }
}
