// Times the client against a running cluster: node dist/benchmarks/measure_client.js DATA_DIRECTORY STREAM

import { randomBytes } from "node:crypto";

import { Client, loadConfig } from "../src/index.js";

const DURATION_MS = 2000;

async function measureCalls(client: Client, stream: string, payload: Buffer, concurrency: number): Promise<void> {
  const latenciesMs: number[] = [];
  let callCount = 0;
  const [startMs, startUsage] = [performance.now(), process.cpuUsage()];
  async function submitUntilEnd(): Promise<void> {
    while (performance.now() - startMs < DURATION_MS) {
      const answer = await client.submit(stream, payload);
      callCount++;
      if (answer.status === "succeeded") latenciesMs.push(answer.elapsedMs);
    }
  }
  await Promise.all(Array.from({ length: concurrency }, submitUntilEnd));
  const [elapsedMs, usage] = [performance.now() - startMs, process.cpuUsage(startUsage)];
  const medianMs = latenciesMs.sort((left, right) => left - right)[latenciesMs.length >> 1] ?? NaN;
  console.log(
    `${concurrency} open calls  ${payload.length} B  ${((latenciesMs.length / elapsedMs) * 1000).toFixed()} requests/s` +
      `  median ${medianMs.toFixed(1)} ms  ${((usage.user + usage.system) / callCount).toFixed()} us of CPU each` +
      `  ${callCount - latenciesMs.length} not succeeded`,
  );
}

async function main(dataDirectory = "data", stream = "team-01"): Promise<void> {
  const client = new Client(await loadConfig(dataDirectory));
  for (const sizeBytes of [256, 4 << 10, 256 << 10]) {
    for (const concurrency of [1, 64]) await measureCalls(client, stream, randomBytes(sizeBytes), concurrency);
  }
}

void main(process.argv[2], process.argv[3]);
