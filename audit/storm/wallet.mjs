// Ethereum keys and Hyperliquid's requests, from protocol/spec/eip712.md ("EIP-712 envelopes"), and a WebSocket. For tests only.
import crypto from "node:crypto";
import http from "node:http";

const cat = (...parts) => Buffer.concat(parts),
  hex = (text) => Buffer.from(text, "hex");
const big = (b) => BigInt(`0x${b.toString("hex")}`),
  word = (n, size = 32) =>
    hex(
      BigInt(n)
        .toString(16)
        .padStart(2 * size, "0"),
    );

const ROUND = [],
  SHIFT = [0],
  PLACE = [0];
for (let round = 0, r = 1; round < 24; round++) {
  let c = 0n;
  for (let j = 0; j < 7; j++) {
    if (r & 1) c |= 1n << BigInt((1 << j) - 1);
    r = ((r << 1) ^ ((r >> 7) * 0x71)) & 255;
  }
  ROUND.push(c);
}
for (let t = 0, x = 1, y = 0; t < 24; t++, [x, y] = [y, (2 * x + 3 * y) % 5]) {
  SHIFT[x + 5 * y] = (((t + 1) * (t + 2)) / 2) % 64;
  PLACE[x + 5 * y] = y + 5 * ((2 * x + 3 * y) % 5);
}
const rotate = (v, n) => BigInt.asUintN(64, v << BigInt(n)) | (v >> BigInt(64 - n));

export function keccak(...parts) {
  const data = cat(...parts.map((p) => Buffer.from(p))),
    padded = Buffer.alloc((Math.floor(data.length / 136) + 1) * 136),
    a = new BigUint64Array(25),
    b = new BigUint64Array(25),
    c = [];
  data.copy(padded);
  padded[data.length] = 1;
  padded[padded.length - 1] |= 128;
  for (let at = 0; at < padded.length; at += 136) {
    for (let i = 0; i < 17; i++) a[i] ^= padded.readBigUInt64LE(at + 8 * i);
    for (const constant of ROUND) {
      for (let x = 0; x < 5; x++) c[x] = a[x] ^ a[x + 5] ^ a[x + 10] ^ a[x + 15] ^ a[x + 20];
      for (let x = 0; x < 5; x++)
        for (let i = x, d = c[(x + 4) % 5] ^ rotate(c[(x + 1) % 5], 1); i < 25; i += 5) b[PLACE[i]] = rotate(a[i] ^ d, SHIFT[i]);
      for (let i = 0; i < 25; i++) {
        const row = i - (i % 5);
        a[i] = b[i] ^ (~b[row + ((i + 1) % 5)] & b[row + ((i + 2) % 5)]);
      }
      a[0] ^= constant;
    }
  }
  return Buffer.from(a.buffer.slice(0, 32));
}

const N = 0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141n,
  curve = crypto.createECDH("secp256k1");
const point = (secret) => {
  curve.setPrivateKey(secret);
  return curve.getPublicKey().subarray(1);
};
function inverse(k) {
  let [a, b, x, y] = [k, N, 1n, 0n];
  while (b) {
    const q = a / b;
    [a, b, x, y] = [b, a - q * b, y, x - q * y];
  }
  return (x + N) % N;
}

export const walletFromSeed = (secret) => ({ wallet: secret, address: keccak(point(secret)).subarray(12).toString("hex") });

function sign(secret, digest) {
  const k = crypto.createHash("sha256").update(cat(secret, digest)).digest(),
    p = point(k),
    r = big(p.subarray(0, 32));
  const s = (inverse(big(k)) * (big(digest) + r * big(secret))) % N,
    high = s > N / 2n;
  return {
    r: `0x${word(r).toString("hex")}`,
    s: `0x${word(high ? N - s : s).toString("hex")}`,
    v: 27 + ((p[63] & 1) ^ Number(high)),
  };
}

function pack(v) {
  if (typeof v === "boolean") return Buffer.of(v ? 0xc3 : 0xc2);
  if (typeof v === "number")
    return v < 128
      ? Buffer.of(v)
      : v < 256
        ? Buffer.of(0xcc, v)
        : v < 65536
          ? cat(Buffer.of(0xcd), word(v, 2))
          : v < 2 ** 32
            ? cat(Buffer.of(0xce), word(v, 4))
            : cat(Buffer.of(0xcf), word(v, 8));
  if (typeof v === "string") return cat(v.length < 32 ? Buffer.of(0xa0 | v.length) : Buffer.of(0xd9, v.length), Buffer.from(v));
  if (Array.isArray(v)) return cat(Buffer.of(0x90 | v.length), ...v.map(pack));
  return cat(Buffer.of(0x80 | Object.keys(v).length), ...Object.entries(v).flat().map(pack));
}

const domain = (name, chain) =>
  keccak(
    keccak("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"),
    keccak(name),
    keccak("1"),
    word(chain),
    word(0),
  );
const TRADING = domain("Exchange", 1337),
  MONEY = domain("HyperliquidSignTransaction", 1),
  AGENT = keccak("Agent(string source,bytes32 connectionId)"),
  SOURCES = { Testnet: keccak("b"), Mainnet: keccak("a") };

// request signs an action, whose keys must be in the order that the protocol hashes. It also gives its first item's ID.
// A payment is signed for the chain payOn, since one for the testnet counts only on a devnet.
export function request(owner, action, nonce, { vault, items = 1, chain = "Testnet", payOn = chain } = {}) {
  let digest;
  if (action.type === "usdSend" || action.type === "withdraw3") {
    Object.assign(action, { hyperliquidChain: payOn, signatureChainId: "0x1", time: nonce });
    const type = keccak(
      `HyperliquidTransaction:${action.type === "usdSend" ? "UsdSend" : "Withdraw"}(string hyperliquidChain,string destination,string amount,uint64 time)`,
    );
    digest = keccak(
      Buffer.of(0x19, 1),
      MONEY,
      keccak(type, keccak(payOn), keccak(action.destination), keccak(action.amount), word(nonce)),
    );
  } else {
    digest = keccak(
      Buffer.of(0x19, 1),
      TRADING,
      keccak(AGENT, SOURCES[chain], keccak(pack(action), word(nonce, 8), vault ? cat(Buffer.of(1), hex(vault)) : Buffer.of(0))),
    );
  }
  const draw = (digest.readUInt32BE(0) ^ hex(owner.address).readUInt32BE(0)) >>> 0;
  const offset = ["cancel", "cancelByCloid", "scheduleCancel", "noop", "twapCancel"].includes(action.type)
    ? 700 + (draw % (301 - items))
    : draw % (701 - items);
  return {
    id: nonce * 1000 + offset,
    body: { action, nonce, signature: sign(owner.wallet, digest), ...(vault && { vaultAddress: `0x${vault}` }) },
  };
}

// openSocket resolves to {send, close, closed}. A string is sent as text, and a Buffer as a binary message.
// `closed` resolves to "left" if this end hung up first, and otherwise to "closed".
export function openSocket(port, path, onMessage) {
  return new Promise((resolve, reject) => {
    const headers = {
      Connection: "Upgrade",
      Upgrade: "websocket",
      "Sec-WebSocket-Version": 13,
      "Sec-WebSocket-Key": crypto.randomBytes(16).toString("base64"),
    };
    const call = http.get({ host: "127.0.0.1", port, path, headers, agent: false, timeout: 2000 });
    call
      .on("timeout", () => call.destroy(new Error("timeout")))
      .on("error", reject)
      .on("response", (r) => {
        r.resume();
        reject(new Error(`HTTP ${r.statusCode}`));
      });
    call.on("upgrade", (_, socket, head) => {
      let held = Buffer.alloc(0),
        parts = [];
      const write = (code, b) =>
        socket.write(
          cat(
            b.length < 126 ? Buffer.of(128 | code, 128 | b.length) : cat(Buffer.of(128 | code, 254), word(b.length, 2)),
            Buffer.alloc(4),
            b,
          ),
        );
      const read = (chunk) => {
        for (held = cat(held, chunk); held.length >= 2;) {
          const short = held[1] & 127,
            at = short === 126 ? 4 : short === 127 ? 10 : 2;
          if (held.length < at) return;
          const end = at + (at === 2 ? short : Number(big(held.subarray(2, at))));
          if (held.length < end) return;
          const code = held[0] & 15,
            last = held[0] & 128,
            body = held.subarray(at, end);
          held = held.subarray(end);
          if (code === 8) return socket.destroy();
          if (code === 9) write(10, body);
          else if (code < 8 && parts.push(body) && last) {
            onMessage(cat(...parts));
            parts = [];
          }
        }
      };
      socket
        .setTimeout(0)
        .setNoDelay()
        .on("error", () => {})
        .on("data", read);
      let isLeft = false;
      resolve({
        send: (m) => write(typeof m === "string" ? 1 : 2, Buffer.from(m)),
        close() {
          isLeft ||= !socket.destroyed;
          socket.destroy();
        },
        closed: new Promise((done) => socket.on("close", () => done(isLeft ? "left" : "closed"))),
      });
      read(head);
    });
  });
}
