// What the retired keys of the storm's own network can sign: false blocks and receipts, made over from true ones.
import crypto from "node:crypto";
import {
  H,
  base64,
  field,
  fields,
  fixed64,
  hashOfSet,
  headerHash,
  hex,
  inSetOrder,
  keyFromSeed,
  root,
  uint,
  varint,
} from "../wire.mjs";

export const FORGED_DESTINATION = "the forger's bank";

const cat = (...parts) => Buffer.concat(parts);
const YEAR_ONE = BigInt.asUintN(64, -62_135_596_800n);
const ABSENT_VOTE = cat(varint(1, 1), field(3, varint(1, YEAR_ONE)));

const blockIDOf = (signedHeader) => fields(fields(base64(signedHeader))[2][0])[3][0];
const encodeWithdrawal = ({ number, account, id, amount, destination }) =>
  cat(uint(number), hex(account), uint(id), uint(2n * amount), uint(destination.length), Buffer.from(destination));

function signVote(secret, head, round, blockID, time) {
  const where = [fixed64(2, head[3][0]), ...(round ? [fixed64(3, round)] : [])];
  const vote = cat(varint(1, 2), ...where, field(4, blockID), field(5, time), field(6, head[2][0]));
  return crypto.sign(null, cat(uint(vote.length), vote), secret);
}

// signHeader gives a SignedHeader with a vote from each member whose `secret` is known.
function signHeader(head, members) {
  const [[height], [time]] = [head[3], head[4]];
  const blockID = cat(field(1, headerHash(head)), field(2, cat(varint(1, 1), field(2, H()))));
  const votes = inSetOrder(members).map(({ address, secret }) => {
    if (!secret) return ABSENT_VOTE;
    const signature = signVote(secret, head, 0, blockID, time);
    return cat(varint(1, 2), field(2, hex(address)), field(3, time), field(4, signature));
  });
  const header = Object.entries(head).map(([number, [value]]) => (Buffer.isBuffer(value) ? field : varint)(number, value));
  const commit = cat(varint(1, height), field(3, blockID), ...votes.map((v) => field(4, v)));
  return cat(field(1, cat(...header)), field(2, commit)).toString("base64");
}

// forgeries gives false receipts by name. `receipt` is the true one of `withdrawal` in `block`, whose validators were `seats`
// until the height `last`. `later` is a height after every true handover. Each has false `descendants`, newest first.
export function forgeries({ receipt, withdrawal, block, seats, last, later }) {
  const item = encodeWithdrawal({ ...withdrawal, destination: FORGED_DESTINATION });
  const trueHead = fields(fields(base64(receipt.signed_header))[1][0]);
  const trueHeader = base64(receipt.header).subarray(uint(block.height).length);
  const trueList = cat(hex(block.header.withdrawals.root), uint(block.header.withdrawals.count));
  const at = trueHeader.indexOf(trueList);
  const afterHeight = cat(trueHeader.subarray(0, at), root([item]), uint(1), trueHeader.subarray(at + trueList.length));

  const falseBlock = (height, signers, next, parent) => {
    const header = cat(uint(height), afterHeight);
    const head = {
      ...trueHead,
      3: [BigInt(height)],
      ...(parent && { 5: [blockIDOf(parent.signed_header)] }),
      7: [root([H(header), hex(block.header.body), base64(receipt.certificate_hash)])],
      8: [hashOfSet(signers)],
      9: [hashOfSet(next)],
      11: [Buffer.from(trueHead[11][0]).fill(0, 32, 160)], // It has no links to the true past.
    };
    return { signed_header: signHeader(head, signers), header: header.toString("base64") };
  };
  const handover = (height, signers, next, parent) => ({
    signed_header: falseBlock(height, signers, next, parent).signed_header,
    next: inSetOrder(next).map(({ key, power }) => ({ key: key.toString("hex"), power })),
  });
  const forge = (height, signers, ...handovers) => {
    const forged = falseBlock(height, signers, signers);
    const leaf = { index: 0, item: item.toString("base64"), path: null };
    return {
      receipt: { ...receipt, ...forged, ...leaf, handovers: [...(receipt.handovers ?? []), ...handovers] },
      descendants: [falseBlock(height + 1, signers, signers, forged).signed_header],
    };
  };

  const usurper = [{ ...keyFromSeed(crypto.randomBytes(32)), power: 1 }];
  const usurpedAt = (height) => forge(later + 1, usurper, handover(height, seats, usurper));
  const detour = forge(block.height, usurper, handover(block.height - 1, seats, usurper));
  const back = handover(block.height + 1, usurper, seats, detour.receipt);
  detour.receipt.handovers.push(back);
  detour.descendants = [falseBlock(block.height + 2, seats, seats, back).signed_header, back.signed_header];
  return [
    { promise: 278, name: "a receipt of their own time", ...forge(block.height, seats) },
    { promise: 278, name: "a receipt at their handover", ...forge(last, seats) },
    { promise: 278, name: "a receipt between handovers away and back", isOutlivedAlone: true, ...detour },
    { promise: 232, name: "a receipt just after their time", ...forge(last + 1, seats) },
    { promise: 232, name: "a receipt of the present", ...forge(later, seats) },
    { promise: 232, name: "an earlier handover", ...usurpedAt(block.height) },
    { promise: 232, name: "another handover at the same height", ...usurpedAt(last) },
    { promise: 232, name: "a later handover", ...usurpedAt(later) },
  ];
}

// signAgain gives a copy of a SignedHeader, of the same length, in which one hash of the header is another.
function signAgain(signedHeader, seats, number, hash) {
  const copy = base64(signedHeader);
  const [head, commit] = [1, 2].map((part) => fields(fields(copy)[part][0])); // These are views of the copy.
  hash.copy(head[number][0]);
  headerHash(head).copy(fields(commit[3][0])[1][0]);
  for (const vote of commit[4].map(fields).filter((v) => v[1][0] === 2n)) {
    const { secret } = seats.find((seat) => seat.address === vote[2][0].toString("hex"));
    signVote(secret, head, commit[2]?.[0], commit[3][0], vote[3][0]).copy(vote[4][0]);
  }
  return [base64(signedHeader), copy];
}

// otherBlock gives pairs of true and false bytes. They make a block with the same transactions and another hash.
export function otherBlock(signedHeader, seats) {
  const LAST_COMMIT_HASH = 6;
  return [signAgain(signedHeader, seats, LAST_COMMIT_HASH, H())];
}

// otherReceipt gives such pairs for a block in which a withdrawal has another destination.
export function otherReceipt(proof, record, withdrawal, seats) {
  const DATA_HASH = 7;
  const { body, withdrawals } = record.blocks.get(withdrawal.height).header;
  const stolen = { ...withdrawal, destination: "?".repeat(withdrawal.destination.length) };
  const items = record.withdrawals.get(withdrawal.height).map((w) => encodeWithdrawal(w.number === stolen.number ? stolen : w));
  const header = base64(proof.header);
  root(items).copy(header, header.indexOf(hex(withdrawals.root)));
  return [
    signAgain(proof.signedHeader, seats, DATA_HASH, root([H(header), hex(body), base64(proof.certificateHash)])),
    [hex(withdrawals.root), root(items)],
    [encodeWithdrawal(withdrawal), encodeWithdrawal(stolen)],
  ];
}
