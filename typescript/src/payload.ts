import { open, stat } from "node:fs/promises";

import type { Cause } from "./answer.js";

/** A larger payload goes to the cluster's object store. */
export const MAX_INLINE_BYTES = 256 << 10;
const PART_BYTES = 512 << 10;

/**
 * Content that is streamed. Each attempt calls `stream`, which must yield the same `size` bytes.
 * A part is sent before the next one is read, so the parts may share a buffer.
 */
export interface PayloadSource {
  readonly size: number;
  stream(): AsyncIterable<Uint8Array>;
}

/** A string is sent as UTF-8. Bytes must not change during the call. */
export type Payload = string | Uint8Array | Blob | PayloadSource;

/** A payload that is either sent in one write, or in parts whose progress restarts the timeout. */
export type Body = Uint8Array | { size: number; stream(): AsyncIterable<Uint8Array> | Iterable<Uint8Array> };

/** The payload could not be read, so its attempt sent an incomplete body and added nothing. */
export class PayloadError extends Error implements Cause {
  readonly code = "invalid_request";
}

/** Returns a payload that streams the file at `path`, with a third of the CPU time of `fs.openAsBlob`. */
export async function createFilePayload(path: string | URL): Promise<PayloadSource> {
  const status = await stat(path);
  if (!status.isFile()) throw new TypeError(`${String(path)} is not a regular file, which a resend can reread`);
  return { size: status.size, stream: () => readFileParts(path, Math.min(status.size + 1, PART_BYTES)) };
}

async function* readFileParts(path: string | URL, partBytes: number): AsyncIterable<Uint8Array> {
  const file = await open(path);
  try {
    const buffer = Buffer.allocUnsafe(partBytes);
    for (;;) {
      const { bytesRead } = await file.read(buffer);
      if (bytesRead === 0) return;
      yield buffer.subarray(0, bytesRead);
    }
  } finally {
    await file.close();
  }
}

/** `Buffer.from` alone would replace an unpaired surrogate, and so make different payloads equal. */
export function encodeText(text: string): Buffer {
  if (/\p{Cs}/u.test(text)) throw new TypeError("the payload has an unpaired surrogate; pass its bytes instead");
  return Buffer.from(text);
}

export function createBody(payload: Payload): Body {
  const content = typeof payload === "string" ? encodeText(payload) : payload;
  if (content instanceof Uint8Array) {
    return content.length <= MAX_INLINE_BYTES ? content : { size: content.length, stream: () => splitBytes(content) };
  }
  const source = content as Partial<PayloadSource> | null | undefined;
  if (typeof source?.stream !== "function" || !Number.isSafeInteger(source.size)) {
    throw new TypeError(
      "payload must be a string, a Uint8Array, a Blob or { size, stream() }, which a resend can reread",
    );
  }
  return content;
}

function* splitBytes(bytes: Uint8Array): Iterable<Uint8Array> {
  for (let offset = 0; offset < bytes.length; offset += PART_BYTES) {
    yield bytes.subarray(offset, offset + PART_BYTES);
  }
}

export function getBodySize(body: Body): number {
  return body instanceof Uint8Array ? body.length : body.size;
}

/** Yields the parts of `source`. The last one follows the size check, so that no truncated document is accepted. */
export async function* readParts(source: Exclude<Body, Uint8Array>): AsyncIterable<Uint8Array> {
  let byteCount = 0;
  let lastPart: Uint8Array | undefined;
  try {
    for await (const part of source.stream()) {
      if (!(part instanceof Uint8Array)) throw new Error(`it yields a ${typeof part}, expected a Uint8Array`);
      byteCount += part.length;
      if (byteCount > source.size) throw new Error(`it exceeds its size of ${source.size} bytes`);
      if (byteCount < source.size) yield part;
      else if (part.length > 0) lastPart = Buffer.from(part); // the source may reuse its buffer before it ends
    }
    if (byteCount < source.size) throw new Error(`it ended after ${byteCount} of ${source.size} bytes`);
  } catch (error) {
    throw new PayloadError(`read the payload: ${error instanceof Error ? error.message : String(error)}`);
  }
  if (lastPart) yield lastPart;
}
