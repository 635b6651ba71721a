// The links between nodes, as a process of its own. A cut link holds its bytes in silence. When it heals, its connections
// are either closed, or go on with all that they held, as TCP does after a short outage.
import net from "node:net";

let cut = new Set(),
  delayMs = 0;
const open = new Set(),
  keyOf = ({ from, to }) => `${Math.min(from, to)}-${Math.max(from, to)}`;

function join(route, near) {
  const link = { key: keyOf(route), sockets: [near], held: false, dialled: false };
  const close = () => {
    open.delete(link);
    link.sockets.forEach((s) => s.destroy());
  };
  const later = (act) => (delayMs ? setTimeout(act, delayMs) : act());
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
  if (cut.has(link.key)) link.hold();
  else link.release();
}

process
  .on("disconnect", () => process.exit())
  .on("message", async (message) => {
    delayMs = message.delayMs ?? delayMs;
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
    for (const link of open) {
      if (cut.has(link.key)) link.hold();
      else if (link.held) message.close ? link.close() : link.release();
    }
  });
