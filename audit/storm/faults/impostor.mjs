// Mock nodes on loopback. Each passes calls on to one of the storm's honest nodes, but for what it forges.
import crypto from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import http2 from "node:http2";
import https from "node:https";
import { buffer } from "node:stream/consumers";
import { base64, field, fields, hex, namedBy, varint } from "../wire.mjs";

const cat = (...parts) => Buffer.concat(parts);

async function listen(server) {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${server.address().port}`;
}

function encodeHandover({ signed_header, next }) {
  const members = next.map(({ key, power }) => field(2, cat(field(1, hex(key)), varint(2, power))));
  return cat(field(1, base64(signed_header)), ...members);
}

const heightOf = (handover) => namedBy(fields(handover)[1][0]).height;

// A FalseAPI serves clients a `forgery`. Asked about the rest of the `past`, it gives the true one, a false one or none.
export class FalseAPI {
  constructor(node) {
    this.node = node;
  }

  // start gives an endpoint for each version of HTTP.
  async start() {
    const serve = async (request, response) => {
      const method = request.url.split("/").at(-1);
      const [status, answer] = await this.answer(method, await buffer(request)).catch(() => [503, "{}"]);
      response.writeHead(status, { "Content-Type": status === 200 ? "application/proto" : "application/json" }).end(answer);
    };
    const [one, two] = await Promise.all([http, http2].map((version) => listen(version.createServer(serve))));
    return { http1: `http://${one}`, http2: `http://${two}` };
  }

  async relay(method, request) {
    const chunks = [];
    const status = await this.node.request(method, "application/proto", request, 10_000, (chunk) => chunks.push(chunk));
    return [status, cat(...chunks)];
  }

  async answer(method, request) {
    const { forgery, past } = this;
    const { receipt, descendants, presentHeight } = forgery;
    // Of two values of one field, the later counts.
    if (presentHeight && method === "GetAccount")
      return [200, cat((await this.relay(method, request))[1], varint(1, presentHeight))];
    if (method === "GetWithdrawal") {
      const proof = [receipt.signed_header, receipt.header, receipt.certificate_hash].map((part, i) =>
        field(i + 1, base64(part)),
      );
      const block = cat(varint(1, namedBy(receipt.signed_header).height), field(12, cat(...proof)));
      return [200, cat(field(2, field(2, base64(receipt.item))), field(3, block))];
    }
    if (receipt && method === "ListHandovers") {
      const trueOnes = past === "true" ? (fields((await this.relay(method, request))[1])[1] ?? []) : [];
      const byHeight = new Map([...trueOnes, ...receipt.handovers.map(encodeHandover)].map((h) => [heightOf(h), h]));
      const wanted = [...byHeight].filter(([height]) => height >= (fields(request)[1]?.[0] ?? 0)).sort(([a], [b]) => a - b);
      return [200, cat(...wanted.map(([, handover]) => field(1, handover)))];
    }
    if (receipt && method === "GetAncestry" && past === "false") {
      const from = fields(request)[2]?.[0] ?? Infinity;
      return [200, cat(...descendants.filter((h) => namedBy(h).height <= from).map((h) => field(1, base64(h))))];
    }
    return past === "true" ? this.relay(method, request) : [503, '{"code":"unavailable"}'];
  }
}

// identity is a new key for TLS. On the follow port a certificate only wraps a key, so this one has nothing else.
function identity() {
  const der = (tag, ...parts) => {
    const body = cat(...parts);
    return cat(Buffer.of(tag, ...(body.length < 128 ? [] : [0x81]), body.length), body);
  };
  const sequence = (...parts) => der(0x30, ...parts);
  const { publicKey, privateKey } = crypto.generateKeyPairSync("ed25519");
  const [serial, ed25519, time] = [der(2, hex("01")), sequence(der(6, hex("2b6570"))), der(0x17, Buffer.from("200101000000Z"))];
  const key = publicKey.export({ format: "der", type: "spki" });
  const signed = sequence(serial, ed25519, sequence(), sequence(time, time), sequence(), key);
  const certificate = sequence(signed, ed25519, der(3, hex("00"), crypto.sign(null, signed, privateKey)));
  return { cert: new crypto.X509Certificate(certificate).toString(), key: privateKey.export({ format: "pem", type: "pkcs8" }) };
}

// A FalseUpstream serves an observer. In every answer it makes its `swaps`, which are pairs of true and false bytes
// of one length, and it refuses the calls whose paths are `withheld`. It counts the `offers` of the first swap.
export class FalseUpstream {
  swaps = [];
  withheld = [];
  offers = 0;

  constructor(validator) {
    this.target = { host: "127.0.0.1", port: validator.followPort, method: "POST" };
  }

  // start gives its address.
  start() {
    const tls = { ...identity(), rejectUnauthorized: false };
    const agent = new https.Agent({ ...tls, keepAlive: true });
    const serve = (request, response) => {
      const onAnswer = (answer) => this.passOn(request.url, answer, response).catch(() => response.destroy());
      const call = https.request({ ...this.target, agent, path: request.url, headers: request.headers }, onAnswer);
      request.pipe(call.on("error", () => response.destroy()));
      response.on("close", () => response.writableEnded || call.destroy());
    };
    return listen(https.createServer(tls, serve));
  }

  async passOn(path, answer, response) {
    if (this.withheld.includes(path)) return response.destroy();
    response.writeHead(answer.statusCode, answer.headers);
    let held = Buffer.alloc(0);
    for await (const chunk of answer) {
      held = cat(held, chunk);
      for (const [i, [truth, lie]] of this.swaps.entries())
        for (let at; (at = held.indexOf(truth)) >= 0; this.offers += i === 0) lie.copy(held, at);
      // The end is held back, since it may be the start of something to swap.
      const safe = Math.max(0, held.length - Math.max(0, ...this.swaps.map(([truth]) => truth.length)));
      response.write(held.subarray(0, safe));
      held = held.subarray(safe);
    }
    response.end(held);
  }
}
