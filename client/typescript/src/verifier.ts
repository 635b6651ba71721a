import { base64Decode } from "@bufbuild/protobuf/wire";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  type Block,
  type Cursor,
  type Fill,
  type IndexPrice,
  readFill,
  readIndex,
  readHeader,
  readStatement,
  readWithdrawal,
  type Statement,
  type Withdrawal,
} from "./block.js";
import type { Charters } from "./charter.js";
import { parseHeader, type SignedHeader } from "./commit.js";
import { badProof, HalyardError, isFork, messageOf } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { type Handover, HandoverHistory, type HandoverStore, OtherValidators } from "./handover.js";
import { Lineage, Outlived } from "./lineage.js";
import { climb, merkleRoot } from "./merkle.js";
import { placeOf, TimelineWatch } from "./timeline.js";
import { vouchedHash } from "./vouched.js";
import { Reader } from "./wire.js";

/** Bounds a Verifier's memory of the commits that it has checked. */
const REMEMBERED_HEIGHTS = 1024;

export interface BlockProof {
  signedHeader: Uint8Array;
  header: Uint8Array;
  certificateHash: Uint8Array;
}

export interface Leaf {
  index: number;
  item: Uint8Array;
  path: Uint8Array;
}

/**
 * Proves a withdrawal to anyone who has the genesis, with no network until its signers have retired. Its JSON is the
 * file that `halyard withdraw` saves, with bytes in base64. It has no readable fields, so that nobody pays on an unchecked one.
 */
export interface WithdrawalReceipt {
  signed_header: string;
  header: string;
  certificate_hash: string;
  index: number;
  item: string;
  path: string | null;
  /** They lead from the genesis to the validators that signed it. */
  handovers?: Handover[];
}

/**
 * Checks proofs against a genesis, and the handovers that follow from it. It asks no node, and throws only
 * `bad_proof`, `fork`, `rolled_back` or `outlived`. Share one, and each commit is checked once.
 */
export class Verifier {
  readonly handovers: HandoverHistory;
  readonly timelines = new TimelineWatch();
  readonly #genesis: Pick<Genesis, "chainId" | "validators">;
  readonly #chainId: string;
  readonly #founded: number;
  readonly #recent: { height: number; hash: string }[] = []; // by height, modulo their number
  #turn: Promise<unknown> = Promise.resolve();
  #lineage?: Lineage;

  constructor(genesis: Pick<Genesis, "chainId" | "validators"> & Partial<Pick<Genesis, "time">>, store?: HandoverStore) {
    this.#genesis = genesis;
    this.#founded = genesis.time ?? 0;
    this.#chainId = genesis.chainId;
    this.handovers = new HandoverHistory(genesis.chainId, genesis.validators, store);
  }

  /** Checks a block's commit, and that its header is the one committed. */
  async block(proof: BlockProof | undefined): Promise<Block> {
    const [block] = await this.run([proof]);
    return block!;
  }

  /**
   * Checks one or more consecutive blocks. Only the last needs a commit: a header holds the hash of the one before, so
   * the commit of a block is that of its ancestors too.
   */
  async run(proofs: (BlockProof | undefined)[]): Promise<Block[]> {
    try {
      await this.handovers.resumed();
      this.timelines.check();
      const headers: SignedHeader[] = [];
      const blocks: Block[] = [];
      for (const proof of proofs) {
        if (!proof) throw badProof("the block came with no proof");
        const signed = parseHeader(this.#chainId, proof.signedHeader);
        if (this.handovers.height > 0) await this.#checkHandoversStand(signed);
        if (signed.height > this.handovers.height && !this.handovers.signersOf(signed)) throw new OtherValidators(signed.height);
        const previous = headers.at(-1);
        if (previous && (signed.height !== previous.height + 1 || signed.parent !== previous.hash))
          throw badProof(`block ${signed.height} does not follow the block that came before it`);
        headers.push(signed);
        blocks.push(committedBlock(signed, proof));
      }
      const newest = headers.pop()!;
      const signers = this.handovers.signersOf(newest);
      if (!signers || this.handovers.isOutlived(newest.height) || !this.timelines.reaches(newest.height)) {
        this.#checkAncestry(newest, !signers);
        return blocks;
      }
      await this.#admit(newest, () => signers.checkVotes(newest));
      for (const ancestor of headers) await this.#admit(ancestor, async () => {});
      return blocks;
    } catch (error) {
      throw asBadProof(error);
    }
  }

  /** Checks a receipt. It stays good for ever, so a custodian must remember the numbers that it has paid. */
  async withdrawal(receipt: WithdrawalReceipt): Promise<Withdrawal> {
    try {
      // The block may be true although its handovers do not join those that are held. If it needed them, its check says so.
      await this.handovers.add(receipt.handovers ?? []).catch(() => {});
      const block = await this.block({
        signedHeader: base64Decode(receipt.signed_header),
        header: base64Decode(receipt.header),
        certificateHash: base64Decode(receipt.certificate_hash),
      });
      if (block.time < this.#founded) throw new Error("the receipt is older than this genesis, so it is of an earlier network");
      return provedWithdrawal(block, {
        index: receipt.index,
        item: base64Decode(receipt.item),
        path: base64Decode(receipt.path ?? ""),
      });
    } catch (error) {
      throw asBadProof(error);
    }
  }

  /** What has been traced, unless that begins below a height, or with a block that retired keys could have signed too. */
  lineageOver(height: number): Lineage | undefined {
    const lineage = this.#lineage;
    return lineage && lineage.anchor.height >= height && this.handovers.vouchesFor(lineage.anchor) ? lineage : undefined;
  }

  /** Begins a lineage over a past height, from a node's newest signed header. */
  async anchor(signedHeader: Uint8Array, height: number): Promise<void> {
    const newest = parseHeader(this.#chainId, signedHeader);
    const signers = this.handovers.signersOf(newest);
    if (!signers) throw new OtherValidators(newest.height);
    await signers.checkVotes(newest);
    if (newest.height <= height || this.handovers.isOutlived(newest.height))
      throw new Outlived(height, "this node has no block of the present validators");
    this.timelines.note(placeOf(newest), newest.mayOpen);
    this.#lineage = this.lineageOver(height) ?? new Lineage(this.#chainId, newest); // Another call may be using one.
    this.handovers.noteServed(newest.height);
  }

  /** Takes a past height's hash on the word of a quorum of validators that are not outlived. The charters must be proved. */
  async affirm(height: number, vouched: Uint8Array, charters: Charters): Promise<void> {
    if (this.handovers.isOutlived(charters.asOf.height))
      throw new Outlived(height, "this node proves no charters of the present validators");
    const hash = await vouchedHash(this.#genesis, charters, height, vouched).catch((error) => {
      throw asBadProof(error);
    });
    this.lineageOver(height)?.affirm(height, hash);
  }

  /** Throws if a header shows that a restart has given the newest handover up. The next run then does without it. */
  async #checkHandoversStand(header: SignedHeader): Promise<void> {
    const handover = await this.handovers.givenUpBy(header);
    if (!handover || !this.timelines.noteGivenUp(placeOf(header), handover)) return;
    this.handovers.dropGivenUp(placeOf(header));
    this.timelines.check();
  }

  /** Judges a past block that retired keys could have signed, or with which the handovers disagree. It must be the one traced. */
  #checkAncestry({ height, hash }: SignedHeader, isDisputed: boolean): void {
    const traced = this.lineageOver(height)?.hashAt(height);
    if (traced === undefined) throw new Outlived(height, "", isDisputed);
    if (traced !== hash) throw badProof(`block ${height} is forged: later blocks descend from another of that height`);
  }

  /**
   * Remembers that a header was committed, if prove finds it so. A header that is already known needs no proof, and a
   * second one for a height is a fork, unless retired keys could have made it.
   * Checks take turns, since several streams bring the same commit at the same moment.
   */
  async #admit(header: SignedHeader, prove: () => Promise<void>): Promise<void> {
    const { height, hash, parent } = header;
    const slot = height % REMEMBERED_HEIGHTS;
    if (this.#recent[slot]?.hash === hash) return;
    const check = this.#turn.then(async () => {
      const known = this.#recent[slot];
      if (known?.hash === hash) return;
      await prove();
      this.timelines.note(placeOf(header), header.mayOpen);
      if (header.mayOpen) return; // It stands at a height that has been used before. The next header says what it gave up.
      const below = this.#recent[(height - 1) % REMEMBERED_HEIGHTS];
      if (below?.height === height - 1 && parent && below.hash !== parent && !this.handovers.isOutlived(height - 1))
        throw new HalyardError("fork", `both ${below.hash} and ${parent} were committed at height ${height - 1}`);
      if (known?.height === height && !this.handovers.isOutlived(height))
        throw new HalyardError("fork", `both ${known.hash} and ${hash} were committed at height ${height}`);
      this.#recent[slot] = { height, hash };
    });
    this.#turn = check.catch(() => {});
    return check;
  }
}

function committedBlock({ height, time, dataHash }: SignedHeader, proof: BlockProof): Block {
  const header = proof.header.length > 0 ? Reader.decode(proof.header, readHeader) : undefined;
  const headerHash = sha256(proof.header);
  const data = header ? merkleRoot([headerHash, hexToBytes(header.body), proof.certificateHash]) : headerHash;
  if (!equalBytes(data, dataHash) || (header && header.height !== height)) {
    throw badProof(`block ${height}: the header is not the one that the validators signed`);
  }
  return header ? { height, time: header.time, header } : { height, time };
}

/** Checks that leaf is one of a verified block's fills. */
export const provedFill = (block: Block, leaf: Leaf): Fill => proved(block, "fills", leaf, readFill);

/** Checks that leaf is one of a verified block's statements. */
export const provedStatement = (block: Block, leaf: Leaf): Statement => proved(block, "statements", leaf, readStatement);

/** Checks that leaf is one of a verified block's withdrawals. */
export const provedWithdrawal = (block: Block, leaf: Leaf): Withdrawal => proved(block, "withdrawals", leaf, readWithdrawal);

/** Checks that encoded is the index of the ledger after a verified block. The ledger's root is its hash. */
export function provedIndex({ height, header }: Block, encoded: Uint8Array): IndexPrice[] {
  const root = bytesToHex(sha256(concatBytes(utf8ToBytes("halyard/index"), encoded)));
  if (root !== header?.ledger) throw badProof(`block ${height} has another index`);
  return Reader.decode(encoded, readIndex);
}

function proved<T>(
  { height, header }: Block,
  name: "fills" | "statements" | "withdrawals",
  leaf: Leaf,
  read: (r: Reader, at: Cursor) => T,
): T {
  const list = header?.[name];
  const root = list && climb(leaf.item, leaf.index, list.count, leaf.path);
  if (!root || bytesToHex(root) !== list.root)
    throw badProof(`block ${height} has no such item at index ${leaf.index} of its ${name}`);
  try {
    return Reader.decode(leaf.item, (r) => read(r, { height, sequence: leaf.index }));
  } catch (error) {
    throw asBadProof(error);
  }
}

function asBadProof(error: unknown): unknown {
  const isVerdict = isFork(error) || error instanceof Outlived || (error instanceof HalyardError && error.code === "bad_proof");
  return isVerdict ? error : badProof(messageOf(error));
}
