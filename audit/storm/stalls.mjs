// Measures the stalls of the machine itself, so that no node has to be believed about them.
// A thread of its own syncs a small file at every beat, and reports each beat that ends late.
import fs from "node:fs";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";

const BEAT_MS = 100;
const LEAST_STALL_MS = 50;

// watchStalls adds each stall to a list, as a span of time. The file must be on the nodes' disk.
export function watchStalls(file, stalls) {
  const workerData = fs.openSync(file, "w");
  new Worker(new URL(import.meta.url), { workerData }).on("message", (stall) => stalls.push(stall)).unref();
}

function beat(descriptor, due) {
  fs.writeSync(descriptor, `${due}`, 0);
  fs.fsyncSync(descriptor);
  const now = Date.now();
  if (now - due >= LEAST_STALL_MS) parentPort.postMessage({ from: due, to: now });
  setTimeout(beat, BEAT_MS, descriptor, now + BEAT_MS);
}

if (!isMainThread) beat(workerData, Date.now());
