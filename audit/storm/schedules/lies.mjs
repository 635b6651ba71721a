// Schedules in which f validators lie. They are the same f all through a run.
import { ALWAYS_ON, FALSE_BLOCKS, SPOILED_TURNS, confessions, refusedHeights } from "../faults/liars.mjs";
import { sleep } from "../network.mjs";
import { ANY, strike } from "./strike.mjs";

// prolong keeps a bout from ending before a slow machine has given the liars their chance. The verdict fails one that gives up.
async function prolong(hasHappened) {
  for (const end = Date.now() + 120_000; !hasHappened() && Date.now() < end;) await sleep(500);
}

// lie may also strike an honest validator, which then has to recover among liars.
async function lie(n, r, behaviours) {
  const honest = n.validators.filter((v) => !v.liar);
  await n.withLies(behaviours, async () => {
    await r.rest(8, 14);
    await prolong(() => n.liars.some((liar) => confessions(liar).length));
    if (!r.chance(0.4)) return;
    await strike(n, r, r.draw(honest, 1), ANY, 1, 6);
    await r.rest(6, 10);
  });
  await n.ready(90_000);
  await r.rest(2, 5);
}

export const LIES = {
  // False blocks. A liar that has failed a turn rests for minutes, so the first bout counts most.
  // A liar must vote for its block, or the others would take its nil vote for giving up, and never read the block.
  forgeries: (n, r) => lie(n, r, [...r.draw(FALSE_BLOCKS, 3), "vote_all"]),

  // One kind of false block, until an honest validator has read one. Consecutive seeds give every kind.
  async forgery(n, r) {
    const kind = FALSE_BLOCKS[n.record.flags.seed % FALSE_BLOCKS.length];
    const wasRead = () => refusedHeights(n.validators).length > 0;
    await n.withLies([kind, "vote_all"], () => prolong(wasRead));
    await r.rest(2, 5);
  },

  // The liars keep their batches from all but one honest validator, and spoil the checkpoints that they serve. One disk is lost meanwhile.
  async betrayal(n, r) {
    const honest = n.validators.filter((v) => !v.liar);
    const some = r.draw(honest, 1);
    await n.withLies(["withhold_batches", "bad_chunk", "vote_all"], async () => {
      await r.rest(5, 9);
      await prolong(() => n.liars.some((liar) => confessions(liar).length));
      await n.nextBlock();
      await n.kill(some, "wipe");
      n.start(some);
      await r.rest(12, 16);
    });
    await n.ready(90_000);
    await r.rest(2, 5);
  },

  // One way to spoil a turn to propose, and two lies that need no turn.
  lies: (n, r) => lie(n, r, [r.pick(SPOILED_TURNS), ...r.draw(ALWAYS_ON, 2)]),
};
