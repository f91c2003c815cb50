import { randomUUID } from "node:crypto";

const CLOCK_ID = randomUUID();

/** One instant on two clocks: the monotonic one omits a suspension, and the wall clock can be set back. */
export interface Timestamp {
  readonly monotonicMs: number;
  readonly unixMs: number;
  /** Names the process that has read `monotonicMs`. Any other one uses only `unixMs`. */
  readonly clockId?: string;
}

export function readMonotonicMs(): number {
  return Number(process.hrtime.bigint()) / 1e6;
}

export function readClocks(): Timestamp {
  return { monotonicMs: readMonotonicMs(), unixMs: Date.now(), clockId: CLOCK_ID };
}

/** Returns the longer of the two clocks' intervals, without the 1 ms that the rounding of `Date.now` can add. */
export function measureElapsedMs(start: Timestamp): number {
  const monotonicMs = start.clockId === CLOCK_ID ? readMonotonicMs() - start.monotonicMs : 0;
  return Math.max(monotonicMs, Date.now() - start.unixMs - 1, 0);
}
