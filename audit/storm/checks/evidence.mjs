// Checks the evidence of a lie against the genesis, as docs/api/native.md describes it. Only CometBFT's two formats are published.
import crypto from "node:crypto";
import { field, fields, fixed64, headerHash, root, uint, seatsAt } from "../wire.mjs";

const PART_BYTES = 64 << 10;
const NONE = Buffer.alloc(0);
const one = (message, number) => message[number]?.[0] ?? NONE;

// step begins what a vote or a proposal signs: its type, height and round.
function step(message) {
  const round = message[3]?.[0];
  return Buffer.concat([Buffer.of(8, Number(message[1][0])), fixed64(2, message[2][0]), round ? fixed64(3, round) : NONE]);
}

function isSigned(key, parts, signature) {
  const content = Buffer.concat(parts);
  return crypto.verify(null, Buffer.concat([uint(content.length), content]), key, signature);
}

// That the proposal was invalid is more than this can tell.
function invalidProposal(key, chainID, [signedProposal, block]) {
  const proposal = fields(signedProposal);
  const lockedRound = proposal[4] ? Buffer.concat([Buffer.of(4 << 3), uint(proposal[4][0])]) : NONE;
  const content = [step(proposal), lockedRound, field(5, one(proposal, 5)), field(6, one(proposal, 6)), field(7, chainID)];
  if (!isSigned(key, content, one(proposal, 7))) return "the accused did not sign the proposal";

  // A proposal names its block by two hashes, and the lie may be that they disagree.
  const blockID = fields(one(proposal, 5));
  const parts = [];
  for (let at = 0; at < block.length; at += PART_BYTES) parts.push(block.subarray(at, at + PART_BYTES));
  if (root(parts).equals(one(fields(one(blockID, 2)), 2))) return;
  if (!headerHash(fields(one(fields(block), 1))).equals(one(blockID, 1))) return "the proposal names another block";
}

function doubleVote(key, chainID, [evidence]) {
  const [a, b] = [1, 2].map((number) => fields(one(fields(evidence), number)));
  if (!step(a).equals(step(b)) || one(a, 4).equals(one(b, 4))) return "the votes do not conflict";
  for (const vote of [a, b]) {
    const isNil = one(fields(one(vote, 4)), 1).length === 0;
    const content = [step(vote), isNil ? NONE : field(4, one(vote, 4)), field(5, one(vote, 5)), field(6, chainID)];
    if (!isSigned(key, content, one(vote, 8))) return "the accused did not sign both votes";
  }
}

const PROVERS = { invalid_proposal: invalidProposal, double_vote: doubleVote };

export const isPublished = (kind) => kind in PROVERS;

// flawIn says what is wrong with a proof, or nothing if it convicts that validator.
export function flawIn(trusted, { kind, validator, proof }) {
  try {
    const { verifier } = seatsAt(trusted, Infinity)[validator];
    return PROVERS[kind](verifier, Buffer.from(trusted.chainID), proof);
  } catch (error) {
    return `it is malformed: ${error.message}`;
  }
}
