// A cancel of many reaches only lower IDs, and a switch's deadline is judged by the blocks' time. So a clock that is slow
// would spare orders, while blocks said that all was done. This puts such a clock right by the blocks.

import type { Time } from "./unit.js";

/** How far a block may be ahead of a clock that is right. */
const SLACK: Time = 1_000_000;
/** How late a block may come, and still say nothing against those before it. */
const LATENESS: Time = 2_000_000;

const elapsed = (): Time => Math.floor(1000 * performance.now());

/** The least that the time can be, by the blocks that have been proved. */
export class ChainClock {
  #offset = -Infinity;

  /** Takes the time of a block that is the newest so far. */
  note(block: Time): void {
    const offset = block - elapsed();
    if (offset > this.#offset || offset < this.#offset - LATENESS) this.#offset = offset;
  }

  /** Leaves a reading of this machine's clock alone, unless the blocks show that it is slow. */
  correct(now: Time): Time {
    const least = this.#offset + elapsed();
    return least - now > SLACK ? least : now;
  }
}
