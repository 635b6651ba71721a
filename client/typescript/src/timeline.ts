// Notices when operators have restarted the chain from an earlier block. protocol/spec/timelines.md has the rules.

import { bytesToHex } from "@noble/hashes/utils.js";
import type { SignedHeader } from "./commit.js";
import { badProof, HalyardError } from "./errors.js";

const [MAX_LISTED, START_BYTES, TRAILER_BYTES, ROOT_BYTES, LAST_BYTE] = [24, 40, 5, 32, 0xff];

/** Where a timeline began. Its hashes are the beginnings of those of the last block kept and of the opening block, in hex. */
export interface TimelineStart {
  kept: number;
  keptHash: string;
  id: string;
  began: number;
}

/** Where a committed block stands among the timelines. Save it as JSON with anything that you keep of the chain. */
export interface Place {
  height: number;
  hash: string;
  time: number;
  /** How many timelines the chain had begun, and the last 24 of them, oldest first. */
  count: number;
  starts: TimelineStart[];
}

/** The network has given up a block that was proved. Make a new client, and read your account afresh. */
export class RolledBack extends HalyardError {
  /** A height up to which every block still stands. */
  readonly kept: number;

  constructor(kept: number) {
    super("rolled_back", `the operators have restarted the chain, and what was proved above block ${kept} may be undone`);
    this.kept = kept;
  }
}

export function placeOf({ height, hash, time, appHash }: Pick<SignedHeader, "height" | "hash" | "time" | "appHash">): Place {
  const place: Place = { height, hash, time, count: 0, starts: [] };
  const end = appHash.length - TRAILER_BYTES;
  if (end <= ROOT_BYTES || appHash.at(-1) !== LAST_BYTE) return place;
  const view = new DataView(appHash.buffer, appHash.byteOffset, appHash.length);
  const count = view.getUint32(end);
  const begin = end - Math.min(count, MAX_LISTED) * START_BYTES;
  if (begin <= ROOT_BYTES) return place;
  for (let at = begin; at < end; at += START_BYTES)
    place.starts.push({
      kept: Number(view.getBigUint64(at)),
      keptHash: bytesToHex(appHash.subarray(at + 8, at + 24)),
      id: bytesToHex(appHash.subarray(at + 24, at + 32)),
      began: Number(view.getBigUint64(at + 32)) || time,
    });
  return { ...place, count };
}

const unlisted = ({ count, starts }: Place) => count - starts.length;

/** Whether the chain that has begun just the timelines of one place cannot have another. */
function rulesOut(chain: Place, block: Place): boolean {
  for (const { kept, keptHash, id } of [...chain.starts].reverse()) {
    if (block.height > kept + 1) return block.starts.at(-1)?.id !== id;
    if (block.height >= kept) return !block.hash.startsWith(block.height === kept ? keptHash : id);
  }
  return block.count > unlisted(chain);
}

/** Whether rulesOut is sure to know of a restart that gave up a block of that height. */
const reaches = (chain: Place, height: number) => unlisted(chain) === 0 || height >= chain.starts[0]!.kept;

/** Both the timeline and the block must be the later, so that no replay of a given-up header passes. */
export const follows = (a: Place, b: Place) => (a.starts.at(-1)?.began ?? 0) > (b.starts.at(-1)?.began ?? 0) && a.time > b.time;

/** Whether one block shows that a restart has given another up. */
export const givesUp = (shown: Place, own: Place) => follows(shown, own) && rulesOut(shown, own);

/** A height up to which two chains with different timelines have the same blocks. */
function sharedBy(a: Place, b: Place): number {
  const shared = Math.max(0, ...a.starts.map(({ id }, i) => (b.starts.some((start) => start.id === id) ? i + 1 : 0)));
  if (shared === 0 && unlisted(a) + unlisted(b) > 0) return 0;
  const parted = Math.min(a.starts[shared]?.kept ?? Infinity, b.starts[unlisted(a) + shared - unlisted(b)]?.kept ?? Infinity);
  return Math.max(parted - 1, 0);
}

/** The highest block that a Verifier has proved of the latest timeline. */
export class TimelineWatch {
  /** Set it to the one that an earlier run saved, to notice a rollback that came in between. */
  place?: Place;
  #rollback?: RolledBack;

  /** Throws if there has been a rollback. */
  check(): void {
    if (this.#rollback) throw this.#rollback;
  }

  /** Whether the timelines that are listed can tell if a block of that height was given up. */
  reaches(height: number): boolean {
    return !this.place || reaches(this.place, height);
  }

  /** Takes a block that gives up that of a handover. It reports false if a later restart is known to have given that block up in turn. */
  noteGivenUp(place: Place, handover: Place): boolean {
    if (this.place && rulesOut(this.place, place) && !follows(place, this.place)) return false;
    this.place = place;
    this.#rollback = new RolledBack(Math.min(sharedBy(place, handover), handover.height - 1));
    return true;
  }

  /** Takes a header with a good commit. It refuses one that was given up. An opening block does not list its own timeline. */
  note(place: Place, mayOpen: boolean): void {
    const known = this.place;
    if (known && follows(place, known)) {
      this.place = place;
      if (rulesOut(place, known) || !reaches(place, known.height))
        this.#rollback = new RolledBack(Math.min(sharedBy(place, known), known.height - 1));
    } else if (known && rulesOut(known, place)) {
      throw badProof(`block ${place.height} was given up when the operators restarted the chain`);
    } else if (place.height > (known?.height ?? 0) && !mayOpen) {
      this.place = place;
    }
    this.check();
  }
}
