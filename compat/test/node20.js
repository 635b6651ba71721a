// @nktkas/hyperliquid asks for Node 22, and Halyard only for Node 20. These are the two things of 22's that it uses.

import WebSocket from "ws";

globalThis.WebSocket ??= WebSocket;

Promise.withResolvers ??= () => {
  const settlers = {};
  const promise = new Promise((resolve, reject) => Object.assign(settlers, { resolve, reject }));
  return { promise, ...settlers };
};
