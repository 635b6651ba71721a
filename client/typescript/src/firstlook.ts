// A given-up block keeps its true commit, and a node that has missed the rollback still serves it. Only a later header
// shows that. So a client whose first block is not recent hears all its nodes before it believes that block.

import { parseHeader } from "./commit.js";
import type { Conn } from "./conn.js";
import { Format } from "./gen/halyard/v1/exchange_pb.js";
import type { Pool } from "./pool.js";
import { follows, type Place, placeOf } from "./timeline.js";

/** No restart is quicker, so a block that is no older has not been given up. In microseconds. */
const QUICKEST_RESTART = 5_000_000;

/** Is made once in a client's life, if at all. */
export class FirstLook {
  #done?: Promise<void>;

  constructor(
    readonly pool: Pool,
    readonly chainId: string,
  ) {}

  /** Comes before the check of a header. */
  async before(signedHeader: Uint8Array | undefined): Promise<void> {
    if (this.pool.height > 0) return;
    const shown = this.#claimedPlace(signedHeader);
    if (shown && !this.#isRecent(shown)) await (this.#done ??= this.#hearLaterTimelines(shown));
  }

  /**
   * Asks all nodes at once for their newest blocks, and proves those that may give a block up. The node that has shown
   * the old block is among them, since that block says nothing of later restarts. It waits for no more once one is recent.
   * It takes half the patience at most, so that the call that waits for it can still succeed.
   */
  async #hearLaterTimelines(shown: Place): Promise<void> {
    const asking = this.pool.scope(undefined, this.pool.options.patienceMs / 2);
    const { signal } = asking;
    const hear = async (conn: Conn) => {
      const { height } = await conn.api.getStatus({}, { signal });
      const { block } = await conn.api.getBlock({ height, format: Format.PROVED, headerOnly: true }, { signal });
      const newest = this.#claimedPlace(block?.proof?.signedHeader);
      if (!newest || !(this.#isRecent(newest) || follows(newest, shown))) return;
      await conn.checkRun([block?.proof], 0);
      if (this.#isRecent(newest)) asking.end();
    };
    await Promise.race([Promise.allSettled(this.pool.conns.map(hear)), asking.ended()]);
    asking.end();
  }

  #isRecent({ time }: Place): boolean {
    return this.pool.now() - time <= QUICKEST_RESTART;
  }

  /** Checks no signature. */
  #claimedPlace(signedHeader: Uint8Array | undefined): Place | undefined {
    try {
      return signedHeader && placeOf(parseHeader(this.chainId, signedHeader));
    } catch {
      return undefined; // Its check will say what is wrong.
    }
  }
}
