// What the retired keys of the storm's own network can sign: false receipts, made over from a true one.
import crypto from "node:crypto";
import { H, base64, field, fields, fixed64, hashOfSet, headerHash, hex, inSetOrder, keyFromSeed, root, uint } from "../wire.mjs";

export const FORGED_DESTINATION = "the forger's bank";

const cat = (...parts) => Buffer.concat(parts);
const varint = (number, value) => cat(uint(number << 3), uint(value));
const YEAR_ONE = BigInt.asUintN(64, -62_135_596_800n);
const ABSENT_VOTE = cat(varint(1, 1), field(3, varint(1, YEAR_ONE)));

// signHeader gives a SignedHeader with a vote from each member whose `secret` is known.
function signHeader(head, members) {
  const [[chainID], [height], [time]] = [head[2], head[3], head[4]];
  const blockID = cat(field(1, headerHash(head)), field(2, cat(varint(1, 1), field(2, H()))));
  const vote = cat(varint(1, 2), fixed64(2, height), field(4, blockID), field(5, time), field(6, chainID));
  const votes = inSetOrder(members).map(({ address, secret }) => {
    if (!secret) return ABSENT_VOTE;
    const signature = crypto.sign(null, cat(uint(vote.length), vote), secret);
    return cat(varint(1, 2), field(2, hex(address)), field(3, time), field(4, signature));
  });
  const header = Object.entries(head).map(([number, [value]]) => (Buffer.isBuffer(value) ? field : varint)(number, value));
  const commit = cat(varint(1, height), field(3, blockID), ...votes.map((v) => field(4, v)));
  return cat(field(1, cat(...header)), field(2, commit)).toString("base64");
}

// forgeries gives false receipts by name. `receipt` is the true one of `withdrawal` in `block`, whose validators were `seats`
// until the height `last`. `later` is a height after every true handover.
export function forgeries({ receipt, withdrawal, block, seats, last, later }) {
  const { number, account, id, amount } = withdrawal;
  const destination = Buffer.from(FORGED_DESTINATION);
  const item = cat(uint(number), hex(account), uint(id), uint(2n * amount), uint(destination.length), destination);
  const trueHeader = base64(receipt.header).subarray(uint(block.height).length);
  const trueList = cat(hex(block.header.withdrawals.root), uint(block.header.withdrawals.count));
  const at = trueHeader.indexOf(trueList);
  const afterHeight = cat(trueHeader.subarray(0, at), root([item]), uint(1), trueHeader.subarray(at + trueList.length));

  const falseBlock = (height, signers, next) => {
    const header = cat(uint(height), afterHeight);
    const head = {
      ...fields(fields(base64(receipt.signed_header))[1][0]),
      3: [BigInt(height)],
      7: [root([H(header), hex(block.header.body), base64(receipt.certificate_hash)])],
      8: [hashOfSet(signers)],
      9: [hashOfSet(next)],
    };
    return { signed_header: signHeader(head, signers), header: header.toString("base64") };
  };
  const handover = (height, signers, next) => ({
    signed_header: falseBlock(height, signers, next).signed_header,
    next: inSetOrder(next).map(({ key, power }) => ({ key: key.toString("hex"), power })),
  });
  const falseReceipt = (height, signers, ...handovers) => ({
    ...receipt,
    ...falseBlock(height, signers, signers),
    index: 0,
    item: item.toString("base64"),
    path: null,
    handovers: [...(receipt.handovers ?? []), ...handovers],
  });

  const usurper = [{ ...keyFromSeed(crypto.randomBytes(32)), power: 1 }];
  const usurpedAt = (height) => falseReceipt(later + 1, usurper, handover(height, seats, usurper));
  const detour = [handover(block.height - 1, seats, usurper), handover(block.height + 1, usurper, seats)];
  return [
    { promise: 278, name: "a receipt of their own time", receipt: falseReceipt(block.height, seats) },
    { promise: 278, name: "a receipt at their handover", receipt: falseReceipt(last, seats) },
    {
      promise: 278,
      name: "a receipt between handovers away and back",
      isOutlivedAlone: true,
      receipt: falseReceipt(block.height, usurper, ...detour),
    },
    { promise: 232, name: "a receipt just after their time", receipt: falseReceipt(last + 1, seats) },
    { promise: 232, name: "a receipt of the present", receipt: falseReceipt(later, seats) },
    { promise: 232, name: "an earlier handover", receipt: usurpedAt(block.height) },
    { promise: 232, name: "another handover at the same height", receipt: usurpedAt(last) },
    { promise: 232, name: "a later handover", receipt: usurpedAt(later) },
  ];
}
