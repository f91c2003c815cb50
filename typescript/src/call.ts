// The resend protocol of one submit, get or cancel.

import { randomUUID } from "node:crypto";
import type { Writable } from "node:stream";

import { AbortError, type Accepted, type Answer, type Cause, type Progress, RequestError } from "./answer.js";
import { measureElapsedMs, readClocks, readMonotonicMs, type Timestamp } from "./clock.js";
import { type Attempt, type Response, TransportError } from "./exchange.js";
import { computeBackoffMs, type Gateways, MIN_BACKOFF_MS, type Operation, type Step } from "./gateways.js";
import { checkLength, formatTraceHeaders } from "./headers.js";
import { type Body, getBodySize, MAX_INLINE_BYTES, PayloadError } from "./payload.js";
import { ResultWriter } from "./result.js";
import {
  convertFields,
  convertOutcome,
  type Document,
  encodeSegment,
  formatOptions,
  formatQuery,
  formatStreamPath,
  getCause,
  hasCause,
  readAnswer,
} from "./wire.js";

/**
 * The gateway answers "accepted" after this part of an attempt's timeout. An attempt that timed out
 * would not learn whether it had created the request, which decides whether its outcome is timed.
 */
const WAIT_SHARE = 0.5;
const MAX_WAIT_MS = 86_400_000;
/** A gateway is silent while it stores an upload. Each upload that times out multiplies the timeout. */
const UPLOAD_TIMEOUT_FACTOR = 4;
/** As the elapsed time of a resend, this makes it only look its key up. */
const MAX_ELAPSED_MS = 365 * 86_400_000;
const KEY_REUSED: Cause = { code: "not_found", message: "the request has expired, and its key names another" };

interface WaitOptions {
  /** Whether to return once the request is logged, or with its outcome (the default). */
  wait?: "accept" | "outcome" | undefined;
  /** `startedAt` of the answer to the key's first call. It marks a resend. */
  startedAt?: Timestamp | null | undefined;
  /** Receives the result instead of `result`. It is ended if the answer is `succeeded`, and destroyed otherwise. */
  output?: Writable | undefined;
  signal?: AbortSignal | undefined;
}

export interface CancelOptions {
  /** 1 for the submitted request (the default), 2 for its first retry, and so on. */
  generation?: number | undefined;
  signal?: AbortSignal | undefined;
}

export interface GetOptions extends WaitOptions, CancelOptions {}

export interface SubmitOptions extends WaitOptions {
  /** The idempotency key, unique within the stream. It is random by default. */
  key?: string | undefined;
  /** The size of the document that the payload refers to; by default the payload's. */
  sizeBytes?: number | undefined;
  /** A hint for admission: the number of parts into which a stage will split the request. */
  partCount?: number | undefined;
  type?: string | undefined;
  /** The default is the stream's deadline. */
  deadlineMs?: number | undefined;
  /** Settings for the stages, such as `{ language: "deu" }`. They override the stream's. */
  options?: Readonly<Record<string, string>> | undefined;
  traceparent?: string | undefined;
  tracestate?: string | undefined;
}

export class Call implements Operation<Answer> {
  readonly #gateways: Gateways;
  readonly #stream: string;
  readonly #key: string;
  readonly #path: string;
  readonly #keyPath: string;
  /** Undefined for a get or a cancel. */
  readonly #body: Body | undefined;
  readonly #isCancel: boolean;
  readonly #options: SubmitOptions;
  /** The options that are query parameters of a submission, or for a get or a cancel of every attempt. */
  readonly #query: string;
  readonly #submissionHeaders: Record<string, string> = {};
  readonly #result: ResultWriter;
  readonly #startedAt: Timestamp;
  endsAtMs: number;
  /** Whether #startedAt is known to be the time of the key's first attempt. */
  #isTimed: boolean;
  /** Whether no other call can have made an attempt, so that this one has timed the request. */
  #hasCreated: boolean;
  /** Whether an attempt may have been accepted, which rules out a refusal. */
  #isInDoubt: boolean;
  /** Whether the latest attempt carried the payload. */
  #isSubmitting: boolean;
  #requestId: string | undefined;
  #failureCount = 0;
  #uploadTimeoutMs: number;

  constructor(
    gateways: Gateways,
    stream: string,
    action: Body | "get" | "cancel",
    options: SubmitOptions,
    nowOfBulkCall?: Timestamp,
  ) {
    const {
      key,
      wait,
      startedAt,
      output,
      signal,
      traceparent,
      tracestate,
      options: stageOptions,
      ...parameters
    } = options;
    this.#body = typeof action === "string" ? undefined : action;
    if (this.#body) validateSubmission(key, startedAt);
    this.#gateways = gateways;
    this.#stream = stream;
    this.#key = key ?? (this.#body ? randomUUID() : "");
    this.#path = formatStreamPath(stream, "requests");
    this.#keyPath = `${this.#path}/${encodeSegment(quoteKey(this.#key))}`;
    checkLength("stream", stream);
    checkLength("type", parameters.type ?? "");
    // In a body, a long key is an error of only its request.
    if (!nowOfBulkCall) checkLength("key", this.#key);
    this.#isCancel = action === "cancel";
    this.#options = { wait, startedAt, signal };
    this.#query = formatQuery(parameters);
    this.#startedAt = startedAt ?? nowOfBulkCall ?? readClocks();
    this.endsAtMs = readMonotonicMs() + gateways.callTimeoutMs;
    this.#hasCreated = key === undefined;
    this.#isTimed = startedAt === undefined ? this.#hasCreated : startedAt !== null;
    this.#isInDoubt = startedAt !== undefined || !this.#body;
    this.#isSubmitting = this.#body !== undefined;
    this.#uploadTimeoutMs = gateways.attemptTimeoutMs;
    // Node.js writes each character of a header as one byte.
    this.#submissionHeaders["Idempotency-Key"] = Buffer.from(quoteKey(this.#key)).toString("latin1");
    if (startedAt !== null) this.#submissionHeaders["Vireo-First-Sent"] = (this.#startedAt.unixMs / 1000).toFixed(3);
    Object.assign(this.#submissionHeaders, formatTraceHeaders(traceparent ?? "", tracestate ?? ""));
    const optionsText = formatOptions(stageOptions ?? {});
    checkLength(
      "options",
      Object.entries(stageOptions ?? {})
        .flat()
        .join(""),
    );
    if (optionsText) this.#submissionHeaders["Vireo-Options"] = optionsText;
    this.#result = new ResultWriter(output, signal, gateways.closeSignal);
  }

  get key(): string {
    return this.#key;
  }

  get isInDoubt(): boolean {
    return this.#isInDoubt;
  }

  /** It is equal for submissions whose attempts state the same times. */
  get attemptClass(): string {
    return `${this.#startedAt.monotonicMs} ${this.#startedAt.unixMs} ${this.#options.startedAt === null} ${this.#isInDoubt}`;
  }

  async run(): Promise<Answer> {
    try {
      const answer = await this.#gateways.run(this, this.#options.signal);
      if (answer.status === "succeeded") await this.#result.finish();
      return answer;
    } catch (error) {
      if (error instanceof AbortError) error.answer = this.giveUp({ code: "aborted", message: error.message }).value;
      throw error;
    } finally {
      this.#result.close();
    }
  }

  createAttempt(): Attempt {
    // An accepted request is not submitted again: its key could have expired.
    const body = this.#requestId === undefined ? this.#body : undefined;
    const isUpload = body !== undefined && getBodySize(body) > MAX_INLINE_BYTES;
    const fullTimeoutMs = isUpload ? this.#uploadTimeoutMs : this.#gateways.attemptTimeoutMs;
    const timeoutMs = Math.max(Math.min(fullTimeoutMs, this.endsAtMs - readMonotonicMs()), MIN_BACKOFF_MS);
    const headers: Record<string, string> = {
      "Vireo-Wait-Ms": Math.min(timeoutMs * WAIT_SHARE, MAX_WAIT_MS).toFixed(),
    };
    this.#isSubmitting = body !== undefined;
    if (this.#isCancel && this.#requestId !== undefined) {
      headers["Vireo-Request-Id"] = this.#requestId;
      return { method: "DELETE", formatTarget: () => `${this.#keyPath}?${this.#query}`, headers, timeoutMs };
    }
    // A slow outcome must not cause a second upload. A cancel first reads the ID, so that a delayed attempt
    // cannot cancel a later request. A request that outlasts every attempt must still be known as accepted.
    const needsAccept = isUpload || this.#isCancel || (this.#isInDoubt && !this.#requestId && this.#failureCount > 0);
    const wait = needsAccept ? "accept" : (this.#options.wait ?? "outcome");
    const formatTarget = () => this.#formatTarget(wait);
    if (!body) return { method: "GET", formatTarget, headers, timeoutMs };
    Object.assign(headers, this.#submissionHeaders);
    const formatElapsedMs = (omittedMs: number) => this.#formatElapsedMs(omittedMs);
    return { method: "POST", formatTarget, formatElapsedMs, headers, body, timeoutMs };
  }

  #formatTarget(wait: string): string {
    let target = `${this.#isSubmitting ? this.#path : this.#keyPath}?wait=${encodeURIComponent(wait)}`;
    if (this.#query && (this.#isSubmitting || !this.#body)) target += `&${this.#query}`;
    if (this.#isSubmitting ? this.#isInDoubt : this.#isTimed) {
      target += `&elapsed_ms=${this.#options.startedAt === null ? MAX_ELAPSED_MS : this.#formatElapsedMs()}`;
    }
    return target;
  }

  #formatElapsedMs(omittedMs = 0): string {
    return Math.min(Math.max(measureElapsedMs(this.#startedAt) - omittedMs, 0), MAX_ELAPSED_MS).toFixed(3);
  }

  handleError(error: unknown, wasSent: boolean): Step<Answer> {
    if (error instanceof PayloadError) return this.#handleRequestError({ code: error.code, message: error.message });
    const isKeyReused = error instanceof RequestError && error.code === KEY_REUSED.code && this.#requestId;
    if (isKeyReused && this.#body) return this.giveUp(KEY_REUSED);
    this.#isInDoubt ||= wasSent;
    if (!(error instanceof TransportError)) throw error;
    if (wasSent && error.isTimeout) this.#uploadTimeoutMs *= UPLOAD_TIMEOUT_FACTOR;
    return this.#retry({ code: error.code, message: error.message });
  }

  async handleResponse(response: Response): Promise<Step<Answer>> {
    const document = await readAnswer(response, (head) => (this.#recordRequestId(head) ? this.#result : undefined));
    return this.handleDocument(document, response.statusCode);
  }

  handleDocument(document: Document, statusCode: number): Step<Answer> {
    if (document.status !== undefined && !this.#recordRequestId(document)) {
      this.#isInDoubt = true;
      return this.#retry({ code: "unavailable", message: "an answer names another stream or key" });
    }
    if (this.#isSubmitting && document.duplicate === false && document.request_id) {
      this.#isTimed = true;
      this.#hasCreated ||= this.#options.startedAt === undefined;
    }
    if (document.status === "succeeded" || document.status === "failed")
      return { value: this.#createOutcome(document) };
    if (document.status === "accepted") return this.#handleAccepted(document);
    const cause = getCause(document, statusCode);
    if (document.status === "refused") {
      return cause.code === "unavailable" || this.#isInDoubt ? this.#retry(cause) : this.giveUp(cause);
    }
    if (!document.status && hasCause(document) && statusCode < 500) return this.#handleRequestError(cause);
    // This is "unknown", or the response of a proxy.
    this.#isInDoubt = true;
    return cause.code === "resend_expired" ? this.giveUp(cause) : this.#retry(cause);
  }

  /** Reports whether `document` is about this call's key, and if so binds the call to its request. */
  #recordRequestId(document: Document): boolean {
    if (document.stream !== this.#stream || document.key !== this.#key) return false;
    this.#requestId ??= document.request_id;
    if (document.request_id !== undefined && document.request_id !== this.#requestId) {
      throw new RequestError(KEY_REUSED);
    }
    this.#isInDoubt ||= this.#requestId !== undefined;
    return true;
  }

  #handleAccepted(document: Document): Step<Answer> {
    this.#failureCount = 0;
    if (this.#options.wait !== "accept" && readMonotonicMs() < this.endsAtMs) {
      return { delayMs: this.#isSubmitting ? 0 : MIN_BACKOFF_MS, gateway: "same" };
    }
    const answer: Accepted = { status: "accepted", requestId: this.#requestId ?? "", ...this.#getAnswerFields() };
    if (document.best_effort) answer.bestEffort = true;
    if (document.progress)
      answer.progress = convertFields(document.progress, ["since", "estimated_finish"]) as Progress;
    return { value: answer };
  }

  #handleRequestError(cause: Cause): Step<Answer> {
    // Any other error, such as a revoked token or an expired outcome, undoes no earlier attempt.
    const isAboutRequest = ["conflict", "result_lost"].includes(cause.code);
    if (!isAboutRequest && this.#isInDoubt && this.#body) return this.giveUp(cause);
    throw new RequestError(cause);
  }

  #retry(cause: Cause): Step<Answer> {
    this.#failureCount++;
    if (!this.#isInDoubt) {
      return this.#failureCount < this.#gateways.count ? { delayMs: 0, gateway: "next" } : this.giveUp(cause);
    }
    const delayMs = computeBackoffMs(this.#failureCount);
    return readMonotonicMs() + delayMs < this.endsAtMs ? { delayMs, gateway: "next" } : this.giveUp(cause);
  }

  /** Returns the strongest answer that the attempts so far prove. */
  giveUp(error: Cause): { value: Answer } {
    const fields = { error, ...this.#getAnswerFields() };
    if (this.#requestId !== undefined) return { value: { status: "accepted", requestId: this.#requestId, ...fields } };
    return { value: { status: this.#isInDoubt ? "unknown" : "refused", ...fields } };
  }

  #getAnswerFields(): Pick<Answer, "key" | "startedAt" | "elapsedMs"> {
    // A resend of a submission that is not known as accepted needs its first-sent time.
    const isUnconfirmed = this.#body !== undefined && this.#requestId === undefined && this.#options.startedAt !== null;
    const startedAt = this.#isTimed || isUnconfirmed ? this.#startedAt : null;
    return { key: this.#key, startedAt, elapsedMs: measureElapsedMs(this.#startedAt) };
  }

  #createOutcome(document: Document): Answer {
    const result = this.#result.getBytes();
    const { startedAt, elapsedMs } = this.#getAnswerFields();
    // late also means that the cluster could not tell. overdue is a proof.
    const isFlagged = this.#hasCreated ? document.overdue === true : document.late !== false;
    const late = isFlagged || !this.#isTimed || elapsedMs > (document.deadline_ms ?? 0);
    return convertOutcome(document, { startedAt, elapsedMs, late }, result);
  }
}

/** The gateway removes one level of quotes. */
export function quoteKey(key: string): string {
  return key.startsWith('"') ? `"${key.replace(/["\\]/g, "\\$&")}"` : key;
}

function validateSubmission(key: unknown, startedAt: Timestamp | null | undefined): void {
  if (key === undefined) {
    if (startedAt !== undefined)
      throw new TypeError("startedAt marks a resend, which needs the key of the first attempt");
    return;
  }
  // A header loses surrounding spaces, and UTF-8 loses lone surrogates, which would make two keys collide.
  if (typeof key !== "string" || /^$|^ | $|[\p{Cc}\p{Cs}]/u.test(key)) {
    throw new TypeError(`key ${JSON.stringify(key)} is not a printable, non-empty string without surrounding spaces`);
  }
}
