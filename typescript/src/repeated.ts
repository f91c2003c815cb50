import { type Cause, RequestError } from "./answer.js";
import { readMonotonicMs } from "./clock.js";
import { type Response, TransportError } from "./exchange.js";
import { computeBackoffMs, type Gateways, type Step } from "./gateways.js";
import { type Document, getCause, hasCause, readDocument } from "./wire.js";

/** An idempotent HTTP call without a body. */
export interface RepeatedCall<Value> {
  method: string;
  /** Called just before each attempt is sent. */
  formatTarget(): string;
  /** How long the gateway may take on purpose. */
  waitMs: number;
  signal: AbortSignal | undefined;
  /** Reads a response with status 200. It returns undefined for one that is not a gateway's. */
  readValue(response: Response): Promise<Value | undefined>;
  /** The default creates a RequestError. */
  createError?(cause: Cause, document: Document): Error;
}

/** Tries the gateways in turn until one answers, or `callTimeoutMs` has passed. */
export function repeatCall<Value>(gateways: Gateways, call: RepeatedCall<Value>): Promise<Value> {
  const endsAtMs = readMonotonicMs() + gateways.callTimeoutMs;
  const timeoutMs = call.waitMs + gateways.attemptTimeoutMs;
  const createError = (cause: Cause, document: Document) =>
    call.createError?.(cause, document) ?? new RequestError(cause);
  let failureCount = 0;

  function retry(message: string): Step<Value> {
    if (readMonotonicMs() >= endsAtMs) throw createError({ code: "unavailable", message }, {});
    failureCount++;
    return { delayMs: computeBackoffMs(failureCount), gateway: "next" };
  }

  async function handleResponse(response: Response): Promise<Step<Value>> {
    if (response.statusCode === 200) {
      const value = await call.readValue(response);
      return value === undefined ? retry("unexpected response with status 200") : { value };
    }
    const document = await readDocument(response);
    if (hasCause(document) && response.statusCode < 500) throw createError(document.error, document);
    return retry(getCause(document, response.statusCode).message);
  }

  function handleError(error: unknown): Step<Value> {
    if (error instanceof TransportError) return retry(error.message);
    throw error;
  }

  const createAttempt = () => ({
    method: call.method,
    formatTarget: () => call.formatTarget(),
    headers: {},
    timeoutMs,
  });
  return gateways.run({ createAttempt, handleResponse, handleError }, call.signal);
}

/** Returns a `readValue` for a JSON object that always has `field`. */
export function createObjectReader<Value>(field: keyof Value): (response: Response) => Promise<Value | undefined> {
  return async (response) => {
    const document = (await readDocument(response)) as Partial<Value>;
    return document[field] === undefined ? undefined : (document as Value);
  };
}
