// A bulk submission. Each of its requests follows the protocol of a single Call.

import { type Answer, type Cause, RequestError } from "./answer.js";
import { Call, quoteKey, type SubmitOptions } from "./call.js";
import { readClocks } from "./clock.js";
import { type Attempt, type Response, TransportError } from "./exchange.js";
import type { Gateways, Operation, Step } from "./gateways.js";
import { encodeText, MAX_INLINE_BYTES } from "./payload.js";
import { type Document, formatOptions, getCause, readDocument } from "./wire.js";

const MAX_REQUEST_COUNT = 1000;
/** Half of a gateway's limit, which a link of 4 Mbit/s still sends within its read timeout. */
const MAX_BODY_BYTES = 4 << 20;

type BulkFields = "key" | "sizeBytes" | "type" | "partCount" | "options" | "deadlineMs" | "startedAt";

export interface BulkRequest extends Pick<SubmitOptions, BulkFields> {
  /** At most 256 KiB. A string is sent as UTF-8. */
  payload: string | Uint8Array;
}

/** `error` stands for the RequestError of a single submission, such as a conflict. */
export type BulkAnswer = Answer | { status: "error"; key: string; error: Cause };

interface PendingRequest {
  index: number;
  call: Call;
  encoded: string;
}

/** Each attempt carries the unanswered requests that state the same times. */
export class BulkCall implements Operation<BulkAnswer[]> {
  readonly #gateways: Gateways;
  readonly #answers: BulkAnswer[] = [];
  readonly #pending = new Set<PendingRequest>();
  #sent: PendingRequest[] = [];

  constructor(gateways: Gateways, stream: string, requests: readonly BulkRequest[]) {
    if (requests.length > MAX_REQUEST_COUNT) {
      const message = `the call has ${requests.length} requests; expected at most ${MAX_REQUEST_COUNT}`;
      throw new RequestError({ code: "payload_too_large", message });
    }
    this.#gateways = gateways;
    const now = readClocks();
    for (const [index, { key, startedAt, ...content }] of requests.entries()) {
      const call = new Call(gateways, stream, new Uint8Array(), { key, startedAt, wait: "accept" }, now);
      this.#pending.add({ index, call, encoded: encodeRequest(index, call.key, content) });
    }
  }

  async run(signal: AbortSignal | undefined): Promise<BulkAnswer[]> {
    return this.#pending.size === 0 ? [] : this.#gateways.run(this, signal);
  }

  /** Returns the attempt of the first unanswered request, with the body of all that fit. */
  createAttempt(): Attempt {
    const [first] = this.#pending;
    if (!first) throw new RangeError("every request has its answer");
    const { attemptClass } = first.call;
    let sizeBytes = 0;
    const postponedKeys = new Set<string>(); // a gateway keeps a key's order only within one body
    this.#sent = [...this.#pending].filter((request) => {
      const { key } = request.call;
      if (request.call.attemptClass !== attemptClass) postponedKeys.add(key);
      if (postponedKeys.has(key)) return false;
      sizeBytes += Buffer.byteLength(request.encoded);
      return request === first || sizeBytes <= MAX_BODY_BYTES;
    });
    const attempt = first.call.createAttempt();
    delete attempt.headers["Idempotency-Key"];
    attempt.headers["Content-Type"] = "application/json";
    const body = Buffer.from(`{"requests":[${this.#sent.map((request) => request.encoded).join(",")}]}`);
    return { ...attempt, body, formatTarget: () => attempt.formatTarget().replace("/requests?", "/bulk?") };
  }

  async handleResponse(response: Response): Promise<Step<BulkAnswer[]>> {
    const document: Document & { answers?: (Document | null)[] } = await readDocument(response);
    const { answers } = document;
    if (!Array.isArray(answers)) return this.#advance((call) => call.handleDocument(document, response.statusCode));
    if (this.#sent.some(({ call }, position) => answers[position]?.key !== call.key)) {
      return this.handleError(new TransportError("the answers name other keys", true, false), true);
    }
    return this.#advance((call, position) => {
      const answer = answers[position] ?? {};
      const isError = String(answer.status) === "error";
      return isError ? call.handleDocument({ error: getCause(answer, 400) }, 400) : call.handleDocument(answer, 200);
    });
  }

  handleError(error: unknown, wasSent: boolean): Step<BulkAnswer[]> {
    return this.#advance((call) => call.handleError(error, wasSent));
  }

  #advance(handle: (call: Call, position: number) => Step<Answer>): Step<BulkAnswer[]> {
    let nextStep: Step<BulkAnswer[]> | undefined;
    for (const [position, request] of this.#sent.entries()) {
      try {
        const step = handle(request.call, position);
        if (!("value" in step)) {
          nextStep ??= step;
          continue;
        }
        this.#answers[request.index] = step.value;
      } catch (error) {
        if (!(error instanceof RequestError)) throw error;
        const cause = { code: error.code, message: error.message.slice(`${error.code}: `.length) };
        this.#answers[request.index] = { status: "error", key: request.call.key, error: cause };
      }
      this.#pending.delete(request);
    }
    return this.#pending.size === 0 ? { value: this.#answers } : (nextStep ?? { delayMs: 0, gateway: "same" });
  }
}

function encodeRequest(index: number, key: string, content: Omit<BulkRequest, "key" | "startedAt">): string {
  const { payload, sizeBytes, type, partCount, options, deadlineMs, ...others } = content;
  const [unknownName] = Object.keys(others);
  if (unknownName) throw new TypeError(`request ${index} has the unexpected field ${unknownName}`);
  if (typeof payload !== "string" && !(payload instanceof Uint8Array)) {
    throw new TypeError(`the payload of request ${index} is neither a string nor a Uint8Array`);
  }
  // JSON would turn these into null, which selects the default.
  if ([sizeBytes, partCount, deadlineMs].some((value) => value !== undefined && !Number.isFinite(value))) {
    throw new TypeError(`sizeBytes, partCount or deadlineMs of request ${index} is not a finite number`);
  }
  const bytes = typeof payload === "string" ? encodeText(payload) : Buffer.from(payload);
  if (bytes.length > MAX_INLINE_BYTES) {
    const message = `the payload of request ${index} exceeds ${MAX_INLINE_BYTES} bytes; use submit`;
    throw new RequestError({ code: "payload_too_large", message });
  }
  formatOptions(options ?? {}); // throws for what JSON would drop or replace
  const numbers = { size_bytes: sizeBytes, part_count: partCount, deadline_ms: deadlineMs };
  return JSON.stringify({ key: quoteKey(key), payload: bytes.toString("base64"), type, options, ...numbers });
}
