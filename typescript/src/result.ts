import type { Writable } from "node:stream";
import { finished } from "node:stream/promises";

import { AbortError } from "./answer.js";

/**
 * Receives one result, in memory or in the caller's output. A result never changes, so a download
 * that is repeated skips the bytes that an earlier one has written.
 */
export class ResultWriter {
  readonly #output: Writable | undefined;
  /** Settles when the output has finished, or has failed, or the signal is aborted. */
  readonly #finished: Promise<void> | undefined;
  readonly #signal: AbortSignal | undefined;
  readonly #closeSignal: AbortSignal | undefined;
  readonly #abort = () => this.close();
  readonly #parts: Buffer[] = [];
  #writtenBytes = 0;
  #downloadedBytes = 0;
  #rejectWrite: ((error: unknown) => void) | undefined;

  constructor(output: Writable | undefined, signal: AbortSignal | undefined, closeSignal?: AbortSignal) {
    this.#output = output;
    this.#signal = signal;
    this.#closeSignal = output && closeSignal;
    this.#closeSignal?.addEventListener("abort", this.#abort);
    this.#finished = output && finished(output, { readable: false, signal });
    this.#finished?.catch((error: unknown) => this.#rejectWrite?.(error));
  }

  get writtenBytes(): number {
    return this.#writtenBytes;
  }

  startDownload(): void {
    this.#downloadedBytes = 0;
  }

  async write(bytes: Buffer): Promise<void> {
    const part = bytes.subarray(this.#writtenBytes - this.#downloadedBytes);
    this.#downloadedBytes += bytes.length;
    this.#writtenBytes += part.length;
    const output = this.#output;
    if (part.length === 0) return;
    if (!output) {
      this.#parts.push(part);
      return;
    }
    if (output.destroyed || this.#signal?.aborted) await this.#waitFor(this.#finished);
    await this.#waitFor(
      new Promise<void>((resolve, reject) => {
        this.#rejectWrite = reject;
        output.write(part, (error) => (error ? reject(error) : resolve()));
      }),
    );
  }

  /** Returns the result, which is empty if it went to an output. */
  getBytes(): Buffer {
    return this.#parts.length === 1 && this.#parts[0] ? this.#parts[0] : Buffer.concat(this.#parts);
  }

  /** Ends the output after a complete result. */
  async finish(): Promise<void> {
    this.#output?.end();
    await this.#waitFor(this.#finished);
  }

  /** Destroys an output that has not finished, so that its reader cannot take a prefix for the result. */
  close(): void {
    this.#closeSignal?.removeEventListener("abort", this.#abort);
    if (!this.#output?.writableFinished) this.#output?.destroy();
  }

  async #waitFor(operation: Promise<void> | undefined): Promise<void> {
    try {
      await operation;
    } catch (error) {
      const abortedSignal = [this.#signal, this.#closeSignal].find((signal) => signal?.aborted);
      throw abortedSignal ? new AbortError(abortedSignal.reason) : error;
    }
  }
}
