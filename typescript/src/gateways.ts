// The connections of one client, and the loop that takes an operation from gateway to gateway.

import { randomInt } from "node:crypto";
import { setMaxListeners } from "node:events";
import { Agent, type RequestOptions } from "node:http";
import { Agent as TlsAgent } from "node:https";
import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import { urlToHttpOptions } from "node:url";

import { AbortError } from "./answer.js";
import { type Config, validateConfig } from "./config.js";
import { type Attempt, Exchange, type Response, TransportError } from "./exchange.js";

export const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;

/** What an operation does after an attempt. */
export type Step<Value> = { value: Value } | { delayMs: number; gateway: "same" | "next" };

export interface Operation<Value> {
  createAttempt(): Attempt;
  handleResponse(response: Response): Promise<Step<Value>>;
  /** Gets what an attempt or `handleResponse` has thrown, and rethrows it unless it can go on. */
  handleError(error: unknown, wasSent: boolean): Step<Value>;
}

interface Gateway {
  readonly options: RequestOptions & { agent: Agent };
  /** Whether the last attempt got no response. */
  isUnresponsive: boolean;
}

export class Gateways {
  readonly callTimeoutMs: number;
  readonly attemptTimeoutMs: number;
  readonly #authorization: string;
  readonly #gateways: Gateway[];
  readonly #exchanges = new Set<Exchange>();
  /** The gateway at which new calls start. */
  #currentIndex: number;
  readonly #closeController = new AbortController();

  constructor(config: Config) {
    this.#gateways = validateConfig(config).map((url) => {
      const { protocol, hostname, port } = urlToHttpOptions(url);
      return { options: { protocol, hostname, port, agent: createAgent(url, config) }, isUnresponsive: false };
    });
    this.#currentIndex = randomInt(this.count);
    this.#authorization = `Bearer ${config.token}`;
    this.callTimeoutMs = config.callTimeoutMs ?? 60_000;
    this.attemptTimeoutMs = config.attemptTimeoutMs ?? 5000;
    setMaxListeners(0, this.closeSignal);
  }

  /** It is aborted by `close`. */
  get closeSignal(): AbortSignal {
    return this.#closeController.signal;
  }

  get count(): number {
    return this.#gateways.length;
  }

  async run<Value>(operation: Operation<Value>, signal: AbortSignal | undefined): Promise<Value> {
    let index = this.#currentIndex;
    for (;;) {
      this.throwIfAborted(signal);
      const step = await this.#runAttempt(operation, this.#getGateway(index), signal);
      if ("value" in step) return step.value;
      if (step.gateway === "next") {
        this.#skipGateway(index);
        index = (index + 1) % this.count;
      }
      // An abort ends the delay, and is thrown above.
      if (step.delayMs > 0) await sleep(step.delayMs, undefined, { signal }).catch(() => undefined);
    }
  }

  throwIfAborted(signal: AbortSignal | undefined): void {
    if (signal?.aborted) throw new AbortError(signal.reason);
    if (this.closeSignal.aborted) throw new AbortError(this.closeSignal.reason);
  }

  close(): void {
    this.#closeController.abort(new Error("the client is closed"));
    for (const exchange of this.#exchanges) exchange.fail(new AbortError(this.closeSignal.reason));
    for (const gateway of this.#gateways) gateway.options.agent.destroy();
  }

  async #runAttempt<Value>(operation: Operation<Value>, gateway: Gateway, signal?: AbortSignal): Promise<Step<Value>> {
    const attempt = operation.createAttempt();
    attempt.headers.Authorization = this.#authorization;
    const exchange = new Exchange(gateway.options, attempt, signal);
    this.#exchanges.add(exchange);
    try {
      const response = await exchange.response;
      gateway.isUnresponsive = false;
      return await operation.handleResponse(response);
    } catch (error) {
      gateway.isUnresponsive ||= error instanceof TransportError;
      return operation.handleError(error, exchange.wasSent);
    } finally {
      this.#exchanges.delete(exchange);
      exchange.close();
    }
  }

  #getGateway(index: number): Gateway {
    const gateway = this.#gateways[index];
    if (!gateway) throw new RangeError(`gateway index ${index} is out of range`);
    return gateway;
  }

  /** Moves new calls past `failedIndex`, unless another call already has, or only that gateway responds. */
  #skipGateway(failedIndex: number): void {
    if (this.#currentIndex !== failedIndex) return;
    const indexes = this.#gateways.map((_, step) => (failedIndex + 1 + step) % this.count);
    const responsiveIndex = indexes.find((index) => !this.#getGateway(index).isUnresponsive);
    this.#currentIndex = responsiveIndex ?? (failedIndex + 1) % this.count;
  }
}

function createAgent(url: URL, config: Config): Agent {
  // With a limit on connections, calls would use up their deadlines in a hidden queue.
  const options = { keepAlive: true, maxFreeSockets: 4096 };
  if (url.protocol === "http:") return new Agent(options);
  const secureContext = createSecureContext(config.ca === undefined ? {} : { ca: config.ca });
  return new TlsAgent({ ...options, secureContext, rejectUnauthorized: true });
}

/** Returns the delay after `failureCount` consecutive failures. */
export function computeBackoffMs(failureCount: number): number {
  return Math.min(MIN_BACKOFF_MS * 2 ** (failureCount - 1), MAX_BACKOFF_MS) * (0.5 + Math.random() / 2);
}
