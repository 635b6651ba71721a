// Makes the network that a run's flags and schedules call for.
import fs from "node:fs";
import path from "node:path";
import { Folder } from "./faults/folder.mjs";
import { enlist, pardon } from "./faults/liars.mjs";
import { moveKeyToSigner } from "./faults/signer.mjs";
import { Volume } from "./faults/volume.mjs";
import { makeNetwork } from "./network.mjs";
import { needs } from "./schedules.mjs";
import { NOTICE_BLOCKS } from "./schedules/decrees.mjs";
import { SECONDS_TO_THE_HOUR } from "./schedules/pay.mjs";

// coldStore makes a folder that all validators share, beyond the reach of their disks' faults, and gives the settings that name it.
function coldStore(location, localBlocks) {
  fs.mkdirSync(location);
  return { location: `'${location}'`, local_blocks: localBlocks };
}

// setUp adds each process to `processes` before there is anything of it to clean up.
export async function setUp(flags, folder, accounts, random, processes) {
  const count = Number(flags.validators);
  const everyone = [...Array(count).keys()];
  const keepBlocks = Number(flags["keep-blocks"]);
  const localBlocks = Number(flags["local-blocks"]);
  const store = `${folder}-store`;
  const port = Number(process.env.STORM_PORT ?? 14100);
  const { decrees, liars, pardons, pay, signers, volumes } = needs(flags);
  const network = await makeNetwork({
    binary: path.resolve(process.env.HALYARD ?? "bin/halyard"),
    folder,
    port,
    count,
    chainID: keepBlocks || localBlocks ? "devnet-storm" : "storm", // only a devnet may keep so few blocks that a run drops any
    roundTrip: flags["round-trip"],
    custodian: accounts.custodian.key.toString("hex"),
    funds: accounts.all.map((a) => [a.address, a.dollars]),
    relayed: true,
    settings: {
      state_sync_after: flags["sync-after"],
      keep_blocks: keepBlocks,
      ...(localBlocks && coldStore(store, localBlocks)),
    },
    upstreams: Array.from({ length: Number(flags.observers) }, (_, k) => random.draw(everyone, 1 + (k % 3))),
    editGenesis(genesis, validators) {
      genesis.markets.length = 3;
      genesis.rules.funding_interval_us = flags.funding ? 10e6 : intervalWithNoPaymentSoon();
      genesis.rules.funding_period_us = flags.funding ? 80e6 : 86_400e6;
      if (decrees) genesis.rules.decree_notice_blocks = NOTICE_BLOCKS;
      if (pay) genesis.time = new Date(Date.now() - (3600 - SECONDS_TO_THE_HOUR) * 1000).toISOString();
      if (flags.funding) genesis.rules.impact_value = "500";
      const labBinary = path.resolve(process.env.HALYARD_LAB ?? "bin/halyard-lab");
      if (liars) enlist(random.draw(validators, Math.floor((count - 1) / 3)), labBinary, genesis);
      if (pardons) pardon(validators, labBinary);
    },
  });
  network.links({ delayMs: Number(flags.delay) });
  processes.push(...network.validators, ...network.observers);
  for (const v of network.validators) {
    if (signers && !v.liar) {
      v.signer = moveKeyToSigner(v, port + 250 + v.index);
      processes.push(v.signer);
    }
    v.disk = volumes ? new Volume(v) : new Folder(v);
    if (!volumes) continue;
    v.memory = `${v.home}-memory`; // which no fault of the volume may touch
    await v.disk.create();
    v.mayBeInDoubt = true;
  }
  return { ...network, store };
}

// Funding falls due at multiples of its interval from the Unix epoch. This is an interval whose next one is half a day away.
function intervalWithNoPaymentSoon() {
  let seconds = 86_400;
  while (seconds - ((Date.now() / 1000) % seconds) < 43_200) seconds--;
  return seconds * 1e6;
}
