/** One instant on two clocks: the monotonic one omits a suspension, and the wall clock can be set back. */
export interface Timestamp {
  readonly monotonicMs: number;
  readonly unixMs: number;
}

export function readMonotonicMs(): number {
  return Number(process.hrtime.bigint()) / 1e6;
}

export function readClocks(): Timestamp {
  return { monotonicMs: readMonotonicMs(), unixMs: Date.now() };
}

/** Returns the longer of the two clocks' intervals, without the 1 ms that the rounding of `Date.now` can add. */
export function measureElapsedMs(start: Timestamp): number {
  return Math.max(readMonotonicMs() - start.monotonicMs, Date.now() - start.unixMs - 1, 0);
}
