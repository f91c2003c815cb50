// What a call returns or throws.

import type { Timestamp } from "./clock.js";

/** The cause of a failure, a refusal or an unknown. */
export interface Cause {
  code: string;
  message: string;
}

/** A request's time at one stage. */
export interface StageTiming {
  name: string;
  budgetMs: number;
  queueMs: number;
  runMs: number;
  batchSize: number;
  attempts: number;
}

/** Where an unfinished request is. It is an estimate that is not logged, and a field is undefined unless it is known. */
export interface Progress {
  state:
    | "unknown"
    | "queued"
    | "running"
    | "held"
    | "waiting_for_retry"
    | "waiting_for_store"
    | "waiting_for_space"
    | "committing"
    | "in_transit"
    | "in_backlog";
  stage?: string;
  detail?: string;
  /** When `state` began, which was `stateMs` ago. */
  since?: Date;
  stateMs?: number;
  attempt?: number;
  worker?: string;
  version?: string;
  partsDone?: number;
  partCount?: number;
  estimatedFinish?: Date;
  estimatedRemainingMs?: number;
  /** What the stage's workers are running. It needs an admin token. */
  busyWorkers?: { stream: string; workerCount: number; longestRunMs: number }[];
}

interface AnswerFields {
  key: string;
  /**
   * The time of the key's first attempt, or null if another call may have made that attempt.
   * Pass it unchanged to a call that continues this one.
   */
  startedAt: Timestamp | null;
  elapsedMs: number;
}

interface OutcomeFields extends AnswerFields {
  requestId: string;
  /** True unless this process received the outcome inside the deadline. */
  late: boolean;
  /** True if the leader received the result after the deadline, or cannot exclude that. */
  completedLate: boolean;
  stages: StageTiming[];
  /** Only for a request that a stage has split. */
  parts?: { total: number; failed: number };
  /** 1 for the submitted request, 2 for its first retry, and so on. */
  generation: number;
  latestGeneration: number;
}

export interface Succeeded extends OutcomeFields {
  status: "succeeded";
  /** Empty if the result was written to an `output`. */
  result: Buffer;
}

export interface Failed extends OutcomeFields {
  status: "failed";
  error: Cause;
}

/** The request is durably logged. Read its outcome with `get`. */
export interface Accepted extends AnswerFields {
  status: "accepted";
  requestId: string;
  /** Why the call has stopped waiting, if an attempt failed. */
  error?: Cause;
  /** Only from `get` with `wait: "accept"`. */
  progress?: Progress;
  /** The stream has `autoscale: never`, so no time is promised. */
  bestEffort?: true;
}

/** The call added nothing. */
export interface Refused extends AnswerFields {
  status: "refused";
  error: Cause;
}

/** The request may or may not be accepted. Submit it again with `key` and `startedAt`. */
export interface Unknown extends AnswerFields {
  status: "unknown";
  error: Cause;
}

/** The final state of a request, which never changes. */
export type Outcome = Succeeded | Failed;

/** The state of a request as one call saw it. */
export type Answer = Outcome | Accepted | Refused | Unknown;

/** The call is invalid, unauthorized or conflicting, or names an absent key. */
export class RequestError extends Error {
  override name = "RequestError";
  readonly code: string;

  constructor(cause: Cause) {
    super(`${cause.code}: ${cause.message}`);
    this.code = cause.code;
  }
}

/** An outcome feed cannot be read further. */
export class FeedError extends RequestError {
  override name = "FeedError";

  /** @param cursor Continues the feed. With `outcomes_expired`, `cursor_diverged` and `result_lost`, it accepts the loss. */
  constructor(
    cause: Cause,
    readonly cursor: string | undefined,
  ) {
    super(cause);
  }
}

/** The call's signal was aborted, or its client was closed. That withdraws no request. */
export class AbortError extends Error {
  override name = "AbortError";
  readonly code = "ABORT_ERR";
  /** What `submit`, `get` or `cancel` knew about the request. */
  answer?: Answer;

  constructor(reason: unknown) {
    super("the call was aborted", { cause: reason });
  }
}
