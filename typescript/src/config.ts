import { readFile, stat } from "node:fs/promises";
import { isIPv4 } from "node:net";
import { join } from "node:path";

/** The gateways of one cluster, and the limits of a call. */
export interface Config {
  /** One or more of `https://HOST:PORT`; `http://` is for loopback. */
  urls: readonly string[];
  token: string;
  /** The authority of the gateways' certificate, in PEM. By default, Node.js's authorities are trusted. */
  ca?: string | Buffer | undefined;
  /** How long a call resends and waits before it ends as `unknown` or `accepted`. The default is 60,000. */
  callTimeoutMs?: number | undefined;
  /** How long a gateway may be silent before the call moves to the next one. The default is 5,000. */
  attemptTimeoutMs?: number | undefined;
  /** Allows `http://` for a host that is not loopback. */
  allowPlaintext?: boolean | undefined;
}

/** Reads the cluster.json that `vireo up` wrote, given that file or its directory. */
export async function loadConfig(path: string): Promise<Config> {
  const file = (await stat(path)).isDirectory() ? join(path, "cluster.json") : path;
  const manifest = JSON.parse(await readFile(file, "utf8")) as {
    url: string;
    gateway_urls?: string[];
    token: string;
    ca_file?: string;
  };
  const urls = manifest.gateway_urls?.length ? manifest.gateway_urls : [manifest.url];
  return { urls, token: manifest.token, ca: manifest.ca_file ? await readFile(manifest.ca_file) : undefined };
}

/** Returns the URLs of `config`, or throws a TypeError that names what is invalid in it. */
export function validateConfig(config: Config): URL[] {
  const urls: unknown = config.urls;
  if (!Array.isArray(urls) || urls.length === 0) {
    throw new TypeError("urls must be an array of one or more URLs");
  }
  if (typeof config.token !== "string" || !/^[ -~]+$/.test(config.token)) {
    throw new TypeError("token is empty, or holds a line break or a character that is not ASCII");
  }
  for (const name of ["callTimeoutMs", "attemptTimeoutMs"] as const) {
    const value = config[name];
    if (value !== undefined && !(typeof value === "number" && value > 0)) {
      throw new TypeError(`${name} is ${value}, expected a positive number`);
    }
  }
  return config.urls.map((text) => parseGatewayUrl(text, config.allowPlaintext === true));
}

function parseGatewayUrl(text: string, allowsPlaintext: boolean): URL {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (!url || !["http:", "https:"].includes(url.protocol) || url.href !== `${url.origin}/`) {
    throw new TypeError(`"${text}" is not http://HOST:PORT or https://HOST:PORT`);
  }
  if (url.protocol === "http:" && !allowsPlaintext && !isLoopback(url.hostname)) {
    throw new TypeError(`the token would reach ${text} unencrypted; use https or set allowPlaintext`);
  }
  return url;
}

function isLoopback(hostname: string): boolean {
  return hostname === "localhost" || hostname === "[::1]" || (isIPv4(hostname) && hostname.startsWith("127."));
}
