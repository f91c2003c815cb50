// The reader of an outcome feed.

import type { Writable } from "node:stream";

import { FeedError, type Outcome } from "./answer.js";
import { measureElapsedMs, readClocks } from "./clock.js";
import type { Gateways } from "./gateways.js";
import { createObjectReader, repeatCall } from "./repeated.js";
import { ResultWriter } from "./result.js";
import { convertOutcome, type Document, formatQuery, formatStreamPath } from "./wire.js";

const MAX_WAIT_MS = 60_000;

export interface FeedOptions {
  /** The `cursor` of an outcome or a FeedError, after which the reader continues. */
  cursor?: string | undefined;
  /** Where a reader without a cursor starts. "now" is the time of its first iteration. */
  start?: "oldest" | "now" | undefined;
  /** Whether to wait for new outcomes (the default), or to stop at the end of the feed. */
  follow?: boolean | undefined;
  /** Returns the stream that receives a result instead of `result`. It is ended before the outcome is yielded. */
  openOutput?: ((request: Pick<Outcome, "key" | "requestId">) => Writable) | undefined;
  signal?: AbortSignal | undefined;
}

export type FeedOutcome = Outcome & {
  /** Store it with your own writes to process each outcome once. */
  cursor: string;
};

interface FeedRecord extends Document {
  key: string;
  request_id: string;
  cursor: string;
  result: string | null;
  result_url?: string;
  result_bytes?: number;
  due_in_ms?: number;
}

interface Page {
  outcomes: FeedRecord[];
  cursor: string;
}

export async function* readOutcomes(
  gateways: Gateways,
  stream: string,
  options: FeedOptions,
): AsyncGenerator<FeedOutcome, void> {
  const { follow = true, openOutput, signal, ...position } = options;
  const path = formatStreamPath(stream, "outcomes");
  const waitMs = follow ? Math.min(gateways.attemptTimeoutMs, MAX_WAIT_MS) : 0;
  const startedAt = readClocks();
  for (;;) {
    const target = `${path}?${formatQuery({ ...position, cursor: position.cursor ?? "", waitMs })}`;
    let sentAt = readClocks();
    const page = await repeatCall(gateways, {
      method: "GET",
      formatTarget() {
        sentAt = readClocks();
        return target;
      },
      waitMs,
      signal,
      readValue: createObjectReader<Page>("outcomes"),
      createError: (cause, document) => new FeedError(cause, document.cursor ?? position.cursor),
    });
    if (position.start === "now" && !position.cursor) {
      // The suffix moves the cursor back to `startedAt`.
      position.cursor = `${page.cursor}~${String(Math.ceil(measureElapsedMs(startedAt)))}`;
      continue;
    }
    for (const record of page.outcomes) {
      gateways.throwIfAborted(signal);
      const output =
        record.status === "succeeded" ? openOutput?.({ key: record.key, requestId: record.request_id }) : undefined;
      const writer = new ResultWriter(output, signal, gateways.closeSignal);
      const result = await readResult(gateways, record, writer, position.cursor, signal);
      const elapsedMs = measureElapsedMs(sentAt);
      const late = elapsedMs >= (record.due_in_ms ?? 0);
      position.cursor = record.cursor;
      yield { ...convertOutcome(record, { startedAt: null, elapsedMs, late }, result), cursor: record.cursor };
    }
    position.cursor = page.cursor;
    if (!follow && page.outcomes.length === 0) return;
  }
}

async function readResult(
  gateways: Gateways,
  record: FeedRecord,
  writer: ResultWriter,
  previousCursor: string | undefined,
  signal: AbortSignal | undefined,
): Promise<Buffer> {
  const url = record.result_url;
  try {
    if (url === undefined) {
      await writer.write(Buffer.from(record.result ?? "", "base64"));
    } else {
      await repeatCall(gateways, {
        method: "GET",
        formatTarget: () => url,
        waitMs: 0,
        signal,
        async readValue(response) {
          if (response.contentType !== "application/octet-stream") return undefined;
          writer.startDownload();
          for await (const chunk of response.body) await writer.write(chunk);
          return writer.writtenBytes === record.result_bytes || undefined;
        },
        createError({ code, message }) {
          const cursor = code === "result_lost" ? record.cursor : previousCursor;
          return new FeedError({ code, message: `key ${JSON.stringify(record.key)}: ${message}` }, cursor);
        },
      });
    }
    await writer.finish();
    return writer.getBytes();
  } finally {
    writer.close();
  }
}
