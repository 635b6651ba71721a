// Schedules that strike disks and whole machines.
import { GENTLE, strike } from "./strike.mjs";

const MIB = 2 ** 20;

async function recover(n, r) {
  n.heal();
  await n.ready(90_000);
  await r.rest(4, 8);
}

// loseMachines takes down one validator, f, f+1 or all at once, as a block is delivered or at a drawn moment.
async function loseMachines(n, r, loss) {
  const some = r.draw(n.validators, r.pick([1, n.f, n.f + 1, n.validators.length]));
  if (r.chance(0.6)) await n.nextBlock();
  await n.kill(some, loss);
  await r.rest(0, 4);
  if (r.chance(0.35)) {
    n.start(some);
    await r.rest(0.2, 3);
    await n.kill(some, loss);
  }
  await recover(n, r);
}

export const DISKS = {
  // Machines reboot with all their writes intact, and may do so again as they recover.
  reboot: (n, r) => loseMachines(n, r, "reboot"),

  // The same, but every write that was not synced is lost.
  power: (n, r) => loseMachines(n, r, "power"),

  // All lose power several times over, each time within a few blocks of the chain's return, and so at many moments of a block.
  async flicker(n, r) {
    for (let cuts = r.pick([3, 4, 5]); cuts > 0; cuts--) {
      await n.kill(n.validators, "power");
      n.heal();
      await n.ready(90_000);
      await n.nextBlock();
      await r.rest(0, 1);
    }
    await r.rest(8, 12);
  },

  // Up to f volumes go back to a snapshot while the chain goes on, with or without a reboot.
  async snapshot(n, r) {
    const some = r.draw(n.validators, r.pick([1, n.f]));
    await n.snapshot(some);
    await r.rest(1, 10);
    await n.kill(some, "rollback");
    if (r.chance(0.5)) await n.kill(some, "reboot");
    await recover(n, r);
  },

  // The rollback that could fork the chain. While f validators are down, the others commit more blocks. Then all stop, and
  // all but f of those others go back to snapshots. With the first f they are a quorum that has never heard of those blocks.
  async rollback(n, r) {
    const order = r.draw(n.validators, n.validators.length);
    const absent = order.slice(0, n.f);
    const restored = order.slice(n.f, -n.f);
    await n.kill(absent);
    await n.snapshot(restored);
    await r.rest(6, 10);
    await n.kill(n.validators);
    await n.kill(restored, "rollback");
    if (r.chance(0.5)) await n.kill(restored, "reboot");
    n.start([...absent, ...restored]);
    await r.rest(16, 22);
    await recover(n, r);
  },

  // Any number of validators lose their records of signatures, and at most f their data too.
  async records(n, r) {
    const some = r.draw(n.validators, r.pick([1, n.f, n.f + 1, n.validators.length]));
    await n.kill(some, "record");
    if (r.chance(0.5)) await n.kill(some.slice(0, n.f), r.pick(["old", "wipe"]));
    await r.rest(0, 4);
    await recover(n, r);
  },

  // Every validator but one loses all but its keys.
  async survivor(n, r) {
    await n.kill(r.draw(n.validators, n.validators.length - 1), "everything");
    await r.rest(0, 4);
    await recover(n, r);
    await r.rest(10, 15);
  },

  // The disks of f or f+1 validators fill, at once or by steps, and later have room again.
  async full(n, r) {
    const leaves = r.pick([[0], [MIB, 0], [512 * MIB, 16 * MIB, 0]]);
    await n.withFullDisks(r.draw(n.validators, r.pick([n.f, n.f, n.f + 1])), leaves, () => r.rest(3, 9));
    await recover(n, r);
  },

  // The disks of f or f+1 validators take no write for up to 25 s. Another validator may fail meanwhile.
  async hang(n, r) {
    const [other, ...some] = r.draw(n.validators, 1 + r.pick([n.f, n.f, n.f + 1]));
    await n.withHungDisks(some, () => (r.chance(0.25) ? strike(n, r, [other], GENTLE, 2, 8) : r.rest(2, 25)));
    await recover(n, r);
  },

  // The disks of f or f+1 validators fail every read and write, and come back without what was not synced.
  async eio(n, r) {
    await n.withFailingDisks(r.draw(n.validators, r.pick([n.f, n.f, n.f + 1])), () => r.rest(2, 12));
    await recover(n, r);
  },

  // The cold store is gone or gives other bytes. Meanwhile f validators may restart, and lose their disks too.
  async store(n, r) {
    await n.withBadStore(r.pick(["gone", "wrong"]), async () => {
      await r.rest(2, 6);
      const some = r.draw(n.validators, r.pick([0, n.f, n.f]));
      await n.kill(some, r.pick(["", "wipe"]));
      n.start(some);
      await r.rest(8, 16);
    });
    await recover(n, r);
  },

  // f validators come back with one file spoiled.
  async damage(n, r) {
    await n.kill(r.draw(n.validators, n.f), "damage");
    await r.rest(0, 3);
    await recover(n, r);
  },
};
