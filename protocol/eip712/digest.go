package eip712

import (
	"encoding/binary"
	"sync"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A word is one member of an EIP-712 struct, encoded.
type word = [32]byte

const tradingChainID = 1337

var (
	domainType    = text("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)")
	tradingDomain = domain("Exchange", tradingChainID)
	agentType     = text("Agent(string source,bytes32 connectionId)")
)

// stockSources are the hashes of the sources that nearly all trading actions are signed for.
var stockSources = map[string]word{"a": text("a"), "b": text("b")}

// spareBuffers hold bytes while they are hashed. A validator hashes tens of thousands of messages a second.
var spareBuffers = sync.Pool{New: func() any { return new([]byte) }}

// hashOf is the hash of what write appends.
func hashOf(write func([]byte) []byte) word {
	buffer := spareBuffers.Get().(*[]byte)
	*buffer = write((*buffer)[:0])
	hash := signature.Keccak(*buffer)
	spareBuffers.Put(buffer)
	return hash
}

// Digest is the hash that the trader's key signs.
func (m *Message) Digest() [32]byte {
	if m.Type.ByOwner() {
		return digest(domain("HyperliquidSignTransaction", m.ChainID), m.accountStruct())
	}
	source, isStock := stockSources[m.Domain]
	if !isStock {
		source = text(m.Domain)
	}
	return digest(tradingDomain, hashWords(agentType, source, m.ConnectionID()))
}

// ConnectionID is the hash of all of a trading action but its Domain.
func (m *Message) ConnectionID() [32]byte { return hashOf(m.appendConnection) }

func (m *Message) appendConnection(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(m.AppendMsgpack(b), m.Nonce)
	if m.Vault == nil {
		b = append(b, 0)
	} else {
		b = append(append(b, 1), m.Vault[:]...)
	}
	if m.ExpiresAfter != 0 {
		b = binary.BigEndian.AppendUint64(append(b, 0), m.ExpiresAfter)
	}
	return b
}

func (m *Message) accountStruct() word {
	const payment = "string destination,string amount,uint64 time"
	const forVault = "string vault,string amount,uint64 time"
	hash := func(name, members string, first, second word) word {
		kind := text("HyperliquidTransaction:" + name + "(string hyperliquidChain," + members + ")")
		return hashWords(kind, text(m.Domain), first, second, number(m.Nonce))
	}
	switch m.Type {
	case USDSend:
		return hash("UsdSend", payment, text(m.Destination), text(m.Amount))
	case Withdraw:
		return hash("Withdraw", payment, text(m.Destination), text(m.Amount))
	case VaultDeposit:
		return hash("VaultDeposit", forVault, text(m.Destination), text(m.Amount))
	case VaultWithdraw:
		return hash("VaultWithdraw", forVault, text(m.Destination), text(m.Amount))
	case ApproveAgent:
		return hash("ApproveAgent", "address agentAddress,string agentName,uint64 nonce", address(m.Address), text(m.Name))
	default:
		return hash("ApproveBuilderFee", "string maxFeeRate,address builder,uint64 nonce", text(m.Amount), address(m.Address))
	}
}

func domain(name string, chainID uint64) word {
	return hashWords(domainType, text(name), text("1"), number(chainID), address(unit.Address{}))
}

func digest(domain, message word) word {
	return hashOf(func(b []byte) []byte {
		b = append(b, 0x19, 0x01)
		b = append(b, domain[:]...)
		return append(b, message[:]...)
	})
}

func hashWords(words ...word) word {
	return hashOf(func(b []byte) []byte {
		for i := range words {
			b = append(b, words[i][:]...)
		}
		return b
	})
}

func text(s string) word { return signature.Keccak([]byte(s)) }

func number(n uint64) (w word) {
	binary.BigEndian.PutUint64(w[len(w)-8:], n)
	return w
}

func address(a unit.Address) (w word) {
	copy(w[len(w)-len(a):], a[:])
	return w
}
