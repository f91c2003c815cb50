// The resend protocol, against gateways that follow a script.

import assert from "node:assert/strict";
import { once } from "node:events";
import { Agent, createServer, type IncomingHttpHeaders, type ServerResponse } from "node:http";
import { Socket } from "node:net";
import { PassThrough, Readable } from "node:stream";
import { test, type TestContext } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

import { AbortError, Client, type Config, type Payload } from "../src/index.js";
import { ResultWriter } from "../src/result.js";
import { readAnswer } from "../src/wire.js";
import { assertStatus, collect, createClient, createClosedUrl, listen, waitUntil } from "./harness.js";

type Reply = (response: ServerResponse) => void;

function createReply(statusCode: number, document: object): Reply {
  return (response) => response.writeHead(statusCode).end(JSON.stringify({ stream: "s", key: "k", ...document }));
}

function createOutcome(fields: object = {}): Reply {
  const outcome = { request_id: "1", status: "succeeded", late: false, completed_late: false, result: "b2s=" };
  return createReply(200, { ...outcome, stages: [], deadline_ms: 60_000, duplicate: false, ...fields });
}

function createFailure(statusCode: number, status: string | undefined, code: string): Reply {
  return createReply(statusCode, { status, error: { code, message: "scripted" } });
}

const accepted = createReply(202, { request_id: "1", status: "accepted", duplicate: false });
const overloaded = createFailure(429, "refused", "overloaded");
const unknown = createFailure(504, "unknown", "unavailable");
const disconnect: Reply = (response) => response.destroy();
const staySilent: Reply = () => undefined;

/** Starts a gateway that gives `replies` in order, and then repeats the last one. */
async function startGateway(context: TestContext, replies: Reply[], config: Partial<Config> = {}) {
  const attempts: { method: string | undefined; query: URLSearchParams; headers: IncomingHttpHeaders }[] = [];
  const bodyParts: Buffer[] = [];
  const server = createServer((request, response) => {
    const reply = replies[attempts.length] ?? replies.at(-1);
    const query = new URL(request.url ?? "", "http://localhost").searchParams;
    attempts.push({ method: request.method, query, headers: request.headers });
    request.on("data", (part: Buffer) => bodyParts.push(part)).on("end", () => reply?.(response));
  });
  const url = `http://127.0.0.1:${await listen(context, server)}`;
  return { url, attempts, bodyParts, client: createClient(context, { urls: [url], token: "t", ...config }) };
}

const doubtfulReplies: Record<string, Reply> = {
  unknown: unknown,
  "a lost connection": disconnect,
  silence: staySilent,
  "a truncated response": (response) =>
    response.writeHead(200, { "Content-Length": 9 }).write("{", () => response.destroy()),
  "a proxy's page": (response) => response.writeHead(429).end("<html>"),
  "a proxy's JSON": (response) => response.writeHead(403).end('{"error": "denied"}'),
  "an answer for another key": createOutcome({ key: "other", result: "YmFk" }),
};

for (const [name, reply] of Object.entries(doubtfulReplies)) {
  test(`after ${name}, the key is resent with its first-sent time, and never refused`, async (context) => {
    const gateway = await startGateway(context, [reply, overloaded, createOutcome()], { attemptTimeoutMs: 500 });
    const answer = await gateway.client.submit("s", "x", { key: "k", options: { language: "deu+eng" } });
    assertStatus(answer, "succeeded");
    assert.equal(answer.result.toString(), "ok");
    assert.deepEqual(
      gateway.attempts.map(({ query }) => query.has("elapsed_ms")),
      [false, true, true],
    );
    for (const { headers } of gateway.attempts) {
      assert.equal(headers["idempotency-key"], "k");
      assert.equal(headers["vireo-options"], "language=deu%2Beng");
      assert.equal(Number(headers["vireo-first-sent"]), Number(answer.startedAt?.unixMs) / 1000);
    }
  });
}

test("a call that only gets refusals after a doubt is unknown, and so is its continuation", async (context) => {
  const { client, attempts } = await startGateway(context, [disconnect, overloaded], { callTimeoutMs: 300 });
  const first = await client.submit("s", "x", { key: "k" });
  assertStatus(first, "unknown");
  assertStatus(await client.submit("s", "x", { key: "k", startedAt: first.startedAt }), "unknown");
  assert.equal(new Set(attempts.map(({ headers }) => headers["vireo-first-sent"])).size, 1);
});

test("an error or an expiry of a resend leaves the call unknown, but a conflict is thrown", async (context) => {
  for (const reply of [
    createFailure(401, undefined, "unauthenticated"),
    createFailure(504, "unknown", "resend_expired"),
  ]) {
    const { client, attempts } = await startGateway(context, [unknown, reply]);
    assertStatus(await client.submit("s", "x", { key: "k" }), "unknown");
    assert.equal(attempts.length, 2);
  }
  const { client } = await startGateway(context, [unknown, createFailure(409, undefined, "conflict")]);
  await assert.rejects(client.submit("s", "x", { key: "k" }), { name: "RequestError", code: "conflict" });
});

test("a refusal for overload is not retried, and an unreachable gateway leaves no doubt", async (context) => {
  const { url, attempts } = await startGateway(context, [overloaded]);
  const closedUrl = await createClosedUrl();
  const answer = await createClient(context, { urls: [closedUrl, url], token: "t" }).submit("s", "x", { key: "k" });
  assertStatus(answer, "refused");
  assert.deepEqual([answer.error.code, attempts.length], ["overloaded", 1]);
  assertStatus(await createClient(context, { urls: [closedUrl], token: "t" }).submit("s", "x"), "refused");
});

test("new calls stay off a gateway that does not respond", async (context) => {
  const silent = await startGateway(context, [disconnect]);
  const live = await startGateway(context, [unknown, createOutcome()]);
  const client = createClient(context, { urls: [silent.url, live.url], token: "t" });
  await client.submit("s", "x", { key: "k" });
  const attemptCount = silent.attempts.length;
  for (let index = 0; index < 5; index++) assertStatus(await client.submit("s", "x", { key: "k" }), "succeeded");
  assert.equal(silent.attempts.length, attemptCount);
});

test("an accepted request is only read afterwards, and never as a later request with its key", async (context) => {
  const { client, attempts } = await startGateway(context, [accepted, disconnect, createOutcome({ request_id: "2" })]);
  const answer = await client.submit("s", "x", { key: "k" });
  assertStatus(answer, "accepted");
  assert.deepEqual([answer.requestId, answer.error?.code], ["1", "not_found"]);
  assert.deepEqual(
    attempts.map(({ method }) => method),
    ["POST", "GET", "GET"],
  );
});

test("cancel names the request that it has read, and repeats until there is an outcome", async (context) => {
  const { client, attempts } = await startGateway(context, [accepted, unknown, accepted, createOutcome()]);
  assertStatus(await client.cancel("s", "k"), "succeeded");
  const sent = attempts.map(({ method, headers }) => [method, headers["vireo-request-id"]]);
  assert.deepEqual(sent, [
    ["GET", undefined],
    ["DELETE", "1"],
    ["DELETE", "1"],
    ["DELETE", "1"],
  ]);
});

test("the elapsed time of a resend includes its connect", async (context) => {
  const { client, attempts } = await startGateway(context, [disconnect, createOutcome()]);
  context.mock.method(Agent.prototype, "createConnection", ({ port }: { port: number }) => {
    const socket = new Socket();
    setTimeout(() => socket.connect(port, "127.0.0.1"), 200);
    return socket;
  });
  await client.submit("s", "x", { key: "k" });
  assert.ok(Number(attempts[1]?.query.get("elapsed_ms")) >= 400);
});

const latenessCases: [string, Reply[], boolean][] = [
  ["an outcome inside the deadline", [createOutcome()], false],
  ["an outcome that arrives after the deadline", [createOutcome({ deadline_ms: 0.001 })], true],
  ["an unproven flag for the call that created the request", [createOutcome({ late: true })], false],
  ["a proven flag", [createOutcome({ late: true, overdue: true })], true],
  ["a duplicate of another call's request", [createOutcome({ duplicate: true })], true],
  ["a duplicate after a lost response", [disconnect, createOutcome({ duplicate: true })], true],
  ["a read after the call's own accept", [accepted, createOutcome({ duplicate: true })], false],
];

for (const [name, replies, isLate] of latenessCases) {
  test(`late is ${String(isLate)} for ${name}`, async (context) => {
    const answer = await (await startGateway(context, replies)).client.submit("s", "x", { key: "k" });
    assertStatus(answer, "succeeded");
    assert.equal(answer.late, isLate);
  });
}

test("a suspension, which only the wall clock counts, makes an outcome late", async (context) => {
  const resumedAtMs = Date.now() + 3_600_000;
  const suspend: Reply = (response) => {
    context.mock.method(Date, "now", () => resumedAtMs);
    createOutcome()(response);
  };
  const answer = await (await startGateway(context, [suspend])).client.submit("s", "x", { key: "k" });
  assertStatus(answer, "succeeded");
  assert.equal(answer.late, true);
});

test("a resend with an unknown start only looks its key up, and is late", async (context) => {
  const { client, attempts } = await startGateway(context, [createOutcome({ duplicate: true })]);
  const answer = await client.submit("s", "x", { key: "k", startedAt: null });
  assertStatus(answer, "succeeded");
  assert.deepEqual([answer.late, answer.startedAt], [true, null]);
  assert.equal(attempts[0]?.query.get("elapsed_ms"), String(365 * 86_400_000));
});

test("an abort or a close ends a call with what it knows, and sends nothing more", async (context) => {
  const cases = [
    ["refused", [staySilent], 0],
    ["unknown", [staySilent], 1],
    ["accepted", [accepted, staySilent], 2],
  ] as const;
  for (const [status, replies, attemptCount] of cases) {
    for (const closesClient of [false, true]) {
      const { client, attempts } = await startGateway(context, [...replies], { attemptTimeoutMs: 60_000 });
      const controller = new AbortController();
      const call = client.submit("s", "x", { key: "k", signal: controller.signal }).catch((error: unknown) => error);
      if (attemptCount > 0) await waitUntil(() => attempts.length === attemptCount);
      if (closesClient) client.close();
      else controller.abort();
      const error = await call;
      assert.ok(error instanceof AbortError);
      assertStatus(error.answer, status);
      await sleep(50);
      assert.equal(attempts.length, attemptCount);
    }
  }
});

test("an abort ends a download whose output is not read", async (context) => {
  const { client } = await startGateway(context, [createOutcome({ result: Buffer.alloc(1 << 20).toString("base64") })]);
  const output = new PassThrough();
  const controller = new AbortController();
  const call = client.get("s", "k", { output, signal: controller.signal });
  await once(output, "readable");
  controller.abort();
  await assert.rejects(call, { name: "AbortError" });
  assert.deepEqual([output.destroyed, output.writableEnded], [true, false]);
});

test("a close ends a call and a feed whose output is not read", async (context) => {
  const result = Buffer.alloc(1 << 20).toString("base64");
  const page = createReply(200, { outcomes: [{ status: "succeeded", result, cursor: "c" }], cursor: "c" });
  const cases: [Reply, (client: Client, output: PassThrough) => Promise<unknown>][] = [
    [createOutcome({ result }), (client, output) => client.get("s", "k", { output })],
    [page, (client, output) => client.outcomes("s", { openOutput: () => output }).next()],
  ];
  for (const [reply, startCall] of cases) {
    const { client } = await startGateway(context, [reply]);
    const output = new PassThrough({ highWaterMark: 1 });
    const call = startCall(client, output);
    await once(output, "readable");
    client.close();
    assert.ok(output.destroyed);
    await assert.rejects(call, { name: "AbortError" });
  }
});

test("an invalid argument destroys the output", async (context) => {
  const { client } = await startGateway(context, [createOutcome()]);
  const calls = [
    (output: PassThrough) => client.submit("s", "x", { key: "", output }),
    (output: PassThrough) => client.submit("s", 1 as never, { output }),
    (output: PassThrough) => client.get("", "k", { output }),
  ];
  for (const startCall of calls) {
    const output = new PassThrough();
    await assert.rejects(startCall(output), TypeError);
    assert.ok(output.destroyed);
  }
});

test("options that cannot be sent unchanged are rejected", async (context) => {
  const { client, attempts } = await startGateway(context, [createOutcome()]);
  for (const options of [new Map([["language", "deu"]]), new URLSearchParams("language=deu"), ["deu"], "deu"]) {
    const call = client.submit("s", "x", { key: "k", options: options as never });
    await assert.rejects(call, /^TypeError: options must be a plain object/);
  }
  await assert.rejects(client.submit("s", "x", { key: "k", options: { title: "\ud83d" } }), /^TypeError: .*title/);
  assert.equal(attempts.length, 0);
});

test("an upload that is slow to store gets a longer timeout", async (context) => {
  const storeSlowly: Reply = (response) => void setTimeout(createOutcome(), 400, response);
  const { client } = await startGateway(context, [storeSlowly], { attemptTimeoutMs: 200, callTimeoutMs: 20_000 });
  assertStatus(await client.submit("s", Buffer.alloc(300_000), { key: "k" }), "succeeded");
});

test("a result is decoded wherever its response is split", async () => {
  const result = Buffer.from("0123456789");
  const fields = { key: 'é,"result":"', status: "succeeded" };
  const body = Buffer.from(JSON.stringify({ ...fields, result: result.toString("base64"), late: true }));
  for (let chunkBytes = 1; chunkBytes <= body.length; chunkBytes++) {
    const chunks = [];
    for (let offset = 0; offset < body.length; offset += chunkBytes)
      chunks.push(body.subarray(offset, offset + chunkBytes));
    const writer = new ResultWriter(undefined, undefined);
    const document = await readAnswer(
      { statusCode: 200, contentType: undefined, body: Readable.from(chunks) },
      () => writer,
    );
    assert.deepEqual([document, writer.getBytes()], [{ ...fields, late: true }, result]);
  }
});

test("a feed without a live gateway ends with its cursor", async (context) => {
  const client = createClient(context, { urls: [await createClosedUrl()], token: "t", callTimeoutMs: 100 });
  await assert.rejects(collect(client.outcomes("s", { cursor: "c" })), {
    name: "FeedError",
    code: "unavailable",
    cursor: "c",
  });
});

test("invalid arguments are rejected before anything is sent", async (context) => {
  const { client, attempts } = await startGateway(context, [createOutcome()]);
  for (const key of ["", " a", "a ", "a\nb", "\ud800"])
    await assert.rejects(client.submit("s", "x", { key }), /^TypeError: key/);
  await assert.rejects(client.submit("s", "x", { startedAt: null }), /needs the key/);
  await assert.rejects(client.submit("s", Readable.from([]) as unknown as Payload), /payload must be/);
  await assert.rejects(client.get("s", undefined as never), /non-empty string/);
  await assert.rejects(client.retryFailures("s", { key: undefined as never }), /the filter key is undefined/);
  assert.equal(attempts.length, 0);
});

test("the token is neither sent unencrypted outside loopback nor shown", () => {
  for (const host of ["gateway.invalid", "192.0.2.1", "127.0.0.1.invalid", "[2001:db8::1]"]) {
    const config = { urls: [`http://${host}:8080`], token: "secret" };
    assert.throws(() => new Client(config), /unencrypted/);
    assert.doesNotMatch(inspect(new Client({ ...config, allowPlaintext: true }), { depth: null }), /secret/);
  }
  assert.throws(() => new Client({ urls: ["localhost:8080"], token: "t" }), /is not http:/);
  assert.throws(() => new Client({ urls: [], token: "t" }), /one or more URLs/);
  assert.throws(() => new Client({ urls: ["http://[::1]:8080"], token: "t\n" }), /line break/);
});

test("a source may overwrite its buffer after its last part", async (context) => {
  const { client, bodyParts } = await startGateway(context, [createOutcome()]);
  async function* stream() {
    const buffer = Buffer.alloc(2);
    for await (const text of Readable.from(["ab", "cd"])) yield buffer.fill(text as string);
    buffer.fill(0);
  }
  await client.submit("s", { size: 4, stream }, { key: "k" });
  assert.equal(Buffer.concat(bodyParts).toString(), "abcd");
});

test("the cursor of start=now is rewound by the time of all attempts", async (context) => {
  const delayedFailure: Reply = (response) => void sleep(210).then(() => unknown(response));
  const pages = ["now", "next"].map((cursor) => createReply(200, { outcomes: [], cursor }));
  const { client, attempts } = await startGateway(context, [delayedFailure, ...pages]);
  await collect(client.outcomes("s", { start: "now", follow: false }));
  assert.deepEqual(
    attempts.map(({ query }) => query.get("cursor")?.split("~")[0]),
    ["", "", "now"],
  );
  assert.ok(Number(attempts[2]?.query.get("cursor")?.split("~")[1]) >= 200);
});

test("the first error after start=now has the rewound cursor", async (context) => {
  const replies = [createReply(200, { outcomes: [], cursor: "now" }), createFailure(403, undefined, "forbidden")];
  const { client } = await startGateway(context, replies);
  await assert.rejects(collect(client.outcomes("s", { start: "now" })), { cursor: /^now~\d+$/ });
});

test("a blocked event loop counts toward the deadline, and not as the gateway's silence", async (context) => {
  const { client, attempts } = await startGateway(context, [createOutcome()], { attemptTimeoutMs: 2000 });
  await setImmediate(); // timers run next, before the loop polls its sockets
  const call = client.submit("s", "x", { key: "k" });
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2100);
  assertStatus(await call, "succeeded");
  assert.ok(Number(attempts[0]?.headers["vireo-elapsed-ms"]) >= 2100);
});

test("a resend from another machine counts its elapsed time by the wall clock", async (context) => {
  const { client, attempts } = await startGateway(context, [createOutcome()]);
  const startedAt = { monotonicMs: -3_600_000, unixMs: Date.now() - 5000, clockId: "other" };
  await client.submit("s", "x", { key: "k", startedAt });
  const elapsedMs = Number(attempts[0]?.query.get("elapsed_ms"));
  assert.ok(elapsedMs >= 4999 && elapsedMs < 600_000, String(elapsedMs));
});

test("a string payload with an unpaired surrogate is not sent", async (context) => {
  const { client, attempts } = await startGateway(context, [createFailure(401, undefined, "unauthenticated")]);
  await assert.rejects(client.submit("s", "M\udcfcller"), /surrogate/);
  await assert.rejects(client.submitMany("s", [{ payload: "M\udcfcller" }]), /surrogate/);
  assert.equal(attempts.length, 0);
});

test("a bulk call sends the requests of a key together and in order", async (context) => {
  const { client, bodyParts } = await startGateway(context, [createFailure(409, undefined, "conflict")]);
  await client.submitMany("s", [
    { key: "a", payload: "", type: "a1" },
    { key: "b", payload: "", type: "b1", startedAt: null },
    { key: "b", payload: "", type: "b2" },
    { key: "a", payload: "", type: "a2" },
  ]);
  const sent = Buffer.concat(bodyParts).toString();
  assert.equal(sent.match(/requests|(?<="type":")\w+/g)?.join(" "), "requests a1 a2 requests b1 requests b2");
});

test("a release is not repeated after a conflict", async (context) => {
  const { client, attempts } = await startGateway(context, [
    createReply(200, { hold_version: 0 }),
    createFailure(409, undefined, "conflict"),
    createReply(200, { hold_version: 2 }),
    createReply(200, { held: true }),
  ]);
  await assert.rejects(client.releaseStage("s"), { code: "conflict" });
  await client.holdStage("s");
  assert.deepEqual(
    attempts.map(({ query }) => query.get("hold_version")),
    [null, "0", null, "2"],
  );
});

test("a bulk call escapes a key with quotes", async (context) => {
  const { client, bodyParts } = await startGateway(context, [createFailure(401, undefined, "unauthenticated")]);
  await client.submitMany("s", [{ key: '"k"', payload: "😀" }]);
  assert.ok(Buffer.concat(bodyParts).includes(JSON.stringify(String.raw`"\"k\""`)));
});

test("a request whose outcome expires unread stays accepted", async (context) => {
  const { client } = await startGateway(context, [accepted, createFailure(404, undefined, "not_found")]);
  const answer = await client.submit("s", "x", { key: "k" });
  assertStatus(answer, "accepted");
  assert.equal(answer.error?.code, "not_found");
  await assert.rejects(client.get("s", "k"), { code: "not_found" });
});

test("all attempts and pages of a retry have one call ID", async (context) => {
  const page = { results: [], other_generation_count: 0 };
  const replies = [disconnect, createReply(200, { ...page, next_page_token: "t" }), createReply(200, page)];
  const { client, attempts } = await startGateway(context, replies);
  await client.retryFailures("s");
  await client.retryFailures("s");
  const callIds = attempts.map(({ query }) => query.get("call_id"));
  assert.deepEqual(
    callIds.map((id) => id === callIds[0]),
    [true, true, true, false],
  );
});

test("an oversize field is an error before any attempt, and a trace context is cut", async (context) => {
  const { client, attempts } = await startGateway(context, [createOutcome()], { callTimeoutMs: 10_000 });
  const long = "k".repeat(30_000);
  for (const options of [{ key: long }, { type: long }, { options: { name: long } }]) {
    await assert.rejects(client.submit("s", "x", options), { code: "invalid_request" });
  }
  await client.submit("s", "x", { key: "k", traceparent: "p", tracestate: "a=b,".repeat(6000) });
  await client.submit("s", "x", { key: "k", traceparent: long, tracestate: "a=b" });
  assert.deepEqual(
    attempts.map(({ headers }) => headers.tracestate),
    [Array(128).fill("a=b").join(","), undefined],
  );
});

test("a failure filter escapes a key with quotes", async (context) => {
  const { client, attempts } = await startGateway(context, [createReply(200, { failures: [] })]);
  await collect(client.listFailures("s", { key: '"k"' }));
  assert.equal(attempts[0]?.query.get("key"), String.raw`"\"k\""`);
});
