/// <reference types="node" preserve="true" />

export { AbortError, FeedError, RequestError } from "./answer.js";
export type {
  Accepted,
  Answer,
  Cause,
  Failed,
  Outcome,
  Progress,
  Refused,
  StageTiming,
  Succeeded,
  Unknown,
} from "./answer.js";
export type { BulkAnswer, BulkRequest } from "./bulk.js";
export type { CancelOptions, GetOptions, SubmitOptions } from "./call.js";
export { Client } from "./client.js";
export type { Timestamp } from "./clock.js";
export { loadConfig } from "./config.js";
export type { Config } from "./config.js";
export type { FeedOptions, FeedOutcome } from "./outcomes.js";
export { createFilePayload } from "./payload.js";
export type { Payload, PayloadSource } from "./payload.js";
export type { Failure, FailureFilter, RetryOptions, RetryReport } from "./recovery.js";
