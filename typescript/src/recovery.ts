// The calls that list and retry failures, and hold stages.

import { randomBytes } from "node:crypto";

import type { Cause } from "./answer.js";
import { quoteKey } from "./call.js";
import type { Gateways } from "./gateways.js";
import { createObjectReader, repeatCall } from "./repeated.js";
import { convertFields, encodeSegment, formatQuery, formatStreamPath } from "./wire.js";

/** A gateway fills a page for about a second. */
const PAGE_WAIT_MS = 3000;
/** It holds a page with retries this long while their cell has no leader. */
const RETRY_PAGE_WAIT_MS = 20_000;

/** A failure must match every filter. One that is `undefined` is an error, since it would select everything. */
export interface FailureFilter {
  stage?: string;
  errorCode?: string;
  workerVersion?: string;
  since?: Date;
  until?: Date;
  key?: string;
  keyPrefix?: string;
  /** By default `listFailures` selects all generations, and `retryFailures` generation 1. */
  generation?: number;
  signal?: AbortSignal | undefined;
}

export interface RetryOptions extends FailureFilter {
  /** Retries per second; by default as many as spare capacity allows. */
  rate?: number | undefined;
  dryRun?: boolean | undefined;
  /** Also runs an at_most_once stage that has started, whose effect may then be applied twice. */
  repeatAtMostOnce?: boolean | undefined;
  /** The deadline of each retry; by default that of the failed request. */
  deadlineMs?: number | undefined;
}

/** A failed request of a stream with keep_failed. */
export interface Failure {
  stream: string;
  key: string;
  requestId: string;
  generation: number;
  error: Cause;
  stage: string;
  workerVersion: string;
  failedAt: Date;
  keptUntil: Date;
  /** The first stage that a retry runs, or "" if every retry would repeat an effect. */
  resumeStage: string;
  atMostOnceStarted: boolean;
  sizeBytes: number;
  type: string;
  deadlineMs: number;
}

export interface RetryReport {
  /** `requestId` is that of the next generation, which is durably accepted. A dry run has none. */
  retried: { failure: Failure; requestId: string | undefined }[];
  skipped: { failure: Failure; reason: Cause }[];
  /** The failures that match except for their generation. */
  otherGenerationCount: number;
}

interface Pages {
  failures: { failures: object[]; next_page_token?: string };
  retries: {
    results: { failure: object; request_id?: string; skip_reason?: Cause }[];
    other_generation_count: number;
    next_page_token?: string;
  };
}

export async function* listFailures(
  gateways: Gateways,
  stream: string,
  options: FailureFilter,
): AsyncGenerator<Failure, void> {
  const { signal, ...filter } = options;
  const target = `${formatStreamPath(stream, "failures")}?${formatQuery(convertFilter(filter))}`;
  for await (const page of readPages<Pages["failures"]>(gateways, "GET", target, "failures", signal)) {
    yield* page.failures.map(convertFailure);
  }
}

export async function retryFailures(gateways: Gateways, stream: string, options: RetryOptions): Promise<RetryReport> {
  const { signal, rate, dryRun, repeatAtMostOnce, deadlineMs, ...filter } = options;
  // With the ID, a repeated page reports the retries of its earlier attempts.
  const callId = String(randomBytes(8).readBigUInt64BE() | 1n);
  const query = formatQuery({ ...convertFilter(filter), rate, dryRun, repeatAtMostOnce, deadlineMs, callId });
  const target = `${formatStreamPath(stream, "retries")}?${query}`;
  const report: RetryReport = { retried: [], skipped: [], otherGenerationCount: 0 };
  for await (const page of readPages<Pages["retries"]>(gateways, "POST", target, "results", signal)) {
    for (const result of page.results) {
      const failure = convertFailure(result.failure);
      if (result.skip_reason) report.skipped.push({ failure, reason: result.skip_reason });
      else report.retried.push({ failure, requestId: result.request_id });
    }
    report.otherGenerationCount += page.other_generation_count;
  }
  return report;
}

export async function setStageHold(
  gateways: Gateways,
  stage: string,
  isHeld: boolean,
  signal?: AbortSignal,
): Promise<void> {
  const target = `/v1/stages/${encodeSegment(stage)}/hold`;
  // With the version, a delayed attempt undoes no later call.
  const seen = await repeatCall(gateways, {
    method: "GET",
    formatTarget: () => target,
    waitMs: PAGE_WAIT_MS,
    signal,
    readValue: createObjectReader<{ hold_version: number }>("hold_version"),
  });
  const readValue = createObjectReader<{ held: boolean }>("held");
  await repeatCall(gateways, {
    method: isHeld ? "PUT" : "DELETE",
    formatTarget: () => `${target}?hold_version=${String(seen.hold_version)}`,
    waitMs: PAGE_WAIT_MS,
    signal,
    readValue,
  });
}

async function* readPages<Page extends { next_page_token?: string }>(
  gateways: Gateways,
  method: string,
  target: string,
  field: keyof Page,
  signal: AbortSignal | undefined,
): AsyncIterable<Page> {
  const readValue = createObjectReader<Page>(field);
  const waitMs = field === "results" ? RETRY_PAGE_WAIT_MS : PAGE_WAIT_MS;
  let pageToken: string | undefined;
  do {
    const formatTarget = () => `${target}&${formatQuery({ pageToken })}`;
    const page = await repeatCall(gateways, { method, formatTarget, waitMs, signal, readValue });
    yield page;
    pageToken = page.next_page_token;
  } while (pageToken);
}

function convertFilter(filter: { key?: string }): object {
  for (const [name, value] of Object.entries<unknown>(filter)) {
    if (value === undefined || value === null) throw new TypeError(`the filter ${name} is ${value}; omit it instead`);
  }
  return { ...filter, key: filter.key && quoteKey(filter.key) };
}

function convertFailure(document: object): Failure {
  return convertFields(document, ["failed_at", "kept_until"]) as Failure;
}
