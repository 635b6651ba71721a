// Measures the stalls of this machine's processors and disk, so that no validator has to be believed about them.

import { Worker } from "node:worker_threads";

/** It has a thread of its own, since the tests block theirs on each command. */
const BEAT = `
  const fs = require("node:fs");
  const { parentPort, workerData: file } = require("node:worker_threads");
  let last = Date.now();
  setInterval(() => {
    const descriptor = fs.openSync(file, "w");
    fs.writeSync(descriptor, String(last));
    fs.fsyncSync(descriptor);
    fs.closeSync(descriptor);
    const from = last;
    last = Date.now();
    if (last - from > 250) parentPort.postMessage({ from, to: last });
  }, 100);
`;

/** Syncs a file ten times a second, and notes each beat that takes over a quarter of a second. */
export function watchStalls(file: string) {
  const stalls: { from: number; to: number }[] = [];
  const worker = new Worker(BEAT, { eval: true, execArgv: [], workerData: file }).on("message", (stall) => stalls.push(stall));
  return {
    anyBetween: (from: number, to: number) => stalls.some((stall) => stall.from < to && stall.to > from),
    stop: () => worker.terminate(),
  };
}
