// One HTTP request and its response, which is never repeated or redirected.

import { type ClientRequest, type IncomingMessage, request as createRequest, type RequestOptions } from "node:http";
import { performance } from "node:perf_hooks";
import { TLSSocket } from "node:tls";

import { AbortError, type Cause } from "./answer.js";
import { readMonotonicMs } from "./clock.js";
import { type Body, getBodySize, readParts } from "./payload.js";

/** `setTimeout` treats a longer delay as 1 ms. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;
/** A gateway counts a TLS handshake itself, so Vireo-Elapsed-Ms omits up to this much of one. */
const MAX_HANDSHAKE_MS = 100;

export interface Attempt {
  method: string;
  /** Called once the connection is open, because a gateway cannot see how long the connect has taken. */
  formatTarget(): string;
  /** Returns the header Vireo-Elapsed-Ms of a submission, less `omittedMs`. It is called with `formatTarget`. */
  formatElapsedMs?: (omittedMs: number) => string;
  headers: Record<string, string>;
  body?: Body | undefined;
  /** The longest time without progress. */
  timeoutMs: number;
}

export interface Response {
  statusCode: number;
  contentType: string | undefined;
  /** Iterating it throws a TransportError if the body is incomplete. */
  body: AsyncIterable<Buffer>;
}

/** An attempt got no complete response. */
export class TransportError extends Error implements Cause {
  readonly code = "unavailable";

  constructor(
    message: string,
    readonly wasSent: boolean,
    readonly isTimeout: boolean,
  ) {
    super(message);
  }
}

export class Exchange {
  /** It rejects with a TransportError, a PayloadError or an AbortError. */
  readonly response: Promise<Response>;
  /** Whether any byte of the request may have left this process. */
  wasSent = false;

  readonly #request: ClientRequest;
  readonly #timer: NodeJS.Timeout;
  readonly #signal: AbortSignal | undefined;
  readonly #abort = () => this.fail(new AbortError(this.#signal?.reason));
  #message: IncomingMessage | undefined;
  #error: Error | undefined;
  #reject: ((error: Error) => void) | undefined;
  #isReaderBusy = false;
  /** The event loop's total idle time at the last progress. */
  #idleMs = performance.nodeTiming.idleTime;
  /** Continues `#timer` for the time in which the event loop was busy. */
  #extension: NodeJS.Timeout | undefined;

  constructor(gateway: RequestOptions, attempt: Attempt, signal: AbortSignal | undefined) {
    const { method, headers, body, timeoutMs } = attempt;
    if (body) headers["Content-Length"] = String(getBodySize(body));
    const request = createRequest({ ...gateway, method, headers });
    this.#request = request;
    this.#timer = setTimeout(() => this.#handleTimeout(timeoutMs), Math.min(timeoutMs, MAX_TIMEOUT_MS));
    this.#signal = signal;
    signal?.addEventListener("abort", this.#abort);
    this.response = new Promise((resolve, reject) => {
      this.#reject = reject;
      request.on("response", (message) => {
        this.#message = message;
        resolve({
          statusCode: message.statusCode ?? 0,
          contentType: message.headers["content-type"],
          body: this.#readBody(message),
        });
      });
    });
    request.on("error", (error) => {
      // After an early response, the upload may be reset. An incomplete response reports its own error.
      if (!this.#message) this.fail(this.#convertError(error));
    });
    request.on("socket", (socket) => {
      if (request.reusedSocket) {
        this.#send(attempt, 0);
      } else if (socket instanceof TLSSocket) {
        let connectedAtMs = readMonotonicMs();
        socket.once("connect", () => (connectedAtMs = readMonotonicMs()));
        socket.once("secureConnect", () => this.#send(attempt, readMonotonicMs() - connectedAtMs));
      } else {
        socket.once("connect", () => this.#send(attempt, 0));
      }
    });
  }

  /** Ends the exchange, so that `response` or its body rejects with `error`. */
  fail(error: Error): void {
    this.#error ??= error;
    this.#reject?.(error);
    this.#request.destroy();
  }

  /** Releases the exchange. Its connection is reused only if both messages are complete. */
  close(): void {
    clearTimeout(this.#timer);
    clearTimeout(this.#extension);
    this.#signal?.removeEventListener("abort", this.#abort);
    if (!this.#message?.readableEnded || !this.#request.writableEnded) this.#request.destroy();
  }

  /** The time in which this process did not poll its sockets is not the gateway's silence. */
  #handleTimeout(timeoutMs: number): void {
    const busyMs = timeoutMs - (performance.nodeTiming.idleTime - this.#idleMs);
    this.#extension = setTimeout(
      () => {
        if (this.#isReaderBusy) return;
        this.fail(new TransportError(`no progress for ${timeoutMs.toFixed()} ms`, this.wasSent, true));
      },
      Math.min(Math.max(busyMs, 1), MAX_TIMEOUT_MS),
    );
  }

  #restartTimeout(): void {
    clearTimeout(this.#extension);
    this.#idleMs = performance.nodeTiming.idleTime;
    this.#timer.refresh();
  }

  #convertError(error: unknown): Error {
    const { message, code } = error as NodeJS.ErrnoException;
    // The AggregateError of a host with several addresses has only a code.
    return this.#error ?? new TransportError(message || String(code), this.wasSent, false);
  }

  #send(attempt: Attempt, handshakeMs: number): void {
    if (this.#request.destroyed) return;
    this.wasSent = true;
    this.#request.path = attempt.formatTarget();
    const elapsedMs = attempt.formatElapsedMs?.(Math.min(handshakeMs, MAX_HANDSHAKE_MS));
    if (elapsedMs !== undefined) this.#request.setHeader("Vireo-Elapsed-Ms", elapsedMs);
    if (!attempt.body || attempt.body instanceof Uint8Array) this.#request.end(attempt.body);
    else this.#sendParts(readParts(attempt.body)).catch((error: unknown) => this.fail(error as Error));
  }

  async #sendParts(parts: AsyncIterable<Uint8Array>): Promise<void> {
    for await (const part of parts) {
      if (this.#message || this.#request.destroyed) return;
      await new Promise((resolve) => this.#request.write(part, resolve));
      this.#restartTimeout();
    }
    this.#request.end();
  }

  async *#readBody(message: IncomingMessage): AsyncIterable<Buffer> {
    try {
      for await (const chunk of message) {
        // The time that the caller's output takes is not the gateway's silence.
        this.#isReaderBusy = true;
        yield chunk;
        this.#isReaderBusy = false;
        this.#restartTimeout();
      }
    } catch (error) {
      throw this.#convertError(error);
    }
    if (this.#error) throw this.#error;
  }
}
