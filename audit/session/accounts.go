package session

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// A signer has a native key or a wallet, and not both.
type signer struct {
	key    *wire.Key
	wallet *wire.Wallet
}

func newSigner(secret [32]byte, wallet bool) signer {
	if wallet {
		return signer{wallet: new(wire.NewWallet(secret))}
	}
	return signer{key: new(wire.NewKey(secret))}
}

func freshSigner(wallet bool) signer { return newSigner(sha256.Sum256([]byte(rand.Text())), wallet) }

func (k signer) address() wire.Address {
	if k.wallet != nil {
		return k.wallet.Address()
	}
	return k.key.Address()
}

type account struct {
	signer
	mu   sync.Mutex
	last int64 // the millisecond of its last nonce
}

// nonce gives a millisecond that the account has not used, so no two of its IDs are the same.
func (a *account) nonce() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last = max(a.last+1, now()/1000)
	return a.last
}

// secret is as docs/lab.md#guests gives it.
func (s *session) secret(role string, n int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "halyard-lab/%d/%s/%d", s.Seed, role, n))
}

func (s *session) openAccounts() {
	for n := range s.Guests {
		a := &account{signer: newSigner(s.secret("guest", n), n%2 == 1)}
		s.accounts, s.addresses = append(s.accounts, a), append(s.addresses, a.address())
		if a.wallet != nil {
			s.wallets = append(s.wallets, a)
		} else {
			s.natives = append(s.natives, a)
		}
	}
}

// A parcel is signed and recorded, and may be sent any number of times.
type parcel struct {
	sentAction
	method  string
	request any
}

type sentAction struct {
	account wire.Address
	id      int64
}

// iocLife and restingLife are how long a wallet's orders last, in microseconds.
const (
	iocLife     = 10 * wire.Million
	restingLife = 28 * 24 * 3600 * wire.Million
)

// sign signs as the account's owner.
func (s *session) sign(a *account, actions ...wire.Action) parcel {
	return s.seal(a.signer, s.genesis.ChainID, record.Signed{Account: a.address(), ID: a.nonce() * 1000, Actions: actions})
}

// signAs signs with another key. If attack is not empty, that key has no right to.
func (s *session) signAs(k signer, attack string, a *account, action wire.Action) parcel {
	return s.seal(k, s.genesis.ChainID, record.Signed{Account: a.address(), ID: a.nonce() * 1000, Actions: []wire.Action{action}, Attack: attack})
}

// seal signs e, whose ID is a whole millisecond. A wallet takes one action, and settles its ID and expiry.
func (s *session) seal(k signer, chain string, e record.Signed) parcel {
	p := parcel{method: "Submit"}
	if e.At, e.Signer, e.Wallet = now(), k.address(), k.wallet != nil; e.Wallet {
		action := &e.Actions[0]
		if action.Expiry = (e.ID + restingLife) / wire.Million * wire.Million; action.TimeInForce == wire.IOC {
			action.Expiry = e.ID + iocLife
		}
		request := k.wallet.Sign(s.market, e.ID/1000, *action)
		p.method, p.request, e.ID = "/exchange", request.Body, request.ID
	} else {
		var envelope []byte
		envelope, e.Signature = k.key.Seal(chain, e.Account, e.ID, e.Actions...)
		e.Fingerprint = wire.Fingerprint(envelope)
		p.request = fields{"envelopes": [][]byte{envelope}}
	}
	p.sentAction = sentAction{e.Account, e.ID}
	s.Record.Add(record.Entry{Signed: &e})
	s.signed.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent[e.Actions[0].Kind] = append(s.sent[e.Actions[0].Kind], p.sentAction)
	return p
}

func (s *session) anySent(kind wire.Kind) sentAction {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.sent[kind]) == 0 {
		return sentAction{s.addresses[0], 1}
	}
	return oneOf(s.sent[kind]...)
}

// send gives a parcel to some random validators, and does not wait for their answers.
func (s *session) send(ctx context.Context, p parcel, copies int) parcel {
	for range copies {
		s.tasks.Go(func() {
			c := s.post(context.WithoutCancel(ctx), s.anyServer(), p.method, p.request)
			c.Account, c.ID = p.account, p.id
			s.Record.Add(record.Entry{Call: c})
		})
	}
	return p
}
