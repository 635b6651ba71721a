package ledger

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Keyring answers about one account's keys as its Trader would. A block may ask that of
// a million accounts, so it makes no Trader, and allocates nothing.
type Keyring struct {
	address unit.Address
	now     unit.Time
	account *Account // or nil, if there is none
	room    Account
}

// ReadKeys makes k the Keyring of an account as it stands. It may be called wherever Trader may.
func (d *Draft) ReadKeys(address unit.Address, k *Keyring) *Keyring {
	k.address, k.now = address, d.time
	if t := d.knownTrader(&address); t != nil {
		k.account = &t.own
	} else {
		k.account = d.accounts.peek(address, &k.room)
	}
	return k
}

// MayTrade is Trader.MayTrade, or false if there is no such account.
func (k *Keyring) MayTrade(signer unit.Address) bool {
	return k.account != nil && k.account.mayTrade(k.address, signer, k.now)
}

// NextExpiry is Trader.NextKeyExpiry, or zero if there is no such account.
func (k *Keyring) NextExpiry() unit.Time {
	if k.account == nil {
		return 0
	}
	return k.account.nextKeyExpiry(k.now)
}

// Heeded is Trader.Heeds as of the last block. Any goroutine may call it.
func (d *Draft) Heeded(seal *envelope.Seal) bool {
	account, _ := d.parent.Account(seal.Account)
	return authorize(account, &d.parent.wallets, seal, envelope.Cancel, d.parent.Time()) == refusal.None
}

// MayTrade reports whether signer may trade for an account at that time, unless a later block changes its keys.
func (s *State) MayTrade(address, signer unit.Address, at unit.Time) bool {
	account, exists := s.Account(address)
	return exists && account.mayTrade(address, signer, at)
}
