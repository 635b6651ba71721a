package bridge

import (
	"context"
	"crypto"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/halyard-exchange/halyard/client/keyfile"
)

// A notary lets so many messages wait, and remembers so many signatures.
const notaryQueue, notaryMemory = 1 << 11, 1 << 15

// A notary signs each message once, in the order asked, and goes on when the asker has left. A key in a token makes only a few
// signatures a second, so one that signed for each request anew would never finish any.
type notary struct {
	key     crypto.Signer
	waiting chan *deed
	mu      sync.Mutex // makes looking for a deed and adding it one step
	deeds   *lru.Cache[string, *deed]
}

// A deed is a message that has been asked for.
type deed struct {
	message   string
	done      chan struct{}
	signature []byte // set before done is closed; nil if signing failed
}

func newNotary(key crypto.Signer) *notary {
	deeds, _ := lru.New[string, *deed](notaryMemory) // the size is positive
	return &notary{key: key, waiting: make(chan *deed, notaryQueue), deeds: deeds}
}

// ask returns at once. Its result is nil if too many wait.
func (n *notary) ask(message []byte) *deed {
	n.mu.Lock()
	defer n.mu.Unlock()
	if d, isKnown := n.deeds.Get(string(message)); isKnown {
		return d
	}
	d := &deed{message: string(message), done: make(chan struct{})}
	select {
	case n.waiting <- d:
		n.deeds.Add(d.message, d)
		return d
	default:
		return nil
	}
}

// await gives the signature if it is ready before ctx ends, and otherwise nil. d may be nil.
func (d *deed) await(ctx context.Context) []byte {
	if d == nil {
		return nil
	}
	select {
	case <-d.done:
	case <-ctx.Done():
	}
	select {
	case <-d.done:
		return d.signature
	default:
		return nil
	}
}

// work signs until ctx ends. A message that the key fails to sign can be asked for again.
func (n *notary) work(ctx context.Context, failed func(error)) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case d := <-n.waiting:
			if sig, err := keyfile.Sign(n.key, []byte(d.message)); err == nil {
				d.signature = sig[:]
			} else {
				n.mu.Lock()
				n.deeds.Remove(d.message)
				n.mu.Unlock()
				failed(err)
			}
			close(d.done)
		}
	}
}
