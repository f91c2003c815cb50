// Records what clients send and get back while nodes fail, and checks the record against the cluster's feed.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Answer, Client } from "../src/index.js";
import {
  assertStatus,
  Cluster,
  type ClusterNode,
  collect,
  createClient,
  readState,
  reverseBytes,
  startLossyProxy,
  waitUntil,
} from "./harness.js";

const CALLER_COUNT = 8;
const ATTEMPT_TIMEOUT_MS = 500;
/** Shorter than a pause, so that some outcomes are late. */
const DEADLINE_MS = 450;

interface CallRecord {
  payload: Buffer;
  answer: Answer;
  elapsedMs: number;
}

async function submitUntilStopped(
  client: Client,
  callerIndex: number,
  records: CallRecord[],
  signal: AbortSignal,
): Promise<void> {
  for (let index = 0; !signal.aborted; index++) {
    const isLarge = callerIndex === 0;
    const payload = randomBytes(isLarge ? 300_000 : 64);
    const key = callerIndex % 2 === 0 ? `${callerIndex}-${index}` : undefined;
    const startMs = performance.now();
    const answer = await client.submit("team", payload, { key, deadlineMs: isLarge ? undefined : DEADLINE_MS });
    records.push({ payload, answer, elapsedMs: performance.now() - startMs });
    await sleep(isLarge ? 200 : 10);
  }
}

async function findLeader(cluster: Cluster): Promise<ClusterNode | undefined> {
  const nodes = cluster.listNodes("log");
  const states = await Promise.all(nodes.map(readState));
  return nodes[states.indexOf("leader")];
}

async function waitUntilHealthy(cluster: Cluster, records: CallRecord[]): Promise<void> {
  await waitUntil(async () => {
    const states = await Promise.all([...cluster.listNodes("log"), ...cluster.listNodes("gateway")].map(readState));
    return states.sort().join() === "follower,follower,leader,serving,serving";
  });
  const recordCount = records.length;
  await waitUntil(() => records.slice(recordCount).filter(({ answer }) => answer.status === "succeeded").length >= 20);
}

async function injectFault(node: ClusterNode | undefined, fault: "pause" | "kill"): Promise<void> {
  assert.ok(node, "the cluster has no such node");
  // A killed node is paused first, so that it dies with open calls.
  process.kill(node.pid, "SIGSTOP");
  await sleep(fault === "pause" ? 3 * ATTEMPT_TIMEOUT_MS : 50);
  process.kill(node.pid, fault === "pause" ? "SIGCONT" : "SIGKILL");
}

async function checkRecords(client: Client, records: CallRecord[], followedKeys: string[]): Promise<void> {
  const outcomes = await collect(client.outcomes("team", { follow: false }));
  const requestIds = new Map(outcomes.map((outcome) => [outcome.key, outcome.requestId]));
  assert.equal(requestIds.size, outcomes.length, "a key has two outcomes");
  await waitUntil(() => followedKeys.length >= outcomes.length);
  assert.deepEqual(followedKeys, [...requestIds.keys()]);
  for (const { payload, answer, elapsedMs } of records) {
    if (answer.status === "refused") {
      await assert.rejects(client.get("team", answer.key), { code: "not_found" });
      continue;
    }
    assertStatus(answer, "succeeded");
    assert.equal(answer.requestId, requestIds.get(answer.key));
    assert.ok(reverseBytes(payload).equals(answer.result), `the result of ${answer.key} is wrong`);
    assert.ok(answer.elapsedMs <= elapsedMs + 1);
    assert.ok(answer.late || payload.length > 64 || answer.elapsedMs <= DEADLINE_MS, `${answer.key} is not flagged`);
  }
  const succeeded = records.flatMap(({ answer }) => (answer.status === "succeeded" ? [answer] : []));
  assert.equal(succeeded.length, outcomes.length);
  assert.deepEqual(new Set(succeeded.map((answer) => answer.late)), new Set([false, true]));
}

test("answers are true while responses are lost, and gateways and leaders are paused and killed", async (context) => {
  const cluster = await Cluster.start();
  context.after(cluster.stop);
  let chunkCount = 0;
  const dropsChunk = () => ++chunkCount % 23 === 0;
  const lossyUrls = await Promise.all(cluster.config.urls.map((url) => startLossyProxy(context, url, dropsChunk)));
  const direct = createClient(context, { ...cluster.config, attemptTimeoutMs: ATTEMPT_TIMEOUT_MS });
  const lossy = createClient(context, { ...cluster.config, attemptTimeoutMs: ATTEMPT_TIMEOUT_MS, urls: lossyUrls });
  const records: CallRecord[] = [];
  const followedKeys: string[] = [];
  const follower = assert.rejects(
    async () => {
      for await (const outcome of lossy.outcomes("team")) followedKeys.push(outcome.key);
    },
    { name: "AbortError" },
  );
  const controller = new AbortController();
  const callers = Array.from({ length: CALLER_COUNT }, (_, index) =>
    submitUntilStopped(index < CALLER_COUNT / 2 ? lossy : direct, index, records, controller.signal),
  );
  try {
    await waitUntilHealthy(cluster, records);
    for (const fault of ["pause", "kill"] as const) {
      for (const target of [0, 1, "leader"] as const) {
        await injectFault(
          target === "leader" ? await findLeader(cluster) : cluster.listNodes("gateway")[target],
          fault,
        );
        await waitUntilHealthy(cluster, records);
      }
    }
  } finally {
    controller.abort();
  }
  await Promise.all(callers);
  await checkRecords(direct, records, followedKeys);
  lossy.close();
  await follower;
  const refusedCount = records.filter(({ answer }) => answer.status === "refused").length;
  context.diagnostic(
    `${records.length} calls, ${refusedCount} refused, ${Math.floor(chunkCount / 23)} connections dropped`,
  );
});
