// Who validates each height, from the genesis alone: see protocol/spec/handovers.md.

import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";
import { bytesToHex } from "@noble/hashes/utils.js";
import { type Member, parseHeader, type SignedHeader, ValidatorSet } from "./commit.js";
import { badProof, HalyardError, messageOf } from "./errors.js";
import type { Handover as ClaimedHandover } from "./gen/halyard/v1/exchange_pb.js";
import { givesUp, type Place, placeOf } from "./timeline.js";

const MAX_VALIDATORS = 1024;
const MAX_POWER = 2 ** 40;

/** One set of validators' word on who follows it, as receipts have it: the header is in base64, and keys are in hex. */
export interface Handover {
  signed_header: string;
  next: { key: string; power: number }[];
}

/** Keeps one network's handovers between runs, as text. */
export interface HandoverStore {
  load(): string | null | undefined;
  /** If it throws, the call that learned of the handover fails once, and the client goes on. */
  save(text: string): void;
}

export const handoverOf = ({ signedHeader, next }: ClaimedHandover): Handover => ({
  signed_header: base64Encode(signedHeader),
  next: next.map(({ key, power }) => ({ key: bytesToHex(key), power: Number(power) })),
});

/** A header names other validators than the newest that are known. It is forged, or follows a handover that is not known yet. */
export class OtherValidators extends HalyardError {
  constructor(height: number) {
    super("bad_proof", `block ${height}: its validators are not those of this genesis and its handovers`);
  }
}

/** Whether every quorum of a set includes an honest member of a later one, of whose power under a third is faulty. */
export function isBoundBy(members: Member[], later: Member[]): boolean {
  const sum = (powers: bigint[]) => powers.reduce((total, power) => total + power, 0n);
  const stays = new Map(later.map(({ key, power }) => [key, power]));
  const lost = members.map(({ key, power }) => power - (stays.get(key) ?? 0n)).filter((power) => power > 0n);
  const forgers = sum(lost) + (sum([...stays.values()]) - 1n) / 3n;
  return 3n * forgers <= 2n * sum(members.map(({ power }) => power));
}

/** One set's time in office. */
interface Tenure {
  first: number;
  members: Member[];
  set: ValidatorSet;
}

/** A tenure that a handover began. */
interface Succession extends Tenure {
  handover: Handover;
  header: SignedHeader;
}

/**
 * The handovers that have been checked. Only its newest set can add to it, so retired keys have no say in it. But it is no
 * proof of who sat in the past: a set can come back, and the handovers form a chain with or without those in between.
 */
export class HandoverHistory {
  readonly #chainId: string;
  readonly #founders: Tenure;
  #store?: HandoverStore;
  #successions: Succession[] = [];
  #saved = 0; // how many of them
  #turn: Promise<unknown> = Promise.resolve();
  #resumed?: Promise<void>;

  constructor(chainId: string, members: Member[], store?: HandoverStore) {
    this.#chainId = chainId;
    this.#founders = { first: 1, members, set: new ValidatorSet(chainId, members) };
    this.#store = store;
  }

  /** Waits until the store's handovers have been checked. If they are damaged it throws, since nothing can be believed then. */
  resumed(): Promise<void> {
    const resume = async () => {
      await this.#extend(this.#stored());
      this.#saved = this.#successions.length;
    };
    return (this.#resumed ??= resume().catch((error) => {
      throw badProof(`the saved handovers are damaged, or are another network's: ${messageOf(error)}`);
    }));
  }

  /** That of the newest handover's block, or 0. */
  get height(): number {
    return this.#at(Infinity).first - 1;
  }

  /** Those that lead from the genesis to the validators of a height. */
  before(height: number): Handover[] {
    return this.#successions.filter(({ first }) => first <= height).map(({ handover }) => handover);
  }

  /** The validators of a header's height, unless the header names others, or differs from their handover's. */
  signersOf({ height, hash, validators }: SignedHeader): ValidatorSet | undefined {
    const { set } = this.#at(height);
    const isRival = this.#successions.some(({ header }) => header.height === height && header.hash !== hash);
    return validators === set.hash && !isRival ? set : undefined;
  }

  /** Whether the keys that have retired since a height, with under a third of those that sit, could sign another block for it. */
  isOutlived(height: number): boolean {
    const [then, now] = [this.#at(height), this.#at(Infinity)];
    return then !== now && !isBoundBy(then.members, now.members);
  }

  /** Whether a commit that was good when it was checked is still a proof, by the handovers that have come since. */
  vouchesFor(header: SignedHeader): boolean {
    return this.signersOf(header) !== undefined && !this.isOutlived(header.height);
  }

  /**
   * The block of the newest handover, if a header shows that it was given up. Such a header may name other validators than
   * are expected, so this takes the word of over a third of those whom that handover has seated.
   */
  async givenUpBy(header: SignedHeader): Promise<Place | undefined> {
    const newest = this.#successions.at(-1);
    const place = newest && placeOf(newest.header);
    return place && givesUp(placeOf(header), place) && (await newest.set.hasWitnessed(header)) ? place : undefined;
  }

  /** Removes from the store the handovers that a proved block gives up. This history saves no more. */
  dropGivenUp(present: Place): void {
    const [store, stored] = [this.#store, this.#stored()];
    const first = stored.findIndex((handover) => givesUp(present, placeOf(this.#headerOf(handover))));
    this.#store = undefined;
    if (first >= 0) store?.save(JSON.stringify(stored.slice(0, first)));
  }

  /** Is `add`, and saves what is new. */
  async learn(handovers: Handover[]): Promise<void> {
    await this.resumed();
    // Another client of the store, as in another tab, may have seen a retirement meanwhile.
    const reload = async () => this.add(this.#stored());
    await reload().catch(() => {});
    const known = this.#successions.length;
    await this.add(handovers);
    if (this.#successions.length > known) this.#save();
  }

  /**
   * Is told of each good commit that a node gives. One of the newest validators bears out the handovers that came in
   * receipts. Those are not saved before, since a file may be from anybody.
   */
  noteServed(height: number): void {
    if (this.#saved < this.#successions.length && height > this.height) this.#save();
  }

  /** Checks handovers, oldest first, and keeps all of them or none. It passes over any from before the time of its newest set. */
  async add(handovers: Handover[]): Promise<void> {
    await this.resumed();
    const extended = this.#turn.then(() => this.#extend(handovers));
    this.#turn = extended.catch(() => {});
    await extended.catch((error) => {
      throw badProof(`a handover is not genuine: ${messageOf(error)}`);
    });
  }

  #stored(): Handover[] {
    return JSON.parse(this.#store?.load() || "[]");
  }

  /** Only ever adds to the store, so that it cannot undo what another client has saved there. */
  #save(): void {
    this.#saved = this.#successions.length;
    const newest = this.#stored().at(-1);
    const hash = newest && this.#headerOf(newest).hash;
    if (!hash || this.#successions.some(({ header }) => header.hash === hash))
      this.#store?.save(JSON.stringify(this.before(Infinity)));
  }

  #headerOf(handover: Handover): SignedHeader {
    return parseHeader(this.#chainId, base64Decode(handover.signed_header));
  }

  async #extend(handovers: Handover[]): Promise<void> {
    const successions = [...this.#successions];
    for (const handover of handovers) {
      const header = this.#headerOf(handover);
      const { first, set } = successions.at(-1) ?? this.#founders;
      if (header.height >= first) successions.push(await this.#succeed(set, handover, header));
    }
    this.#successions = successions;
  }

  async #succeed(leaving: ValidatorSet, handover: Handover, header: SignedHeader): Promise<Succession> {
    if (header.validators !== leaving.hash)
      throw new Error(`block ${header.height} is not signed by the validators of its height`);
    await leaving.checkVotes(header);
    const { next } = handover;
    const isSound = next.every(({ key, power }) => /^[0-9a-f]{64}$/.test(key) && power >= 1 && power <= MAX_POWER);
    const distinct = new Set(next.map(({ key }) => key)).size;
    if (!isSound || distinct !== next.length || distinct < 1 || distinct > MAX_VALIDATORS)
      throw new Error("its validators are malformed");
    const members = next.map(({ key, power }) => ({ key, power: BigInt(power) }));
    const set = new ValidatorSet(this.#chainId, members);
    if (set.hash !== header.nextValidators) throw new Error(`block ${header.height} names other validators`);
    if (set.hash === leaving.hash) throw new Error("it changes nothing");
    return { first: header.height + 1, members, set, handover, header };
  }

  #at(height: number): Tenure {
    return this.#successions.findLast(({ first }) => first <= height) ?? this.#founders;
  }
}
