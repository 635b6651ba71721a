// The calls of `send` that wait to be signed. They are signed in their order, and no run of them holds the event loop.

import { type Action, isCancel } from "./action.js";
import { HalyardError } from "./errors.js";
import { MAX_ACTIONS } from "./signer.js";
import type { Ticket } from "./ticket.js";
import type { Time } from "./unit.js";
import { breathe, Verdict } from "./wait.js";

export interface CallsOptions {
  staleAfterMs: number;
  nonceWindowMs: number;
  now: () => Time;
  /** Signs and sends actions that have waited so long. */
  post: (actions: Action[], waited: Time) => Ticket[];
}

interface Call {
  actions: Action[];
  /** Resolves once the client follows the account, so that it can miss no outcome. */
  ready: Promise<void>;
  calledMs: number;
  tickets: Verdict<Ticket[]>;
  timer?: ReturnType<typeof setTimeout>;
}

const cancelsAnything = (action: Action) => isCancel(action) || (action.kind === "place" && Boolean(action.replaces));

export class Calls {
  readonly #waiting: Call[] = [];
  #isServing = false;

  constructor(private readonly options: CallsOptions) {}

  /** Gives the actions' tickets. It fails as soon as the wait has left nothing worth sending. */
  add(actions: Action[], ready: Promise<void>): Promise<Ticket[]> {
    const call: Call = { actions, ready, calledMs: performance.now(), tickets: new Verdict() };
    ready.catch((error) => call.tickets.fail(error));
    if (!actions.some(cancelsAnything)) {
      const { staleAfterMs, nonceWindowMs } = this.options;
      const longestMs = actions.every(({ kind }) => kind === "place") ? Math.min(staleAfterMs, nonceWindowMs) : nonceWindowMs;
      const why = `it could not be sent within ${longestMs} ms; nothing was sent`;
      call.timer = setTimeout(() => call.tickets.fail(new HalyardError("unreachable", why)), longestMs);
    }
    this.#waiting.push(call);
    if (!this.#isServing) void this.#serve();
    return call.tickets.promise;
  }

  async #serve(): Promise<void> {
    this.#isServing = true;
    while (this.#waiting.length > 0) {
      await this.#waiting[0]!.ready.catch(() => {});
      const run = this.#takeRun();
      for (const { timer } of run) clearTimeout(timer);
      this.#post(run.filter(({ tickets }) => !tickets.given));
      await breathe();
    }
    this.#isServing = false;
  }

  /** Takes the first call, and those after it that can share its signature: cancels by ID, which no validator refuses for their content. */
  #takeRun(): Call[] {
    const [first, now] = [this.#waiting[0]!, this.options.now()];
    const canShare = ({ actions, ready }: Call) =>
      ready === first.ready && actions.every((action) => action.kind === "cancel" && action.order > 0 && action.order <= now);
    let [calls, actions] = [0, 0];
    for (const call of this.#waiting) {
      actions += call.actions.length;
      if (actions > MAX_ACTIONS || !canShare(call)) break;
      calls++;
    }
    return this.#waiting.splice(0, Math.max(calls, 1));
  }

  #post(run: Call[]): void {
    if (run.length === 0) return;
    try {
      const waited = Math.floor(1000 * (performance.now() - run[0]!.calledMs));
      const tickets = this.options.post(
        run.flatMap(({ actions }) => actions),
        waited,
      );
      for (const call of run) call.tickets.give(tickets.splice(0, call.actions.length));
    } catch (error) {
      if (run.length === 1) return run[0]!.tickets.fail(error);
      for (const call of run) this.#post([call]); // One bad action fails only its own call.
    }
  }
}
