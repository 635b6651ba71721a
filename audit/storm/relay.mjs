// The links between nodes, as a process of its own. A cut link holds its bytes in silence. When it heals, its connections
// are either closed, or go on with all that they held, as TCP does after a short outage.
//
// Its parent sends it `routes` once, and then any of: `delayMs`, for every link; `slow`, the nodes whose links take
// `slowMs` more; and `cut`, the pairs of nodes to part, on every port or only on the one that `port` names.
import net from "node:net";

let cut = new Set(),
  cutPort,
  slow = [],
  slowMs = 0,
  delayMs = 0;
const open = new Set(),
  keyOf = ({ from, to }) => `${Math.min(from, to)}-${Math.max(from, to)}`;

const isCut = (route) => cut.has(keyOf(route)) && (!cutPort || cutPort === route.name);
const delayOf = (route) => delayMs + (slow.includes(route.from) || slow.includes(route.to) ? slowMs : 0);

// delayLine gives a function that puts off each act by the route's delay, and keeps their order when the delay changes.
function delayLine(route) {
  const waiting = [];
  const drain = () => {
    while (waiting.length && waiting[0].due <= Date.now()) waiting.shift().act();
    if (waiting.length) setTimeout(drain, waiting[0].due - Date.now());
  };
  return (act) => {
    waiting.push({ act, due: Date.now() + delayOf(route) });
    if (waiting.length === 1) drain();
  };
}

function join(route, near) {
  const link = { route, sockets: [near], held: false, dialled: false };
  const close = () => {
    open.delete(link);
    link.sockets.forEach((s) => s.destroy());
  };
  const later = delayLine(route);
  const ended = () => {
    link.ended = true;
    if (!link.held) later(close);
  };
  const carry = (from, to) => from.setNoDelay().on("data", (chunk) => later(() => to.write(chunk)));
  link.close = close;
  link.hold = () => {
    link.held = true;
    link.sockets.forEach((s) => s.pause());
  };
  link.release = () => {
    link.held = false;
    if (link.ended) return close();
    if (!link.dialled) {
      const far = net.connect(route.target, "127.0.0.1").on("error", ended).on("close", ended);
      link.dialled = true;
      link.sockets.push(far);
      carry(near, far);
      carry(far, near);
    }
    link.sockets.forEach((s) => s.resume());
  };
  near.on("error", ended).on("close", ended);
  open.add(link);
  if (isCut(link.route)) link.hold();
  else link.release();
}

process
  .on("disconnect", () => process.exit())
  .on("message", async (message) => {
    delayMs = message.delayMs ?? delayMs;
    slow = message.slow ?? slow;
    slowMs = message.slowMs ?? slowMs;
    if (message.routes) {
      await Promise.all(
        message.routes.map(
          (route) =>
            new Promise((resolve) =>
              net.createServer({ pauseOnConnect: true }, (s) => join(route, s)).listen(route.port, "127.0.0.1", resolve),
            ),
        ),
      );
      process.send("listening");
    }
    if (!message.cut) return;
    cut = new Set(message.cut.map(([from, to]) => keyOf({ from, to })));
    cutPort = message.port;
    for (const link of open) {
      if (isCut(link.route)) link.hold();
      else if (link.held) message.close ? link.close() : link.release();
    }
  });
