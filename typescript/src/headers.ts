// The gateway's limits on what a call sends outside its body. A proxy or a gateway answers an oversize header
// or target with a status that leaves the call in doubt, so they are applied before the first attempt.

import { RequestError } from "./answer.js";

const MAX_BYTES_BY_FIELD = { stream: 256, key: 256, type: 64, options: 1024 };
const MAX_TRACEPARENT_BYTES = 128;
const MAX_TRACESTATE_BYTES = 512;

export function checkLength(name: keyof typeof MAX_BYTES_BY_FIELD, text: string): void {
  const sizeBytes = Buffer.byteLength(text);
  if (sizeBytes <= MAX_BYTES_BY_FIELD[name]) return;
  const message = `${name} has ${sizeBytes} bytes; expected at most ${MAX_BYTES_BY_FIELD[name]}`;
  throw new RequestError({ code: "invalid_request", message });
}

/** Returns the part of a trace context that a gateway keeps. */
export function formatTraceHeaders(traceparent: string, tracestate: string): Record<string, string> {
  if (!/^ *[!-~]+ *$/.test(traceparent) || traceparent.length > MAX_TRACEPARENT_BYTES) return {};
  const endIndex =
    tracestate.length > MAX_TRACESTATE_BYTES ? tracestate.lastIndexOf(",", MAX_TRACESTATE_BYTES) : tracestate.length;
  const keptState = tracestate.substring(0, endIndex);
  return { Traceparent: traceparent, ...(/^[ -~]+$/.test(keptState) && { Tracestate: keptState }) };
}
