// Schedules in which every node keeps running, but some are hard to reach.

async function recover(n, r) {
  await n.ready(60_000);
  await r.rest(2, 5);
}

export const LINKS = {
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

  // f validators lose one of their three kinds of link to all the others.
  async ports(n, r) {
    await n.withPortCut(r.draw(n.validators, n.f), r.pick(["consensus", "control", "orders"]), () => r.rest(6, 20));
    await recover(n, r);
  },

  // Over links of 150 ms, makers race takers through a validator whose cancels might not get out: it lags while they send copies
  // to a healthy one, or loses its links for orders, or is cut off for too short a time to notice.
  async races(n, r) {
    const [struck, healthy] = r.draw(n.validators, 2);
    const troubles = [
      [[struck, healthy], () => n.withSlowLinks([struck], 3000, () => r.rest(14, 18))],
      [[struck], () => n.withPortCut([struck], "orders", () => r.rest(8, 12))],
      [
        [struck],
        async () => {
          n.cut([struck]);
          await r.rest(1.8, 2.4);
          n.join(true);
        },
      ],
    ];
    await n.withLongLinks(150, async () => {
      for (const [route, trouble] of r.draw(troubles, troubles.length)) {
        await n.withRaces(route, () => r.rest(5, 6).then(trouble));
        await recover(n, r);
      }
    });
  },

  // The links of f or f+1 validators come and go.
  async flap(n, r) {
    const longest = r.pick([0.3, 1, 2]);
    await n.flap(r.draw(n.validators, r.pick([n.f, n.f + 1])), r.between(5, 12), () => r.rest(0.05, longest));
    await recover(n, r);
  },

  // All that f validators send and receive is late, by up to 2 s each way.
  async lag(n, r) {
    await n.withSlowLinks(r.draw(n.validators, n.f), r.pick([150, 400, 1000, 2000]), () => r.rest(8, 20));
    await recover(n, r);
  },

  // f validators run only in short bursts, as on a host that is swapping.
  async stutter(n, r) {
    const some = r.draw(n.validators, n.f);
    await n.during("loop", some, "stutter", async () => {
      for (let left = r.between(8, 20); left > 0; left--) {
        await r.rest(0.02, 0.4);
        for (const v of some) v.pause();
        await r.rest(0.1, 1.5);
        for (const v of some) v.resume();
      }
    });
    await recover(n, r);
  },
};
