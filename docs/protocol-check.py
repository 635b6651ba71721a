#!/usr/bin/env python3
"""The protocol of docs/api in a second language, checked against its vectors and proofs.

It shares no code with Halyard or CometBFT, and can seed a client.
Needs `pip install cryptography`. Run: python3 docs/protocol-check.py
"""
import base64
import hashlib
import io
import json
import pathlib
import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey


def require(condition, what):
    if not condition:
        raise ValueError(what)


def H(b): return hashlib.sha256(b).digest()
def uint(n): return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + uint(n >> 7)
def sint(n): return uint(2 * n if n >= 0 else -2 * n - 1)
def sized(b): return uint(len(b)) + b
def unhex(s): return bytes.fromhex(s.removeprefix("0x"))
def message(purpose, chain_id, content): return sized(purpose.encode()) + sized(chain_id.encode()) + content


def root(items):
    level = [H(b"\0" + item) for item in items]
    while len(level) > 1:
        level = [H(b"\1" + level[i] + level[i + 1]) if i + 1 < len(level) else level[i] for i in range(0, len(level), 2)]
    return level[0]


# Signing

def order(o):
    trigger = o.get("trigger", 0)
    link = [trigger + 4 * o["link"]] if "link" in o else []
    flags = (o["side"] | o["time_in_force"] << 1 | o.get("reduce_only", 0) << 3 | (3 if link else trigger) << 4
             | ("replaces" in o) << 6 | ("client_id" in o) << 7)
    names = "market price size expiry trigger_price slices seconds slippage uneven replaces".split()
    numbers = [o[name] for name in names if name in o]
    return bytes([flags] + link) + b"".join(map(uint, numbers)) + unhex(o.get("client_id", ""))


FIELDS = {
    2: "id", 3: "client_id", 4: "market", 5: "", 6: "deadline", 16: "number to amount attestations",
    17: "amount destination", 18: "to amount", 19: "n amount", 20: "address until", 21: "address",
    22: "market leverage isolated", 23: "market amount",
}
ENCODERS = {  # any other field is a uint
    "deadline": sint, "amount": sint, "until": sint, "client_id": unhex, "to": unhex, "address": unhex,
    "destination": lambda s: sized(s.encode()),
    "attestations": lambda l: uint(len(l)) + b"".join(uint(a["custodian"]) + unhex(a["signature"]) for a in l),
}


def action(a):
    if a["kind"] == 1:
        return uint(1) + order(a)
    return uint(a["kind"]) + b"".join(ENCODERS.get(name, uint)(a[name]) for name in FIELDS[a["kind"]].split())


def envelope(chain_id, key, account, nonce, actions):
    public, numbers = key.public_key().public_bytes_raw(), uint(nonce) + uint(len(actions))
    signature = key.sign(message("halyard/envelope", chain_id, account + numbers + root(actions)))
    start = b"\1" + public if account == H(public)[:20] else b"\2" + public + account
    return start + numbers + signature + b"".join(actions)


# Proofs

def read_uint(r):
    b = r.read(1)[0]
    return b if b < 128 else b & 127 | read_uint(r) << 7


def protobuf(data):
    """Yields the number and value of each field."""
    r = io.BytesIO(data)
    while r.tell() < len(data):
        tag = read_uint(r)
        yield tag >> 3, r.read(read_uint(r)) if tag & 7 == 2 else read_uint(r)


def field(number, value):
    return uint(number << 3) + uint(value) if isinstance(value, int) else uint(number << 3 | 2) + sized(value)


def committed(genesis, signed_header):
    """Step 1. Returns the height and the data hash."""
    signed = dict(protobuf(signed_header))
    header, commit, chain_id = dict(protobuf(signed[1])), dict(protobuf(signed[2])), genesis["chain_id"].encode()
    require(header[2] == chain_id and header[3] == commit[1], "another chain or height")
    items = [header.get(n, b"") if n in (1, 4, 5) else field(1, header[n]) if header.get(n) else b"" for n in range(1, 15)]
    require(root(items) == dict(protobuf(commit[3]))[1], "the commit is another block's")
    absent = {H(unhex(v["key"]))[:20]: v for v in genesis["validators"]}
    vote = field(1, 2) + b"\x11" + struct.pack("<q", commit[1]) + (b"\x19" + struct.pack("<q", commit[2]) if commit.get(2) else b"")
    for s in (dict(protobuf(value)) for number, value in protobuf(signed[2]) if number == 4):
        if s.get(1) == 2:
            key = Ed25519PublicKey.from_public_bytes(unhex(absent.pop(s[2])["key"]))
            key.verify(s[4], sized(vote + field(4, commit[3]) + field(5, s[3]) + field(6, chain_id)))
    require(3 * sum(v["power"] for v in absent.values()) < sum(v["power"] for v in genesis["validators"]), "too few votes")
    return header[3], header[7]


def proved(genesis, name, proof):
    """Steps 2 and 3, for the list of that name. Returns the height and the item."""
    p = {key: value if key == "index" else base64.b64decode(value or "") for key, value in proof.items()}
    height, data_hash = committed(genesis, p["signed_header"])
    r = io.BytesIO(p["header"])
    own_height, _time, _reset, _parent, body, _ledger = read_uint(r), read_uint(r), r.read(1), r.read(32), r.read(32), r.read(32)
    require(own_height == height and root([H(p["header"]), body, p["certificate_hash"]]) == data_hash, "another header")
    list_root, count = {n: (r.read(32), read_uint(r)) for n in ("fills", "withdrawals", "statements")}[name]
    node, index, path = H(b"\0" + p["item"]), p["index"], io.BytesIO(p["path"])
    require(0 <= index < count, "no such index")
    while count > 1:
        if index % 2:
            node = H(b"\1" + path.read(32) + node)
        elif index + 1 < count:
            node = H(b"\1" + node + path.read(32))
        index, count = index // 2, (count + 1) // 2
    require(node == list_root and not path.read(), "no such item")
    return height, p["item"]


if __name__ == "__main__":
    here = pathlib.Path(__file__).parent
    v = json.loads((here / "protocol-vectors.json").read_bytes())
    signer = Ed25519PrivateKey.from_private_bytes(unhex(v["seed"]))
    require(H(b"halyard/subaccount" + unhex(v["address"]) + struct.pack(">H", 258))[:20] == unhex(v["subaccount_258"]), "subaccount")
    encoded = [action(a["fields"]) for a in v["actions"]]
    require([e.hex() for e in encoded] == [a["encoding"] for a in v["actions"]], "actions")
    for e in v["envelopes"]:
        require(envelope(v["chain_id"], signer, unhex(e["account"]), e["nonce"], encoded[:e["count"]]).hex() == e["encoding"], "envelope")
    network = json.loads((here / "protocol-proofs.json").read_bytes())
    for recorded in network["proofs"]:
        proved(network, recorded["list"], recorded["proof"])
    print(f"{len(encoded)} actions, {len(v['envelopes'])} envelopes and {len(network['proofs'])} proofs agree")
