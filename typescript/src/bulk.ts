// A bulk submission. Each of its requests follows the protocol of a single Call.

import { type Answer, type Cause, RequestError } from "./answer.js";
import { Call, quoteKey, type SubmitOptions } from "./call.js";
import { readClocks, readMonotonicMs } from "./clock.js";
import { type Attempt, type Response, TransportError } from "./exchange.js";
import type { Gateways, Operation, Step } from "./gateways.js";
import { encodeText, MAX_INLINE_BYTES } from "./payload.js";
import { type Document, formatOptions, getCause, readDocument } from "./wire.js";

const MAX_REQUEST_COUNT = 1000;
/** A body then passes every link and proxy that its requests would pass one by one. */
const MAX_BODY_BYTES = MAX_INLINE_BYTES;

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
  sizeBytes: number;
  attemptCount: number;
}

/** The unanswered requests of one key, in order. */
type Queue = [PendingRequest, ...PendingRequest[]];

/** Its requests share a gateway, and a timeout that restarts with each answer. */
export class BulkCall implements Operation<BulkAnswer[]> {
  readonly #gateways: Gateways;
  readonly #answers: BulkAnswer[] = [];
  readonly #queues = new Map<string, Queue>();
  #sent: PendingRequest[] = [];
  #endsAtMs: number;

  constructor(gateways: Gateways, stream: string, requests: readonly BulkRequest[]) {
    if (requests.length > MAX_REQUEST_COUNT) {
      const message = `the call has ${requests.length} requests; expected at most ${MAX_REQUEST_COUNT}`;
      throw new RequestError({ code: "payload_too_large", message });
    }
    this.#gateways = gateways;
    this.#endsAtMs = readMonotonicMs() + gateways.callTimeoutMs;
    const now = readClocks();
    for (const [index, { key, startedAt, ...content }] of requests.entries()) {
      const call = new Call(gateways, stream, new Uint8Array(), { key, startedAt, wait: "accept" }, now);
      const encoded = encodeRequest(index, call.key, content);
      const request = { index, call, encoded, sizeBytes: Buffer.byteLength(encoded), attemptCount: 0 };
      const queue = this.#queues.get(call.key);
      if (queue) queue.push(request);
      else this.#queues.set(call.key, [request]);
    }
  }

  async run(signal: AbortSignal | undefined): Promise<BulkAnswer[]> {
    return this.#queues.size === 0 ? [] : this.#gateways.run(this, signal);
  }

  /** New requests come first, and resends take turns, so that no cell delays the others. */
  #sortQueues(): Queue[] {
    const getRank = ([first]: Queue) => (first.call.isInDoubt ? first.attemptCount : -1);
    return [...this.#queues.values()].sort((a, b) => getRank(a) - getRank(b));
  }

  /** Returns the attempt of the next request, with the others that state the same times. */
  createAttempt(): Attempt {
    const queues = this.#sortQueues();
    const first = queues[0]?.[0];
    if (!first) throw new RangeError("every request has its answer");
    const { attemptClass } = first.call;
    let freeBytes = MAX_BODY_BYTES;
    this.#sent = [];
    for (const queue of queues) {
      const unlikeIndex = queue.findIndex((request) => request.call.attemptClass !== attemptClass);
      const alike = unlikeIndex < 0 ? queue : queue.slice(0, unlikeIndex);
      // A gateway submits the same content of a key only once if one body has all of it.
      if (this.#sent.length > 0 && alike.reduce((sum, request) => sum + request.sizeBytes, 0) > freeBytes) break;
      for (const request of alike) {
        freeBytes -= request.sizeBytes;
        if (request !== first && freeBytes < 0) break;
        request.call.endsAtMs = this.#endsAtMs;
        request.attemptCount++;
        this.#sent.push(request);
      }
    }
    const attempt = first.call.createAttempt();
    delete attempt.headers["Idempotency-Key"];
    attempt.headers["Content-Type"] = "application/json";
    const body = Buffer.from(`{"requests":[${this.#sent.map((request) => request.encoded).join(",")}]}`);
    return { ...attempt, body, formatTarget: () => attempt.formatTarget().replace("/requests?", "/bulk?") };
  }

  async handleResponse(response: Response): Promise<Step<BulkAnswer[]>> {
    const document: Document & { answers?: (Document | null)[] } = await readDocument(response);
    const { answers } = document;
    if (!Array.isArray(answers)) {
      const isShared = document.key === "" && (document.status === "refused" || document.status === "unknown");
      return this.#advance((call) =>
        call.handleDocument(isShared ? { ...document, key: call.key } : document, response.statusCode),
      );
    }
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
    let retry: Exclude<Step<Answer>, { value: Answer }> | undefined;
    const answered = new Map<PendingRequest, BulkAnswer>();
    for (const [position, request] of this.#sent.entries()) {
      try {
        const step = handle(request.call, position);
        if ("value" in step) answered.set(request, step.value);
        else retry ??= step;
      } catch (error) {
        if (!(error instanceof RequestError)) throw error;
        const cause = { code: error.code, message: error.message.slice(`${error.code}: `.length) };
        answered.set(request, { status: "error", key: request.call.key, error: cause });
      }
    }
    for (const [request, answer] of answered) this.#recordAnswer(request, answer);
    for (const [request, answer] of answered) {
      const isProgress = answer.status !== "unknown" && !("error" in answer && answer.error.code === "unavailable");
      if (isProgress) this.#endsAtMs = readMonotonicMs() + this.#gateways.callTimeoutMs;
      this.#deriveAnswers(request, answer);
    }
    if (readMonotonicMs() >= this.#endsAtMs) this.#giveUp();
    const next = this.#sortQueues()[0]?.[0];
    if (!next) return { value: this.#answers };
    return { delayMs: next.call.isInDoubt ? (retry?.delayMs ?? 0) : 0, gateway: retry?.gateway ?? "same" };
  }

  #recordAnswer(request: PendingRequest, answer: BulkAnswer): void {
    this.#answers[request.index] = answer;
    const queue = this.#queues.get(request.call.key);
    queue?.splice(queue.indexOf(request), 1);
    if (queue?.length === 0) this.#queues.delete(request.call.key);
  }

  /** As a gateway does within a body: an unknown is shared, and an accept by a duplicate. */
  #deriveAnswers(request: PendingRequest, answer: BulkAnswer): void {
    for (const later of [...(this.#queues.get(request.call.key) ?? [])]) {
      if (answer.status === "unknown") {
        const { startedAt, elapsedMs } = later.call.giveUp(answer.error).value;
        this.#recordAnswer(later, { ...answer, startedAt, elapsedMs });
      } else if (answer.status === "accepted" && later.encoded === request.encoded) {
        this.#recordAnswer(later, { ...answer });
      }
    }
  }

  #giveUp(): void {
    const cause = { code: "unavailable", message: `no request got an answer for ${this.#gateways.callTimeoutMs} ms` };
    for (const queue of [...this.#queues.values()]) {
      while (queue.length > 0) {
        const [request] = queue;
        const answer = request.call.giveUp(cause).value;
        this.#recordAnswer(request, answer);
        this.#deriveAnswers(request, answer);
      }
    }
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
