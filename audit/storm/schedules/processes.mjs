// Schedules that kill, pause and cut off whole nodes, and may take their data folders.
import { sleep } from "../network.mjs";
import { ANY, GENTLE, strike } from "./strike.mjs";

export const PROCESSES = {
  async calm() {
    await sleep(5000);
  },

  // At most f at a time, with any fault. The next begins once all have recovered.
  async within(n, r) {
    await strike(n, r, r.draw(n.validators, r.chance(0.7) ? n.f : 1), ANY, 1, 13);
    await n.ready(60_000);
    if (r.chance(0.3)) await n.backUp(r.draw(n.validators, n.f));
    await r.rest(0, 3);
  },

  // At most f are down at a time, but the next fault does not wait for the last one's victims to recover.
  async hasty(n, r) {
    await strike(n, r, r.draw(n.validators, n.f), GENTLE, 0.5, 8);
    await r.rest(0, 3);
  },

  // More than f, up to all, with intact disks. Some of them lose their disks, but never over f at once.
  async beyond(n, r) {
    const count = r.pick([n.f + 1, n.f + 1, n.validators.length - n.f, n.validators.length]),
      some = r.draw(n.validators, count);
    if (r.chance(0.4)) {
      await n.kill(some);
      if (r.chance(0.5)) await n.kill(some.slice(0, n.f), r.pick(["old", "wipe"]));
      await r.rest(0, 6);
      for (const v of r.draw(some, count)) {
        n.start([v]);
        if (r.chance(0.3)) await r.rest(0, 3);
      }
    } else await strike(n, r, some, GENTLE, 1, 9);
    if (r.chance(0.5)) {
      await r.rest(0.5, 5);
      await strike(n, r, r.draw(n.validators, r.pick([1, n.f, n.f + 1])), GENTLE, 1, 6);
    }
    await n.ready(90_000);
    await r.rest(3, 8);
    if (r.chance(0.3)) await n.backUp(r.draw(n.validators, n.f));
  },

  // All are killed at once, as a block is delivered or at a drawn moment.
  async blackout(n, r) {
    if (r.chance(0.6)) await n.nextBlock();
    await n.kill([...n.validators, ...n.observers]);
    await r.rest(0, 2);
    n.heal();
    await n.ready(90_000);
    await r.rest(6, 9);
  },

  // All are killed at once, and all or all but one lose their saved books.
  async bookless(n, r) {
    if (r.chance(0.6)) await n.nextBlock();
    await n.kill([...n.validators, ...n.observers]);
    await n.kill(r.draw(n.validators, n.validators.length - r.pick([0, 0, 1])), "bookless");
    await r.rest(0, 2);
    n.heal();
    await n.ready(90_000);
    await r.rest(9, 15);
  },

  // Halts of up to 14 s, in which the observers stay up and go on taking cancels.
  async halts(n, r) {
    await strike(n, r, r.draw(n.validators, r.pick([n.f + 1, n.validators.length - n.f])), GENTLE, 6, 14);
    await n.ready(90_000);
    await r.rest(6, 9);
  },

  // Faults come every second or so, to any nodes, with no regard for what is in force. At most f disks are lost in one bout.
  async frenzy(n, r) {
    const all = [...n.validators, ...n.observers],
      doomed = [...r.draw(n.validators, n.f), ...n.observers];
    for (let i = 0, steps = r.between(8, 25); i < steps; i++) {
      const some = r.draw(all, r.pick([1, 1, 1, 2, n.f + 1])),
        what = r.pick(["kill", "restart", "restart", "disk", "pause", "cut", "mend", "mend", "mend"]);
      if (what === "kill" || what === "restart") await n.kill(some);
      if (what === "restart") n.start(some);
      if (what === "disk") {
        const one = r.draw(doomed, 1);
        await n.kill(one, r.pick(["old", "wipe"]));
        n.start(one);
      }
      if (what === "pause") n.pause(some.filter((v) => v.child && !v.paused));
      if (what === "cut") {
        n.join(r.chance(0.5));
        n.cut(some);
      }
      if (what === "mend") r.pick([() => n.join(r.chance(0.5)), () => n.resume(all), () => n.start(all), () => n.heal()])();
      await r.rest(0.05, r.pick([0.5, 2, 4]));
    }
    n.heal();
    await n.ready(90_000);
    await r.rest(6, 9);
    if (r.chance(0.5)) await n.backUp(r.draw(n.validators, n.f));
  },

  // One fault that outlasts the nonce window, or the two minutes for which batches are kept.
  async long(n, r) {
    const halts = r.chance(0.5),
      seconds = r.pick([36, 45, 70, 130]);
    await strike(n, r, r.draw(n.validators, n.f + Number(halts)), ["pause", "cut"], seconds, seconds + 5);
    await n.ready(90_000);
    await r.rest(8, 12);
  },

  // Faults of observers, of all their upstreams, and of the links between.
  async observers(n, r) {
    const o = r.pick(n.observers),
      upstreams = o.followed.map((i) => n.validators[i]),
      what = r.pick(["self", "self", "upstreams", "one", "link", "with", "halt"]);
    if (what === "self") await strike(n, r, [o], ANY, 1, 12);
    if (what === "upstreams") await strike(n, r, upstreams, GENTLE, 1, 9);
    if (what === "one") await strike(n, r, r.draw(upstreams, 1), ANY, 1, 12);
    if (what === "halt") await strike(n, r, r.draw(n.validators, n.f + 1), GENTLE, 2, 8);
    if (what === "link" || what === "with") {
      n.cut(what === "with" ? [o, upstreams[0]] : [o]);
      await r.rest(1, 12);
      n.join(r.chance(0.5));
    }
    await n.ready(60_000);
    if (r.chance(0.3)) await n.backUp([r.pick(n.observers), r.pick(n.validators)]);
    await r.rest(1, 4);
  },

  // Every validator loses its disk, one at a time, each after the last has recovered.
  async rolling(n, r) {
    await n.kill([n.validators[(n.turn = (n.turn ?? -1) + 1) % n.validators.length]], "wipe");
    await r.rest(0, 3);
    n.heal();
    await n.ready(60_000);
    await r.rest(6, 12);
  },

  // f+1 crash, and f others are cut off as those return. Then f are faulty, and f+1 or fewer books are in touch.
  async books(n, r) {
    const order = r.draw(n.validators, n.validators.length),
      crashed = order.slice(0, n.f + 1),
      away = order.slice(n.f + 1, 2 * n.f + 1);
    await n.kill(crashed);
    await r.rest(1, 4);
    if (r.chance(0.5)) n.cut(away);
    else await n.kill(away);
    n.start(crashed);
    await sleep(50_000);
    n.heal();
    await n.ready(90_000);
    await r.rest(5, 8);
  },

  // Any number of nodes get SIGTERM, and are started again.
  async term(n, r) {
    await n.terminate(r.draw(n.nodes, r.pick([1, n.f + 1, n.nodes.length])));
    await r.rest(0, 6);
    n.heal();
    await n.ready(90_000);
    await r.rest(4, 8);
  },

  // f validators are killed again and again as they start. Sometimes one more is paused, so that the chain is halted meanwhile.
  async crashloop(n, r) {
    const [other, ...some] = r.draw(n.validators, n.f + 1);
    if (r.chance(0.3)) n.pause([other]);
    await n.during("loop", some, "crash loop", async () => {
      for (let left = r.between(6, 20); left > 0; left--) {
        await n.kill(some);
        n.start(some);
        await r.rest(0.05, r.pick([0.5, 1, 3]));
      }
    });
    n.heal();
    await n.ready(90_000);
    await r.rest(4, 8);
  },

  // The remote signers of f validators, f+1 or all are killed or paused. One of those validators may restart meanwhile.
  async signers(n, r) {
    const some = r.draw(
      n.validators.filter((v) => v.signer),
      r.pick([n.f, n.f, n.f + 1, n.validators.length]),
    );
    await n.withoutSigners(some, r.pick(["kill", "pause"]), async () => {
      await r.rest(1, 12);
      if (r.chance(0.4)) await strike(n, r, some.slice(0, 1), ["kill", "wipe"], 1, 4);
    });
    await n.ready(90_000);
    await r.rest(4, 8);
  },

  // f validators, f+1 or all are down for longer than the nonce window, or than batches are kept.
  async outage(n, r) {
    const seconds = r.pick([40, 70, 130]);
    await n.kill(r.draw(n.validators, r.pick([n.f, n.f + 1, n.validators.length])));
    await r.rest(seconds, seconds + 5);
    n.heal();
    await n.ready(90_000);
    await r.rest(8, 12);
  },
};
