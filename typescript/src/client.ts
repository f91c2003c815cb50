import type { Writable } from "node:stream";

import type { Answer } from "./answer.js";
import { type BulkAnswer, BulkCall, type BulkRequest } from "./bulk.js";
import { Call, type CancelOptions, type GetOptions, type SubmitOptions } from "./call.js";
import type { Config } from "./config.js";
import { Gateways } from "./gateways.js";
import { type FeedOptions, type FeedOutcome, readOutcomes } from "./outcomes.js";
import { createBody, type Payload } from "./payload.js";
import * as recovery from "./recovery.js";

/** A client of one cluster. Share it in a process; each open call uses one connection. */
export class Client {
  readonly #gateways: Gateways;

  constructor(config: Config) {
    this.#gateways = new Gateways(config);
  }

  /** Submits a request. It rejects with a RequestError if the call is invalid, unauthorized or conflicting. */
  async submit(stream: string, payload: Payload, options: SubmitOptions = {}): Promise<Answer> {
    return runCall(() => new Call(this.#gateways, stream, createBody(payload), options), options.output);
  }

  /** Submits up to 1,000 requests, and returns the accept, refusal or error of each in order. */
  async submitMany(
    stream: string,
    requests: Iterable<BulkRequest>,
    options: { signal?: AbortSignal | undefined } = {},
  ): Promise<BulkAnswer[]> {
    return new BulkCall(this.#gateways, stream, [...requests]).run(options.signal);
  }

  /** Reads an earlier request. An absent key rejects with the RequestError `not_found`. */
  async get(stream: string, key: string, options: GetOptions = {}): Promise<Answer> {
    return runCall(() => new Call(this.#gateways, stream, "get", { ...options, key }), options.output);
  }

  /**
   * Cancels a request and returns its outcome: `failed` with the code `cancelled`, unless it had an
   * outcome already or a running batch gave it one. After `accepted` or `unknown`, call again.
   */
  async cancel(stream: string, key: string, options: CancelOptions = {}): Promise<Answer> {
    return new Call(this.#gateways, stream, "cancel", { ...options, key }).run();
  }

  /** Yields each outcome of a stream with outcome_feed, or throws a FeedError. */
  outcomes(stream: string, options: FeedOptions = {}): AsyncGenerator<FeedOutcome, void> {
    return readOutcomes(this.#gateways, stream, options);
  }

  /** Yields the failures of a stream with keep_failed that have not been retried. */
  listFailures(stream: string, filter: recovery.FailureFilter = {}): AsyncGenerator<recovery.Failure, void> {
    return recovery.listFailures(this.#gateways, stream, filter);
  }

  /** Starts the next generation of each failure that matches. A repeated call retries nothing twice. */
  retryFailures(stream: string, options: recovery.RetryOptions = {}): Promise<recovery.RetryReport> {
    return recovery.retryFailures(this.#gateways, stream, options);
  }

  /** Makes requests wait before a stage. It needs an admin token. */
  holdStage(stage: string, options: { signal?: AbortSignal | undefined } = {}): Promise<void> {
    return recovery.setStageHold(this.#gateways, stage, true, options.signal);
  }

  /** Ends a hold. It needs an admin token. */
  releaseStage(stage: string, options: { signal?: AbortSignal | undefined } = {}): Promise<void> {
    return recovery.setStageHold(this.#gateways, stage, false, options.signal);
  }

  /** Closes the connections, and aborts the open calls. Idle connections do not keep a process alive. */
  close(): void {
    this.#gateways.close();
  }
}

/** Destroys `output` if an argument is invalid. A running call does so itself. */
function runCall(createCall: () => Call, output: Writable | undefined): Promise<Answer> {
  try {
    return createCall().run();
  } catch (error) {
    output?.destroy();
    throw error;
  }
}
