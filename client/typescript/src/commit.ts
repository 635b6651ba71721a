// CometBFT's part of a proof: a header, and the validators' votes for it. protocol/spec/proofs.md gives the layout.

import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { badProof, malformed } from "./errors.js";
import { merkleRoot } from "./merkle.js";
import { addressOf, type Time } from "./unit.js";
import { allSigned, type Vote, VoteKey } from "./votekey.js";
import { Reader } from "./wire.js";

// Field numbers.
const SIGNED = { header: 1, commit: 2 };
const HEADER = {
  version: 1,
  chainId: 2,
  height: 3,
  time: 4,
  lastBlockId: 5,
  dataHash: 7,
  validatorsHash: 8,
  nextValidatorsHash: 9,
  appHash: 11,
  evidenceHash: 13,
  last: 14,
};
const COMMIT = { height: 1, round: 2, blockId: 3, votes: 4 };
const VOTE = { flag: 1, address: 2, time: 3, signature: 4 };

const [ABSENT, FOR_THE_BLOCK, FOR_NIL] = [1n, 2n, 3n]; // a vote's flags
const [YEAR_1, YEAR_10000] = [-62_135_596_800n, 253_402_300_800n]; // in seconds: an absent vote's time, and the end of all
const PRECOMMIT = 2; // a vote's type
const NOTHING = new Uint8Array();
const HASH_OF_NOTHING = sha256(NOTHING);

const hasEvidence = (hash: Uint8Array) => hash.length > 0 && !equalBytes(hash, HASH_OF_NOTHING);

/** A protobuf message that has only integers and byte strings, as all of these do. */
class Fields {
  readonly #integers = new Map<number, bigint>();
  readonly #strings = new Map<number, Uint8Array[]>();

  constructor(encoded: Uint8Array) {
    Reader.decode(encoded, (r) => {
      while (!r.done) {
        const tag = r.uint(0xff);
        const [field, type] = [tag >> 3, tag & 7];
        if (type === WireType.Varint) this.#integers.set(field, r.uint64());
        else if (type !== WireType.LengthDelimited) throw malformed(`field ${field} is of an unknown type`);
        else if (this.#strings.has(field)) this.list(field).push(r.bytes());
        else this.#strings.set(field, [r.bytes()]);
      }
    });
  }

  integer(field: number): bigint {
    return this.#integers.get(field) ?? 0n;
  }

  list(field: number): Uint8Array[] {
    return this.#strings.get(field) ?? [];
  }

  bytes(field: number): Uint8Array {
    return this.list(field).at(-1) ?? NOTHING;
  }

  message(field: number): Fields {
    return new Fields(this.bytes(field));
  }
}

const integerField = (w: BinaryWriter, field: number, value: bigint) => w.tag(field, WireType.Varint).uint64(value);
const bytesField = (w: BinaryWriter, field: number, value: Uint8Array) => w.tag(field, WireType.LengthDelimited).bytes(value);

function hashOf(header: Fields): Uint8Array {
  const items = Array.from({ length: HEADER.last }, (_, i) => {
    const [field, bytes] = [i + 1, header.bytes(i + 1)];
    if (field === HEADER.height) return integerField(new BinaryWriter(), 1, header.integer(field)).finish();
    const nested = field === HEADER.version || field === HEADER.time || field === HEADER.lastBlockId;
    return nested || bytes.length === 0 ? bytes : bytesField(new BinaryWriter(), 1, bytes).finish();
  });
  return merkleRoot(items);
}

/** A vote that does not count must still be one that CometBFT would read, or a receipt might convince us and no custodian. */
function isWellFormed(vote: Fields): boolean {
  const [flag, address, signature] = [
    vote.integer(VOTE.flag),
    vote.bytes(VOTE.address).length,
    vote.bytes(VOTE.signature).length,
  ];
  const time = vote.message(VOTE.time);
  const [seconds, nanos] = [BigInt.asIntN(64, time.integer(1)), time.integer(2)];
  if (flag === ABSENT) return address === 0 && signature === 0 && seconds === YEAR_1 && nanos === 0n;
  const timely = seconds >= YEAR_1 && seconds < YEAR_10000 && nanos < 1_000_000_000n;
  return (flag === FOR_THE_BLOCK || flag === FOR_NIL) && address === 20 && signature > 0 && signature <= 64 && timely;
}

/** A header of the right chain, with its commit if it came with one. Nothing in it is true until its votes are checked. */
export interface SignedHeader {
  height: number;
  hash: string;
  /** The hash of the header before it. */
  parent: string;
  time: Time;
  dataHash: Uint8Array;
  /** The hashes of its validators, and of the next block's. */
  validators: string;
  nextValidators: string;
  /** The ledger's root, and from protocol 2 the links to earlier blocks. */
  appHash: Uint8Array;
  /** Whether it is empty and has evidence, as from protocol 4 only the opening block of a timeline is. */
  mayOpen: boolean;
  commit: Fields;
}

/** Checks the form of a header and its chain, and does not look at the commit. */
export function parseHeader(chainId: string, encoded: Uint8Array): SignedHeader {
  const signed = new Fields(encoded);
  const [header, commit] = [signed.message(SIGNED.header), signed.message(SIGNED.commit)];
  const [height, hash, time] = [header.integer(HEADER.height), hashOf(header), header.message(HEADER.time)];
  if (!equalBytes(header.bytes(HEADER.chainId), utf8ToBytes(chainId))) throw badProof("the block is of another chain");
  if (height < 1 || height > Number.MAX_SAFE_INTEGER) throw badProof(`a block of height ${height}`);
  return {
    height: Number(height),
    hash: bytesToHex(hash),
    parent: bytesToHex(header.message(HEADER.lastBlockId).bytes(1)),
    time: Number(time.integer(1) * 1_000_000n + time.integer(2) / 1000n),
    dataHash: header.bytes(HEADER.dataHash),
    validators: bytesToHex(header.bytes(HEADER.validatorsHash)),
    nextValidators: bytesToHex(header.bytes(HEADER.nextValidatorsHash)),
    appHash: header.bytes(HEADER.appHash),
    mayOpen: equalBytes(header.bytes(HEADER.dataHash), HASH_OF_NOTHING) && hasEvidence(header.bytes(HEADER.evidenceHash)),
    commit,
  };
}

/** A validator, as far as a header proves it. Its key is in hex. */
export interface Member {
  key: string;
  power: bigint;
}

/** The validators of a height, in the order in which they vote: by falling power, and then by address. */
export class ValidatorSet {
  readonly #chainId: Uint8Array;
  readonly #members: { address: string; power: bigint; key: VoteKey }[];
  readonly hash: string;
  readonly #quorum: bigint;

  constructor(chainId: string, validators: Member[]) {
    const members = validators
      .map(({ key, power }) => ({ key: hexToBytes(key), power, address: addressOf(sha256(hexToBytes(key))) }))
      .sort((a, b) => Number(b.power - a.power) || (a.address < b.address ? -1 : 1));
    this.#chainId = utf8ToBytes(chainId);
    this.#members = members.map((member) => ({ ...member, key: new VoteKey(member.key) }));
    this.#quorum = (2n * members.reduce((total, { power }) => total + power, 0n)) / 3n + 1n;
    const root = merkleRoot(
      members.map(({ key, power }) => {
        const publicKey = bytesField(new BinaryWriter(), 1, key).finish();
        return integerField(bytesField(new BinaryWriter(), 1, publicKey), 2, power).finish();
      }),
    );
    this.hash = bytesToHex(root);
  }

  /** Checks that over two thirds of the power voted for the block. Like CometBFT, it checks no signature beyond that. */
  async checkVotes({ height, hash, commit }: SignedHeader): Promise<void> {
    if (commit.integer(COMMIT.height) !== BigInt(height) || bytesToHex(commit.message(COMMIT.blockId).bytes(1)) !== hash)
      throw badProof(`block ${height}: the commit is another block's`);
    const entries = commit.list(COMMIT.votes);
    if (entries.length !== this.#members.length)
      throw badProof(`block ${height}: the commit is not of ${this.#members.length} validators`);
    const votes: Vote[] = [];
    let power = 0n;
    for (const [i, member] of this.#members.entries()) {
      const vote = new Fields(entries[i]!);
      if (!isWellFormed(vote)) throw badProof(`block ${height}: vote ${i} is malformed`);
      if (power >= this.#quorum || vote.integer(VOTE.flag) !== FOR_THE_BLOCK) continue;
      if (`0x${bytesToHex(vote.bytes(VOTE.address))}` !== member.address)
        throw badProof(`block ${height}: vote ${i} is another validator's`);
      votes.push({ key: member.key, message: this.#voteMessage(commit, vote), signature: vote.bytes(VOTE.signature) });
      power += member.power;
    }
    if (power < this.#quorum) throw badProof(`block ${height}: its votes have a power of ${power}, and it needs ${this.#quorum}`);
    if (!(await allSigned(votes))) throw badProof(`block ${height}: a vote's signature is bad`);
  }

  /** Whether over a third of this set, and so an honest member, voted for a block of any set. */
  async hasWitnessed({ height, hash, commit }: SignedHeader): Promise<boolean> {
    if (commit.integer(COMMIT.height) !== BigInt(height) || bytesToHex(commit.message(COMMIT.blockId).bytes(1)) !== hash)
      return false;
    const forTheBlock = commit
      .list(COMMIT.votes)
      .map((entry) => new Fields(entry))
      .filter((vote) => isWellFormed(vote) && vote.integer(VOTE.flag) === FOR_THE_BLOCK);
    const byAddress = new Map(forTheBlock.map((vote) => [`0x${bytesToHex(vote.bytes(VOTE.address))}`, vote]));
    const votes: Vote[] = [];
    let [power, total] = [0n, 0n];
    for (const member of this.#members) {
      const vote = byAddress.get(member.address);
      total += member.power;
      if (!vote) continue;
      votes.push({ key: member.key, message: this.#voteMessage(commit, vote), signature: vote.bytes(VOTE.signature) });
      power += member.power;
    }
    return 3n * power > total && allSigned(votes);
  }

  #voteMessage(commit: Fields, vote: Fields): Uint8Array {
    const w = new BinaryWriter().fork().tag(1, WireType.Varint).uint32(PRECOMMIT);
    w.tag(2, WireType.Bit64).fixed64(commit.integer(COMMIT.height));
    if (commit.integer(COMMIT.round) !== 0n) w.tag(3, WireType.Bit64).fixed64(commit.integer(COMMIT.round));
    bytesField(w, 4, commit.bytes(COMMIT.blockId));
    bytesField(w, 5, vote.bytes(VOTE.time));
    return bytesField(w, 6, this.#chainId).join().finish();
  }
}
