// The formats of api/openapi.yaml.

import { buffer as readAll } from "node:stream/consumers";

import type { Answer, Cause, Outcome } from "./answer.js";
import type { Response } from "./exchange.js";
import type { ResultWriter } from "./result.js";

/** It cannot occur inside a JSON string, where quotes are escaped. */
const RESULT_PREFIX = Buffer.from(',"result":"');
const QUOTE = 0x22;

/** The fields of all answers and errors. The response of a proxy has none. */
export interface Document {
  stream?: string;
  key?: string;
  status?: Answer["status"];
  request_id?: string;
  error?: Cause | null;
  late?: boolean;
  completed_late?: boolean;
  overdue?: boolean;
  duplicate?: boolean;
  deadline_ms?: number;
  generation?: number;
  latest_generation?: number;
  stages?: {
    name: string;
    budget_ms: number;
    queue_ms: number;
    run_ms: number;
    batch_size: number;
    attempts: number;
  }[];
  parts?: { total: number; failed: number };
  progress?: object;
  best_effort?: boolean;
  cursor?: string;
}

export function formatStreamPath(stream: string, resource: string): string {
  return `/v1/streams/${encodeSegment(stream)}/${resource}`;
}

export function encodeSegment(text: string): string {
  if (typeof text !== "string" || text === "") throw new TypeError("a stream, key or stage must be a non-empty string");
  // An unescaped "." or ".." would be resolved as a relative path.
  return encodeURIComponent(text).replaceAll(".", "%2E");
}

/** Returns the defined `parameters` with names in snake case. The gateway rejects an unknown name. */
export function formatQuery(parameters: object): string {
  const pairs = [];
  for (const [name, value] of Object.entries(parameters) as [string, string | number | boolean | Date | undefined][]) {
    if (value === undefined) continue;
    const text = value instanceof Date ? value.toISOString() : value;
    pairs.push(`${name.replace(/[A-Z]/g, "_$&").toLowerCase()}=${encodeURIComponent(text)}`);
  }
  return pairs.join("&");
}

/** Returns the value of the header Vireo-Options. */
export function formatOptions(options: Readonly<Record<string, string>>): string {
  // Object.entries finds nothing in a Map, so the stream's options would apply without an error.
  if (Object.prototype.toString.call(options) !== "[object Object]") {
    throw new TypeError('options must be a plain object, such as { language: "deu" }');
  }
  const pairs = Object.entries(options).map(([name, value]) => {
    if (typeof value !== "string") throw new TypeError(`the option ${name} is not a string`);
    if (/\p{Cs}/u.test(value))
      throw new TypeError(`the option ${name} has a lone surrogate, which UTF-8 cannot encode`);
    return `${encodeURIComponent(name)}=${encodeURIComponent(value)}`;
  });
  return pairs.join(",");
}

/** Returns `value` with its field names in camel case, and the fields in `dateNames` as dates. */
export function convertFields(value: unknown, dateNames: readonly string[]): unknown {
  if (Array.isArray(value)) return value.map((element) => convertFields(element, dateNames));
  if (typeof value !== "object" || value === null) return value;
  const entries = Object.entries(value).map(([name, field]) => [
    name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()),
    dateNames.includes(name) ? new Date(field as string) : convertFields(field, dateNames),
  ]);
  return Object.fromEntries(entries);
}

function parseDocument(text: string): Document {
  try {
    return (JSON.parse(text) as Document | null) ?? {};
  } catch {
    return {};
  }
}

export async function readDocument(response: Response): Promise<Document> {
  return parseDocument((await readAll(response.body)).toString());
}

/**
 * Reads an answer, and decodes its result as it arrives: that may exceed the length of a string.
 * `selectWriter` gets the fields before the result, and returns undefined to discard the result.
 */
export async function readAnswer(
  response: Response,
  selectWriter: (head: Document) => ResultWriter | undefined,
): Promise<Document> {
  let section: "head" | "result" | "tail" = "head";
  let fields: Buffer = Buffer.alloc(0);
  let writer: ResultWriter | undefined;
  let undecoded = "";
  for await (let chunk of response.body) {
    if (section === "head") {
      fields = fields.length === 0 ? chunk : Buffer.concat([fields, chunk]);
      const prefixIndex = response.statusCode === 200 ? fields.indexOf(RESULT_PREFIX) : -1;
      if (prefixIndex < 0) continue;
      chunk = fields.subarray(prefixIndex + RESULT_PREFIX.length);
      fields = fields.subarray(0, prefixIndex);
      writer = selectWriter(parseDocument(`${fields.toString()}}`));
      writer?.startDownload();
      section = "result";
    }
    if (section === "result") {
      const quoteIndex = chunk.indexOf(QUOTE);
      const text = undecoded + chunk.toString("latin1", 0, quoteIndex < 0 ? chunk.length : quoteIndex);
      const decodableLength = text.length - (text.length % 4);
      undecoded = text.slice(decodableLength);
      await writer?.write(Buffer.from(text.slice(0, decodableLength), "base64"));
      if (quoteIndex < 0) continue;
      chunk = chunk.subarray(quoteIndex + 1);
      section = "tail";
    }
    fields = Buffer.concat([fields, chunk]);
  }
  return parseDocument(fields.toString());
}

/** Returns the outcome in `document`, with the fields that only its reader knows. */
export function convertOutcome(
  document: Document,
  delivery: Pick<Outcome, "startedAt" | "elapsedMs" | "late">,
  result: Buffer,
): Outcome {
  const fields = {
    key: document.key ?? "",
    requestId: document.request_id ?? "",
    startedAt: delivery.startedAt,
    elapsedMs: delivery.elapsedMs,
    late: delivery.late,
    completedLate: document.completed_late ?? true,
    generation: document.generation ?? 1,
    latestGeneration: document.latest_generation ?? document.generation ?? 1,
    stages: (document.stages ?? []).map((stage) => ({
      name: stage.name,
      budgetMs: stage.budget_ms,
      queueMs: stage.queue_ms,
      runMs: stage.run_ms,
      batchSize: stage.batch_size,
      attempts: stage.attempts,
    })),
    ...(document.parts && { parts: document.parts }),
  };
  if (document.status === "succeeded") return { status: "succeeded", result, ...fields };
  return { status: "failed", error: getCause(document, 200), ...fields };
}

export function getCause(document: Document, statusCode: number): Cause {
  return hasCause(document)
    ? document.error
    : { code: "unavailable", message: `unexpected response with status ${statusCode}` };
}

/** Reports whether `document` has a gateway's error. That of a proxy may have any shape. */
export function hasCause(document: Document): document is Document & { error: Cause } {
  return typeof document.error?.code === "string";
}
