package evm

import (
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/signature"
)

// A transaction is of EIP-1559's type, and moves no ether.
type transaction struct {
	fees
	chainID, nonce, gas uint64
	call                Call
}

func (tx *transaction) signed(key *signature.WalletKey) []byte {
	const feeMarketType = 2
	var to []byte
	if tx.call.To != nil {
		to = tx.call.To[:]
	}
	ether, accessList := rlpUint(0), rlpList(nil)
	fields := slices.Concat(rlpUint(tx.chainID), rlpUint(tx.nonce), rlpUint(tx.tip), rlpUint(tx.maxFee), rlpUint(tx.gas),
		rlpBytes(to), ether, rlpBytes(tx.call.Data), accessList)
	sig := key.Sign(signature.Keccak(append([]byte{feeMarketType}, rlpList(fields)...)))
	fields = slices.Concat(fields, rlpNumber(sig[64:]), rlpNumber(sig[:32]), rlpNumber(sig[32:64]))
	return append([]byte{feeMarketType}, rlpList(fields)...)
}

func rlpUint(n uint64) []byte { return rlpNumber(Uint(n).encoded) }

func rlpNumber(bigEndian []byte) []byte { return rlpBytes(new(big.Int).SetBytes(bigEndian).Bytes()) }

func rlpBytes(b []byte) []byte {
	if len(b) == 1 && b[0] < 0x80 {
		return b
	}
	return rlpPrefixed(0x80, b)
}

func rlpList(items []byte) []byte { return rlpPrefixed(0xc0, items) }

func rlpPrefixed(base byte, content []byte) []byte {
	const longestShort = 55
	if len(content) <= longestShort {
		return append([]byte{base + byte(len(content))}, content...)
	}
	length := big.NewInt(int64(len(content))).Bytes()
	return slices.Concat([]byte{base + longestShort + byte(len(length))}, length, content)
}
