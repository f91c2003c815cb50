// Each call of the client, against a real cluster.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createWriteStream } from "node:fs";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { PassThrough } from "node:stream";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, createFilePayload, FeedError, type Progress } from "../src/index.js";
import {
  assertStatus,
  Cluster,
  collect,
  createClient,
  createClosedUrl,
  reverseBytes,
  startLossyProxy,
  VIREO,
  waitUntil,
} from "./harness.js";

const DOCUMENT = randomBytes(3 << 20);
let cluster: Cluster;
let client: Client;

before(async () => {
  cluster = await Cluster.start();
  client = new Client(cluster.config);
});

after(async () => {
  client.close();
  await cluster.stop();
});

/** Returns the cursor at the end of the feed of `stream`. */
async function markFeedEnd(stream: string): Promise<string | undefined> {
  const { key } = await client.submit(stream, "");
  for await (const outcome of client.outcomes(stream)) {
    if (outcome.key === key) return outcome.cursor;
  }
  return undefined;
}

test("a request's description reaches the stage, and its outcome is on time", async () => {
  const traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
  const answer = await client.submit("team", "describe", {
    type: "a&b +",
    sizeBytes: 7,
    traceparent,
    tracestate: "k=v",
  });
  assertStatus(answer, "succeeded");
  const item = JSON.parse(answer.result.toString()) as Record<string, unknown>;
  assert.deepEqual([item.type, item.size_bytes, item.traceparent, item.tracestate], ["a&b +", 7, traceparent, "k=v"]);
  assert.deepEqual([answer.late, answer.stages[0]?.name, answer.stages[0]?.attempts], [false, "reverse", 1]);
});

test("a key names one request, which is on time only with its start time", async () => {
  for (const key of ["plain", "a/b?c#d %2F", "..", "résumé 履歴書 😀", '"a\\b"', '"q"']) {
    const first = await client.submit("team", "x", { key, wait: "accept" });
    assert.ok("requestId" in first);
    const timed = await client.get("team", key, { startedAt: first.startedAt });
    for (const answer of [timed, await client.submit("team", "x", { key }), await client.get("team", key)]) {
      assertStatus(answer, "succeeded");
      assert.deepEqual([answer.key, answer.requestId, answer.late], [key, first.requestId, answer !== timed]);
    }
  }
});

test("invalid calls name their cause", async (context) => {
  await client.submit("team", "one", { key: "taken" });
  await assert.rejects(client.submit("team", "two", { key: "taken" }), { code: "conflict" });
  await assert.rejects(client.get("team", "absent"), { code: "not_found" });
  await assert.rejects(client.cancel("team", "absent"), { code: "not_found" });
  await assert.rejects(client.submit("other", ""), { code: "unknown_stream" });
  await assert.rejects(client.submit("team", "", { idempotencyKey: "k" } as object), /idempotency_key/);
  await assert.rejects(client.retryFailures("team", { prefix: "k" } as object), /prefix/);
  const stranger = createClient(context, { ...cluster.config, token: "wrong" });
  await assert.rejects(stranger.submit("team", ""), { code: "unauthenticated" });
});

test("options reach the stage, and are part of a request's content", async () => {
  const options = { language: "deu+eng", note: "grüße, a=b %41", empty: "" };
  const answer = await client.submit("team", "describe", { key: "options", options });
  assertStatus(answer, "succeeded");
  assert.deepEqual((JSON.parse(answer.result.toString()) as { options: object }).options, options);
  await assert.rejects(client.submit("team", "describe", { key: "options" }), { code: "conflict" });
  await assert.rejects(client.submit("team", "", { options: { "a,b": "" } }), { code: "invalid_request" });
});

test("a held request shows its progress, and can be cancelled", async (context) => {
  const admin = createClient(context, { ...cluster.config, token: cluster.readManifest().admin_token });
  await assert.rejects(client.holdStage("reverse"), { code: "forbidden" });
  await admin.holdStage("reverse");
  try {
    assertStatus(await client.submit("team", "x", { key: "held", wait: "accept" }), "accepted");
    let progress: Progress | undefined;
    await waitUntil(async () => {
      const read = await client.get("team", "held", { wait: "accept" });
      assertStatus(read, "accepted");
      progress = read.progress;
      return progress?.state === "held" && progress.since !== undefined;
    });
    assert.deepEqual(
      [progress?.stage, progress?.since instanceof Date, typeof progress?.stateMs],
      ["reverse", true, "number"],
    );
    const answer = await client.cancel("team", "held");
    assertStatus(answer, "failed");
    assert.equal(answer.error.code, "cancelled");
  } finally {
    await admin.releaseStage("reverse");
  }
  await waitUntil(async () => (await client.submit("team", "")).status === "succeeded");
});

test("each failure is listed, and retried once", async () => {
  const keys = ["a/1", "a/2 &", "a/3"];
  for (const key of keys) assertStatus(await client.submit("team", "fail", { key }), "failed");
  const hourAgo = new Date(Date.now() - 3_600_000);
  const failures = await collect(client.listFailures("team", { keyPrefix: "a/", since: hourAgo }));
  assert.deepEqual(
    failures.map((failure) => failure.key),
    keys,
  );
  assert.ok(
    failures.every((failure) => failure.resumeStage === "reverse" && failure.failedAt.getTime() > hourAgo.getTime()),
  );
  assert.deepEqual(await collect(client.listFailures("team", { until: hourAgo })), []);
  assert.equal((await client.retryFailures("team", { keyPrefix: "a/", dryRun: true })).retried.length, 3);

  const { retried } = await client.retryFailures("team", { keyPrefix: "a/", rate: 2 }); // two pages
  assert.deepEqual(
    retried.map(({ failure }) => failure.key),
    keys,
  );
  for (const { failure, requestId } of retried) {
    const second = await client.get("team", failure.key, { generation: 2 });
    assertStatus(second, "failed");
    assert.deepEqual([second.requestId, second.generation, second.latestGeneration], [requestId, 2, 2]);
  }
  const repeated = await client.retryFailures("team", { keyPrefix: "a/" });
  assert.deepEqual(repeated, { retried: [], skipped: [], otherGenerationCount: 3 });
});

test("a file is streamed in both directions, and is the same request as its bytes", async () => {
  const [inputPath, outputPath] = [join(cluster.directory, "input"), join(cluster.directory, "output")];
  for (const sizeBytes of [0, 10, DOCUMENT.length]) {
    const [key, document] = [`file ${sizeBytes}`, DOCUMENT.subarray(0, sizeBytes)];
    await writeFile(inputPath, document);
    const first = await client.submit("team", await createFilePayload(inputPath), {
      key,
      output: createWriteStream(outputPath),
    });
    assertStatus(first, "succeeded");
    assert.deepEqual([first.late, first.result.length], [false, 0]);
    assert.ok(reverseBytes(document).equals(await readFile(outputPath)));
    const duplicate = await client.submit("team", document, { key });
    assertStatus(duplicate, "succeeded");
    assert.deepEqual([duplicate.requestId, duplicate.late], [first.requestId, true]);
    assert.ok(reverseBytes(document).equals(duplicate.result));
  }
});

test("an early answer ends an upload, and destroys the output", async () => {
  const output = new PassThrough();
  const answer = await client.submit("paused", Buffer.alloc(99 << 20), { output });
  assertStatus(answer, "refused");
  assert.deepEqual([answer.error.code, output.destroyed, output.writableEnded], ["stream_paused", true, false]);
  await assert.rejects(client.submit("team", Buffer.alloc(101 << 20)), { code: "payload_too_large" });
});

test("a source of the wrong size adds nothing", async () => {
  async function* yieldSlowly(parts: Buffer[]): AsyncIterable<Buffer> {
    for (const part of parts) {
      yield part;
      await sleep(500); // a gateway would accept a complete body meanwhile
    }
  }
  for (const parts of [[DOCUMENT.subarray(1)], [DOCUMENT, Buffer.from("x")]]) {
    const source = { size: DOCUMENT.length, stream: () => yieldSlowly(parts) };
    await assert.rejects(client.submit("team", source, { key: "wrong size" }), /read the payload: it (ended|exceeds)/);
  }
  await assert.rejects(client.get("team", "wrong size"), { code: "not_found" });
});

test("an output that fails rejects the call", async () => {
  const output = createWriteStream(join(cluster.directory, "absent", "output"));
  await assert.rejects(client.submit("team", DOCUMENT, { output }), { code: "ENOENT" });
});

test("an interrupted download writes each byte once", async (context) => {
  const cursor = await markFeedEnd("team");
  const { key } = await client.submit("team", DOCUMENT);
  let dropCount = 0;
  let maxDropCount = 2;
  const url = await startLossyProxy(context, cluster.config.urls[0] ?? "", (_, forwardedBytes) => {
    const shouldDrop = dropCount < maxDropCount && forwardedBytes > 1_000_000 + (dropCount % 2) * 500_000;
    dropCount += Number(shouldDrop);
    return shouldDrop;
  });
  const path = join(cluster.directory, "interrupted");
  const config = { ...cluster.config, urls: [url] };
  assertStatus(await createClient(context, config).get("team", key, { output: createWriteStream(path) }), "succeeded");
  assert.ok(reverseBytes(DOCUMENT).equals(await readFile(path)));

  maxDropCount = 4;
  const openOutput = () => createWriteStream(path);
  await collect(createClient(context, config).outcomes("team", { cursor, follow: false, openOutput }));
  assert.ok(reverseBytes(DOCUMENT).equals(await readFile(path)));
  assert.equal(dropCount, 4);
});

test("a feed yields small and large results once after a cursor", async () => {
  const cursor = await markFeedEnd("team");
  const payloads = [Buffer.from("ab"), DOCUMENT, Buffer.alloc(0), Buffer.alloc(10_000, "x")];
  const keys = [];
  for (const payload of payloads) keys.push((await client.submit("team", payload)).key);
  const outcomes = await collect(client.outcomes("team", { cursor, follow: false }));
  assert.deepEqual(
    outcomes.map((outcome) => outcome.key),
    keys,
  );
  for (const [index, outcome] of outcomes.entries()) {
    assert.ok(outcome.status === "succeeded" && reverseBytes(payloads[index] ?? "").equals(outcome.result));
  }
  const rest = await collect(client.outcomes("team", { cursor: outcomes[1]?.cursor, follow: false }));
  assert.deepEqual(
    rest.map((outcome) => outcome.key),
    keys.slice(2),
  );
  await assert.rejects(collect(client.outcomes("team", { start: "now", signal: AbortSignal.timeout(100) })), {
    name: "AbortError",
  });
});

test("a feed judges lateness when it yields, and continues after expired outcomes", async () => {
  const expiredCursor = await markFeedEnd("brief");
  await client.submit("brief", "");
  const outcomes = client.outcomes("team", { cursor: await markFeedEnd("team") });
  for (let index = 0; index < 2; index++) await client.submit("team", "x", { deadlineMs: 5000 });
  assert.equal((await outcomes.next()).value?.late, false);
  await sleep(5000);
  assert.equal((await outcomes.next()).value?.late, true);

  await waitUntil(async () => (await collect(client.outcomes("brief", { follow: false }))).length === 0);
  const error = await collect(client.outcomes("brief", { cursor: expiredCursor })).catch((error: unknown) => error);
  assert.ok(error instanceof FeedError);
  assert.equal(error.code, "outcomes_expired");
  const { key } = await client.submit("brief", "");
  assert.equal((await client.outcomes("brief", { cursor: error.cursor }).next()).value?.key, key);
});

test("a gateway with TLS is trusted only through its private authority", async (context) => {
  const command = cluster.listNodes("gateway")[0]?.command ?? [];
  const directory = command[command.indexOf("--cluster-dir") + 1] ?? "";
  const { host } = new URL(await createClosedUrl());
  const flags = [
    "--cluster-dir",
    directory,
    "--name",
    "tls",
    "--listen",
    host,
    "--tls-certificate",
    join(directory, "server.pem"),
  ];
  const gateway = spawn(VIREO, ["gateway", ...flags], { stdio: "ignore" });
  context.after(() => gateway.kill("SIGKILL") && once(gateway, "exit"));
  const config = { ...cluster.config, urls: [`https://${host}`] };
  const trusting = createClient(context, config);
  await waitUntil(async () => (await trusting.submit("team", "")).status === "succeeded");
  const answer = await trusting.submit("team", DOCUMENT);
  assertStatus(answer, "succeeded");
  assert.ok(!answer.late && reverseBytes(DOCUMENT).equals(answer.result));

  const refusal = await createClient(context, { ...config, ca: undefined }).submit("team", "");
  assertStatus(refusal, "refused");
  assert.match(refusal.error.message, /certificate/);
});

test("a bulk submission whose response is lost answers each request, and refuses none", async (context) => {
  let dropCount = 0;
  const url = await startLossyProxy(context, cluster.config.urls[0] ?? "", () => dropCount++ === 0);
  const lossyClient = createClient(context, { ...cluster.config, urls: [url] });
  const { key } = await client.submit("team", "first");
  const requests = Array.from({ length: 20 }, (_, index) => ({ key: `bulk ${index}`, payload: `payload ${index}` }));
  const answers = await lossyClient.submitMany("team", [...requests, { key, payload: "other" }]);
  const summaries = answers.map((answer) => [
    answer.key,
    answer.status === "error" ? answer.error.code : answer.status,
  ]);
  assert.deepEqual(summaries, [...requests.map((request) => [request.key, "accepted"]), [key, "conflict"]]);
  const outcome = await client.get("team", "bulk 12");
  assertStatus(outcome, "succeeded");
  assert.equal(outcome.result.toString(), "21 daolyap");
});

test("a bulk submission reports refusals, divides a large body, and has limits", async () => {
  const large = { payload: Buffer.alloc(256 << 10) };
  const answers = await client.submitMany("paused", Array<typeof large>(30).fill(large));
  assert.deepEqual(
    answers.map((answer) => answer.status),
    Array<string>(30).fill("refused"),
  );
  await assert.rejects(client.submitMany("team", Array<typeof large>(1001).fill(large)), /at most 1000/);
  await assert.rejects(client.submitMany("team", [large, { payload: DOCUMENT }]), /request 1 exceeds/);
  assert.deepEqual(await client.submitMany("team", []), []);
});
