// The bulk calls that the tests of all SDKs share. Their file describes the fields and the fake gateway.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import type { BulkRequest } from "../src/index.js";
import { createClient, listen, PACKAGE_DIRECTORY } from "./harness.js";

interface Submission {
  key: string;
  payload?: string;
  type?: string;
}

interface BulkCase {
  name: string;
  requests: (Submission & { payload_count?: number; count?: number; is_resend?: boolean })[];
  status_counts: [string, number][];
  submission_count?: number;
  timeout_ms?: number;
  max_body_bytes?: number;
  is_refused_whole?: boolean;
}

function createDocument(key: string, status: string, code?: string): object {
  return { stream: "s", key, status, ...(code ? { error: { code, message: "" } } : { request_id: "1" }) };
}

function createFakeGateway(bulkCase: BulkCase) {
  const payloadsByKey = new Map<string, string | undefined>();
  const submissions: Submission[] = [];

  function submitRequest(submission: Submission): object {
    submissions.push(submission);
    const { payload, type } = submission;
    const key = submission.key.startsWith('"') ? (JSON.parse(submission.key) as string) : submission.key;
    if (type === "refused") return createDocument(key, "refused", "rate_limited");
    if (type === "down" || (type === "recovering" && payloadsByKey.size === 0)) {
      return createDocument(key, "unknown", "unavailable");
    }
    if ((payloadsByKey.get(key) ?? payload) !== payload) return createDocument(key, "error", "conflict");
    payloadsByKey.set(key, payload);
    return createDocument(key, "accepted");
  }

  function createResponse(body: string): [number, object] {
    if (Buffer.byteLength(body) > (bulkCase.max_body_bytes ?? 8 << 20)) return [413, {}];
    if (bulkCase.is_refused_whole) return [503, createDocument("", "refused", "unavailable")];
    return [200, { answers: (JSON.parse(body) as { requests: Submission[] }).requests.map(submitRequest) }];
  }

  const server = createServer((request, response) => {
    void text(request).then((body) => {
      const [statusCode, document] = createResponse(body);
      response.writeHead(statusCode).end(JSON.stringify(document));
    });
  });
  return { server, submissions };
}

function listRequests(bulkCase: BulkCase): BulkRequest[] {
  return bulkCase.requests.flatMap((item) =>
    Array.from({ length: item.count ?? 1 }, (_, index) => ({
      key: item.count ? `${item.key}${index}` : item.key,
      payload: (item.payload ?? "a").repeat(item.payload_count ?? 1),
      type: item.type,
      startedAt: item.is_resend ? null : undefined,
    })),
  );
}

const casesPath = join(PACKAGE_DIRECTORY, "..", "api", "testdata", "bulk_cases.json");

for (const bulkCase of (JSON.parse(readFileSync(casesPath, "utf8")) as { cases: BulkCase[] }).cases) {
  test(`bulk call: ${bulkCase.name}`, async (context) => {
    const { server, submissions } = createFakeGateway(bulkCase);
    const urls = [`http://127.0.0.1:${await listen(context, server)}`];
    const timeouts = { callTimeoutMs: bulkCase.timeout_ms ?? 30_000, attemptTimeoutMs: 30_000 };
    const client = createClient(context, { urls, token: "t", ...timeouts });
    const answers = await client.submitMany("s", listRequests(bulkCase));
    assert.deepEqual(
      answers.map((answer) => answer.status),
      bulkCase.status_counts.flatMap(([status, count]) => Array<string>(count).fill(status)),
    );
    assert.equal(submissions.length, bulkCase.submission_count ?? submissions.length);
  });
}
