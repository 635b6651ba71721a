package eip712

import (
	"encoding/binary"
	"encoding/hex"
	"math"
)

// AppendMsgpack appends a trading action as clients encode it for hashing: with
// its keys in the schema's order, and each integer in its shortest form.
func (m *Message) AppendMsgpack(b []byte) []byte {
	begin := func(keys int) pack { return pack(b).object(1 + keys).text("type").text(string(m.Type)) }
	switch m.Type {
	case Order:
		p := begin(2 + count(m.Builder != nil)).text("orders").items(m).text("grouping").text(Groupings[m.Grouping])
		if m.Builder != nil {
			p = p.text("builder").object(2).text("b").hex(m.Builder.Address[:]).text("f").uint(uint64(m.Builder.Fee))
		}
		return p
	case Cancel, CancelByCloid:
		return begin(1+count(m.Fast)).text("cancels").items(m).flag("f", m.Fast)
	case Modify:
		return begin(2+count(m.Always)).modification(&m.Items[0]).flag("a", m.Always)
	case BatchModify:
		return begin(1+count(m.Always)).text("modifies").items(m).flag("a", m.Always)
	case ScheduleCancel:
		if m.Time != 0 {
			return begin(1).text("time").uint(m.Time)
		}
	case UpdateLeverage:
		return begin(3).text("asset").uint(uint64(m.Asset)).text("isCross").bool(m.Cross).text("leverage").uint(uint64(m.Leverage))
	case UpdateIsolatedMargin:
		return begin(3).text("asset").uint(uint64(m.Asset)).text("isBuy").bool(m.Buy).text("ntli").int(int64(m.Margin))
	case TWAPOrder:
		it := &m.Items[0]
		p := begin(1).text("twap").object(6).text("a").uint(uint64(it.Asset)).text("b").bool(it.Buy)
		p = p.text("s").text(it.Size.String()).text("r").bool(it.ReduceOnly)
		return p.text("m").uint(uint64(m.Minutes)).text("t").bool(m.Randomize)
	case TWAPCancel:
		return begin(2).text("a").uint(uint64(m.Items[0].Asset)).text("t").uint(m.Items[0].Target)
	case CreateSubAccount:
		return begin(1).text("name").text(m.Name)
	case SubAccountModify:
		return begin(2).text("subAccountUser").hex(m.Address[:]).text("name").text(m.Name)
	case SubAccountTransfer:
		p := begin(3).text("subAccountUser").hex(m.Address[:])
		return p.text("isDeposit").bool(m.Deposit).text("usd").int(int64(m.USD))
	case SetReferrer, RegisterReferrer:
		return begin(1).text("code").text(m.Name)
	case CreateVault:
		p := begin(4).text("name").text(m.Name).text("description").text(m.Description)
		return p.text("initialUsd").int(int64(m.USD)).text("nonce").uint(m.Nonce)
	case VaultTransfer:
		p := begin(3).text("vaultAddress").hex(m.Address[:])
		return p.text("isDeposit").bool(m.Deposit).text("usd").int(int64(m.USD))
	case VaultModify:
		p := begin(3).text("vaultAddress").hex(m.Address[:])
		return p.text("allowDeposits").choice(m.AllowDeposits).text("alwaysCloseOnWithdraw").choice(m.AlwaysClose)
	case VaultDistribute:
		return begin(2).text("vaultAddress").hex(m.Address[:]).text("usd").int(int64(m.USD))
	}
	return begin(0)
}

func (p pack) items(m *Message) pack {
	p = p.array(len(m.Items))
	for i := range m.Items {
		switch it := &m.Items[i]; m.Type {
		case Order:
			p = p.order(it)
		case Cancel:
			p = p.object(2).text("a").uint(uint64(it.Asset)).text("o").uint(it.Target)
		case CancelByCloid:
			p = p.object(2).text("asset").uint(uint64(it.Asset)).text("cloid").hex(it.TargetName[:])
		case BatchModify:
			p = p.object(2).modification(it)
		}
	}
	return p
}

func (p pack) modification(it *Item) pack {
	if p = p.text("oid"); it.ByName() {
		p = p.hex(it.TargetName[:])
	} else {
		p = p.uint(it.Target)
	}
	return p.text("order").order(it)
}

func (p pack) order(it *Item) pack {
	p = p.object(6 + count(it.named())).text("a").uint(uint64(it.Asset)).text("b").bool(it.Buy)
	p = p.text("p").text(it.Price.String()).text("s").text(it.Size.String()).text("r").bool(it.ReduceOnly)
	if p = p.text("t").object(1); it.Kind.Triggered() {
		p = p.text("trigger").object(3).text("isMarket").bool(it.Kind.Immediate())
		p = p.text("triggerPx").text(it.TriggerPrice.String()).text("tpsl").text(it.Kind.Purpose())
	} else {
		p = p.text("limit").object(1).text("tif").text(TimesInForce[it.Kind])
	}
	if it.named() {
		p = p.text("c").hex(it.ClientID[:])
	}
	return p
}

func count(present bool) int {
	if present {
		return 1
	}
	return 0
}

// A pack is MessagePack being written. It has only the forms that a Message
// within its bounds needs, since consensus rests on exactly which form is chosen.
type pack []byte

func (p pack) object(keys int) pack { return append(p, 0x80|byte(keys)) }

func (p pack) array(n int) pack {
	if n < 16 {
		return append(p, 0x90|byte(n))
	}
	return binary.BigEndian.AppendUint16(append(p, 0xdc), uint16(n))
}

func (p pack) textOf(n int) pack {
	if n < 32 {
		return append(p, 0xa0|byte(n))
	}
	if n <= math.MaxUint8 {
		return append(p, 0xd9, byte(n))
	}
	return binary.BigEndian.AppendUint16(append(p, 0xda), uint16(n))
}

func (p pack) text(s string) pack { return append(p.textOf(len(s)), s...) }

func (p pack) hex(b []byte) pack { return hex.AppendEncode(append(p.textOf(2+2*len(b)), "0x"...), b) }

func (p pack) bool(v bool) pack { return append(p, 0xc2+byte(count(v))) }

// choice is nil if it is Unchanged.
func (p pack) choice(c Choice) pack {
	if c == Unchanged {
		return append(p, 0xc0)
	}
	return p.bool(c == Yes)
}

// flag is a key that is left out unless it is true.
func (p pack) flag(key string, v bool) pack {
	if !v {
		return p
	}
	return p.text(key).bool(true)
}

func (p pack) uint(n uint64) pack {
	switch {
	case n <= math.MaxInt8:
		return append(p, byte(n))
	case n <= math.MaxUint8:
		return append(p, 0xcc, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(p, 0xcd), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(p, 0xce), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(p, 0xcf), n)
}

func (p pack) int(n int64) pack {
	switch {
	case n >= 0:
		return p.uint(uint64(n))
	case n >= -32:
		return append(p, byte(n))
	case n >= math.MinInt8:
		return append(p, 0xd0, byte(n))
	case n >= math.MinInt16:
		return binary.BigEndian.AppendUint16(append(p, 0xd1), uint16(n))
	case n >= math.MinInt32:
		return binary.BigEndian.AppendUint32(append(p, 0xd2), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(p, 0xd3), uint64(n))
}
