// Real clusters and a faulty proxy for the tests.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { type AddressInfo, connect, createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type Answer, Client, type Config, loadConfig } from "../src/index.js";

export const PACKAGE_DIRECTORY = join(__dirname, "..", "..");
export const VIREO = join(PACKAGE_DIRECTORY, "dist", "vireo");
const TIMEOUT_MS = 60_000;

export interface ClusterNode {
  role: string;
  pid: number;
  address: string;
  metrics_address: string;
  command: string[];
}

export async function waitUntil(isDone: () => boolean | Promise<boolean>): Promise<void> {
  const deadlineMs = performance.now() + TIMEOUT_MS;
  while (!(await isDone())) {
    assert.ok(performance.now() < deadlineMs, `the condition did not hold within ${TIMEOUT_MS} ms`);
    await sleep(20);
  }
}

export function assertStatus<Status extends Answer["status"]>(
  answer: Answer | undefined,
  status: Status,
): asserts answer is Extract<Answer, { status: Status }> {
  assert.equal(answer?.status, status, JSON.stringify(answer && { ...answer, result: undefined }));
}

export async function collect<Value>(values: AsyncIterable<Value>): Promise<Value[]> {
  const collected = [];
  for await (const value of values) collected.push(value);
  return collected;
}

export function reverseBytes(payload: Uint8Array | string): Buffer {
  return Buffer.from(payload).reverse();
}

export function createClient(context: TestContext, config: Config): Client {
  const client = new Client(config);
  context.after(() => client.close());
  return client;
}

export class Cluster {
  private constructor(
    readonly directory: string,
    readonly config: Config,
    readonly stop: () => Promise<void>,
  ) {}

  static async start(): Promise<Cluster> {
    const directory = await mkdtemp(join(tmpdir(), "vireo-typescript-"));
    const configPath = join(PACKAGE_DIRECTORY, "test", "testdata", "vireo.yaml");
    const child = spawn(VIREO, ["up", "--config", configPath, "--data-dir", join(directory, "data")], {
      stdio: "ignore",
    });
    const exited = once(child, "exit");
    process.on("exit", () => child.kill());
    await waitUntil(() => existsSync(join(directory, "data", "cluster.json")) || child.exitCode !== null);
    assert.equal(child.exitCode, null, "vireo up failed");
    return new Cluster(directory, await loadConfig(join(directory, "data")), async () => {
      child.kill();
      await exited;
      await rm(directory, { recursive: true });
    });
  }

  readManifest(): { admin_token: string; nodes: ClusterNode[] } {
    return JSON.parse(readFileSync(join(this.directory, "data", "cluster.json"), "utf8")) as never;
  }

  listNodes(role: string): ClusterNode[] {
    return this.readManifest().nodes.filter((node) => node.role === role);
  }
}

/** Returns the word in a node's /readyz, or "down". */
export async function readState(node: ClusterNode): Promise<string> {
  try {
    const response = await fetch(`http://${node.metrics_address}/readyz`, { signal: AbortSignal.timeout(1000) });
    return (await response.text()).trim();
  } catch {
    return "down";
  }
}

/** Listens on loopback until the test ends, and returns the port. */
export async function listen(context: TestContext, server: Server): Promise<number> {
  server.on("connection", (socket) => context.after(() => socket.destroy()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return (server.address() as AddressInfo).port;
}

/** Forwards to `url`, and drops a connection instead of a chunk of its response if `shouldDrop` says so. */
export async function startLossyProxy(
  context: TestContext,
  url: string,
  shouldDrop: (chunk: Buffer, forwardedBytes: number) => boolean,
): Promise<string> {
  const server = createServer({ noDelay: true }, (client) => {
    const gateway = connect({ port: Number(new URL(url).port), host: "127.0.0.1", noDelay: true });
    let forwardedBytes = 0;
    client.pipe(gateway);
    gateway.on("data", (chunk) => {
      if (shouldDrop(chunk, forwardedBytes)) gateway.destroy();
      else client.write(chunk);
      forwardedBytes += chunk.length;
    });
    gateway.on("error", () => undefined).on("close", () => client.end());
    client.on("error", () => undefined).on("close", () => gateway.destroy());
  });
  return `http://127.0.0.1:${await listen(context, server)}`;
}

/** Returns a loopback URL at which nothing listens. */
export async function createClosedUrl(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `http://127.0.0.1:${port}`;
}
