// Waiting, giving up, and taking turns with the rest of the page.

import { HalyardError } from "./errors.js";

/** The longest that this package computes before it lets other work run: half a frame. */
const SLICE_MS = 8;

let sliceEnd = 0;

/** Call between the steps of long work. If a slice's time is up, it lets the event loop turn. */
export async function breathe(): Promise<void> {
  if (performance.now() < sliceEnd) return;
  // Not a timer: a hidden tab's fire once a second at best.
  const { port1, port2 } = new MessageChannel();
  await new Promise((resume) => {
    port1.onmessage = resume;
    port2.postMessage(null);
  });
  port1.close();
  sliceEnd = performance.now() + SLICE_MS;
}

/**
 * An AbortController that also ends when one of its parents does, or its time is up. Always `end` it, which frees
 * the parents' listeners. (On Node 20, AbortSignal.any keeps something of every child for the parent's life.)
 */
export class Scope {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;

  constructor(parents: (AbortSignal | undefined)[], timeoutMs?: number) {
    if (timeoutMs !== undefined) {
      const timer = setTimeout(() => this.end(new HalyardError("timeout", `no answer in ${timeoutMs} ms`)), timeoutMs);
      this.signal.addEventListener("abort", () => clearTimeout(timer));
    }
    for (const parent of parents) {
      if (parent?.aborted) this.end(parent.reason);
      if (!parent || this.signal.aborted) continue;
      const inherit = () => this.end(parent.reason);
      parent.addEventListener("abort", inherit);
      this.signal.addEventListener("abort", () => parent.removeEventListener("abort", inherit));
    }
  }

  end(reason?: unknown): void {
    this.#controller.abort(reason);
  }

  /** Resolves when the scope has ended. */
  ended(): Promise<void> {
    return new Promise((resolve) => (this.signal.aborted ? resolve() : this.signal.addEventListener("abort", () => resolve())));
  }
}

/** Waits, but no longer than signal lasts. */
export const sleep = (ms: number, signal: AbortSignal) => new Scope([signal], ms).ended();

/** Settles as promise does, unless signal ends first. */
export async function unlessAborted<T>(promise: Promise<T>, signal: AbortSignal): Promise<T> {
  const scope = new Scope([signal]);
  try {
    return await Promise.race([promise, scope.ended().then(() => Promise.reject(scope.signal.reason))]);
  } finally {
    scope.end();
  }
}

/** A promise that is settled from outside, and that nobody need await. */
export class Verdict<T> {
  given = false;
  readonly promise: Promise<T>;
  #resolve!: (value: T) => void;
  #reject!: (error: unknown) => void;

  constructor() {
    this.promise = new Promise((resolve, reject) => ([this.#resolve, this.#reject] = [resolve, reject]));
    this.promise.catch(() => {});
  }

  give(value: T): void {
    this.given = true;
    this.#resolve(value);
  }

  fail(error: unknown): void {
    this.given = true;
    this.#reject(error);
  }
}
