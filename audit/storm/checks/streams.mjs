// The streams of the index and of an account, by docs/api/streams.md.
import { micros, provenBlock, provenIndex, trust } from "../wire.mjs";

// resumes requires that every honest node served a whole stream once the faults had ended.
function resumes(j, legs, rule, isWhole) {
  for (const [node, { liar }] of j.record.nodes.entries()) {
    const leg = legs.findLast((l) => l.isFinal && l.node === node);
    if (!liar) j.check(265, leg && isWhole(leg.pages), rule, () => `node ${node} sent ${leg?.pages.length}: ${leg?.why}`);
  }
}

export function indexFeed(j) {
  const reachesTheEnd = (pages) => pages.at(-1)?.block.height >= j.record.lastHeight;
  resumes(j, j.record.indexFeeds, "the index does not resume", reachesTheEnd);
  const trusted = trust(j.record);
  for (const leg of j.record.indexFeeds) {
    const first = leg.query.fromHeight || Number(leg.pages[0]?.block.height);
    for (const [i, page] of leg.pages.entries()) {
      const block = j.blocks[first + i - 1];
      const where = () => `the stream of ${j.about(leg.node, leg.openedAt)}, where height ${first + i} was due`;
      if (block) j.check(265, provesIndexOf(j, trusted, page, block), "another index than the block's", where);
    }
  }
}

function provesIndexOf(j, trusted, page, { hash, header }) {
  try {
    if (provenBlock(trusted, page.block.proof).hash !== hash) return false;
    if (!header) return !page.prices?.length;
    const proved = provenIndex(page.index, header);
    return j.record.genesis.markets.every((m, i) => micros(page.prices[i].price) === BigInt(proved[i]) * micros(m.tick));
  } catch {
    return false;
  }
}

// accountFeed leaves each message in `j.streamedAnswers`, to be judged as the answer to a GetAccount that was sent as its stream opened.
export function accountFeed(j) {
  resumes(j, j.record.accountFeeds, "an account's stream does not resume", (pages) => pages.length > 1);
  j.streamedAnswers = [];
  for (const { node, query, openedAt, pages } of j.record.accountFeeds) {
    for (const [i, { account }] of pages.entries()) {
      const where = () => `the stream of ${j.about(node, openedAt)}, at height ${account.height}`;
      j.check(265, !i || Number(account.height) > Number(pages[i - 1].account.height), "an account's stream went back", where);
      j.streamedAnswers.push({ node, method: "GetAccount", query, answer: account, sentAt: openedAt, doneAt: openedAt });
    }
  }
}
