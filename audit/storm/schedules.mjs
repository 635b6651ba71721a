// The storm's schedules of faults. All choices are drawn from the seed. `n.heal()` ends every fault.
import { sleep } from "./network.mjs";

export function seeded(seed) {
  let s = Number(seed) >>> 0;
  const next = () => {
    s = (s + 0x6d2b79f5) >>> 0;
    let t = Math.imul(s ^ (s >>> 15), s | 1);
    t ^= t + Math.imul(t ^ (t >>> 7), t | 61);
    return ((t ^ (t >>> 14)) >>> 0) / 2 ** 32;
  };
  const between = (low, high) => low + next() * (high - low);
  return {
    between,
    chance: (p) => next() < p,
    pick: (list) => list[Math.floor(next() * list.length)],
    rest: (low, high) => sleep(1000 * between(low, high)),
    draw: (list, count) =>
      list
        .map((x) => [next(), x])
        .sort((a, b) => a[0] - b[0])
        .slice(0, count)
        .map(([, x]) => x),
  };
}

// strike gives some nodes one fault for a time, and may strike them again as they recover.
async function strike(n, r, some, kinds, low, high) {
  const kind = r.pick(kinds);
  if (kind === "pause") {
    n.pause(some);
    await r.rest(low, high);
    n.resume(some);
  } else if (kind === "cut") {
    n.cut(some);
    await r.rest(low, high);
    if (r.chance(0.3)) {
      await n.kill(some, r.pick(kinds.includes("old") ? ["", "old", "wipe"] : [""]));
      n.start(some);
      await r.rest(1, 6);
    }
    n.join(r.chance(0.5));
  } else {
    await n.kill(some, kind === "kill" ? "" : kind);
    await r.rest(r.chance(0.4) ? 0 : low, r.chance(0.4) ? 1 : high);
    n.start(some);
  }
  if (r.chance(0.35)) {
    await r.rest(0.1, 2.5);
    await strike(n, r, some, kinds, 0.2, 3);
  }
}

const ANY = ["kill", "pause", "cut", "wipe", "old"],
  GENTLE = ["kill", "pause", "cut"];

export const SCHEDULES = {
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

  // f validators lose their links to some of the others only, and may restart meanwhile.
  async links(n, r) {
    const some = r.draw(n.validators, n.f);
    n.cut(
      some,
      r.draw(
        n.validators.filter((v) => !some.includes(v)),
        Math.ceil(r.between(0, n.validators.length - n.f - 1)),
      ),
    );
    await r.rest(2, 10);
    if (r.chance(0.5)) {
      await n.kill(some, r.pick(["", "old", "wipe"]));
      n.start(some);
      await r.rest(4, 12);
    }
    n.join(r.chance(0.5));
    await n.ready(60_000);
    await r.rest(0, 3);
  },

  // One fault that outlasts the nonce window, or the two minutes for which batches are kept.
  async long(n, r) {
    const halts = r.chance(0.5),
      seconds = r.pick([36, 45, 70, 130]);
    await strike(n, r, r.draw(n.validators, n.f + Number(halts)), ["pause", "cut"], seconds, seconds + 5);
    await n.ready(90_000);
    await r.rest(8, 12);
  },

  // Halts of 6 to 14 s in which nobody is killed, so that no cancel has an excuse to be lost.
  async splits(n, r) {
    const some = r.draw(n.validators, r.pick([n.f + 1, Math.floor(n.validators.length / 2)]));
    if (r.chance(0.8)) n.cut(some);
    else n.pause(some);
    await r.rest(6, 14);
    n.join(r.chance(0.5));
    n.resume(some);
    await n.ready(60_000);
    await r.rest(5, 7);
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
};
