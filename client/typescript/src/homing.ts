// Which validator a client moves to when it leaves one, and when it goes back to a nearer one.
// This is the twin of the Go package client/homing, whose documentation states the rule.

import type { GetStatusResponse } from "./gen/halyard/v1/exchange_pb.js";
import type { Time } from "./unit.js";

/** How long a client that must move prefers any other validator to one that it has left. It is also the longest wait for a return. */
export const LEFT_FOR_MS = 600_000;
const LEFT_FOR = 1000 * LEFT_FOR_MS;
const FIRST_WAIT = 5; // times the patience
const GROWTH = 3;
/** How many blocks a validator's book may trail the client, if the client is to go back to it. */
const MOST_BEHIND = 3;

/**
 * Why a client left a validator. It `failed` as an honest one does in trouble. It `mishandled` an envelope, by receiving one that
 * no block took or refusing one that another took, and its status cannot show when that is over. Or it `lied` with a false proof.
 */
export type Fault = "failed" | "mishandled" | "lied";

/** What a client holds against one validator. */
interface Standing {
  left: Time;
  looked: Time;
  /** How long after `left` the client stays away. */
  wait: Time;
  /** How long if that failure was not the validator's alone. */
  waitIfExcused: Time;
}

/** What one client remembers of its moves. Validators are known by their places in its list, which has the nearest first. */
export class Route {
  readonly #standings: Standing[];
  readonly #firstWait: Time;
  /** How far apart two failures may be, and have one cause. */
  readonly #aboutThen: Time;
  #troubled = -Infinity;
  #nextLook = -Infinity;
  /** The end of the last slow block. */
  #slowUntil = -Infinity;

  constructor(
    validators: number,
    private readonly patience: Time,
  ) {
    this.#standings = Array.from({ length: validators }, () => ({
      left: -Infinity,
      looked: -Infinity,
      wait: 0,
      waitIfExcused: 0,
    }));
    this.#firstWait = Math.min(FIRST_WAIT * patience, LEFT_FOR);
    this.#aboutThen = 2 * patience;
  }

  /**
   * Notes that the client leaves a validator, and gives the next: the first that has not been left lately, or else the one that was
   * left longest ago. So moves in quick succession go round them all, and those that come now and then do not drift down the list.
   */
  leave(place: number, fault: Fault, now: Time): number {
    this.trouble(place, now);
    const s = this.#standings[place]!;
    const held = s.wait && s.wait / GROWTH ** Math.floor(Math.max(now - s.left, 0) / LEFT_FOR);
    const least = fault === "mishandled" ? GROWTH * this.#firstWait : this.#firstWait;
    // Two moves within one tick of the clock must still have an order.
    s.left = Math.max(now, ...this.#standings.map(({ left }) => left + 1));
    s.waitIfExcused = fault === "lied" ? LEFT_FOR : held;
    s.wait = Math.min(Math.max(GROWTH * held, least, s.waitIfExcused), LEFT_FOR);
    if (now - this.#slowUntil <= this.#aboutThen) s.wait = s.waitIfExcused;

    const lefts = this.#standings.map(({ left }) => left);
    const fresh = lefts.findIndex((left) => now - left >= LEFT_FOR);
    return fresh >= 0 ? fresh : lefts.indexOf(Math.min(...lefts));
  }

  /** Notes that the client's validator has failed it, whether or not the client leaves. */
  trouble(place: number, now: Time): void {
    this.#putOff(now);
    this.#excuse(({ left }, other) => other !== place && now - left <= this.#aboutThen);
  }

  /** Takes the times of two proved cuts in a row. Either may be 0, for none. */
  cuts(earlier: Time, later: Time, now: Time): void {
    if (earlier === 0 || later - earlier <= this.patience / 2) return;
    this.#slowUntil = later;
    this.#putOff(now);
    this.#excuse(({ left }) => earlier - left <= this.#aboutThen && left - later <= this.#aboutThen);
  }

  #excuse(isExcused: (s: Standing, place: number) => boolean): void {
    for (const s of this.#standings.filter(isExcused)) s.wait = s.waitIfExcused;
  }

  /** Has the next look wait for a calm. Its length is drawn, so that a crowd does not move at once. */
  #putOff(now: Time): void {
    this.#troubled = now;
    this.#nextLook = now + (this.#firstWait / 2) * (1 + Math.random());
  }

  /**
   * Names a nearer validator to ask for its status now, if there is one. It is the nearest whose wait is over. If that was asked
   * lately it is the one that was asked longest ago, so that validators which stay down hide neither each other nor those behind them.
   */
  look(current: number, now: Time): number | undefined {
    if (current === 0 || now < this.#nextLook) return undefined;
    this.#nextLook = now + this.patience / 2;
    const due = this.#standings.slice(0, current).filter((s) => now - s.left >= Math.max(s.wait, this.#firstWait));
    const rested = due.filter((s) => now - s.looked >= this.#firstWait);
    if (rested.length === 0) return undefined;
    const chosen = rested[0] === due[0] ? rested[0]! : rested.reduce((a, b) => (b.looked < a.looked ? b : a));
    chosen.looked = now;
    return this.#standings.indexOf(chosen);
  }

  /** Whether the client has had no trouble since a look at that time. */
  isCalm(looked: Time): boolean {
    return this.#troubled < looked;
  }
}

/** Whether a validator could serve a client that had proved a height before it asked. That is the validator's own word. */
export const isReady = (status: GetStatusResponse, proved: number) =>
  !status.catchingUp && status.hasBook && Number(status.bookHeight) + MOST_BEHIND >= proved;
