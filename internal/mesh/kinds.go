package mesh

import "fmt"

// Kind says which handler a message is for. Every kind is numbered here, so that
// two protocols cannot claim one number and a test rig can list them all.
//
// Releases share these numbers, so a new kind goes last, and one that is no longer sent keeps its place. A test holds them.
type Kind byte

// The kinds of message. Each comment says which connection carries the kind.
const (
	// KindNone is never handled.
	KindNone Kind = iota

	// Package gossip spreads the lanes.
	KindPush    // orders: a batch, from its origin as it is sealed
	KindRelay   // orders: a batch that was pulled, or that a witness passes on
	KindServed  // orders: the end of the answer to a pull
	KindAdvert  // control: how much of each lane the sender holds
	KindPull    // control: a request for batches
	KindForks   // control: proofs that lanes have forked
	KindEntrust // orders: a batch of a busy lane, and the peers to which its origin wants it forwarded
	KindForward // orders: a batch, from the relay to which it was entrusted
	KindMissed  // control: word to an origin that its batch had to be pulled

	// Package witness has a cut matched before its block is proposed.
	_           // not used
	_           // not used
	KindRequest // control: a proposer's request to match a cut
	_           // not used
	_           // not used
	_           // not used
	_           // not used
	_           // not used

	// The packages under catchup fetch a book, a ledger, and the records of past blocks.
	KindWant         // control: a request for a snapshot of the book
	KindOffer        // control: the answer to a want
	KindGet          // control: a request for one chunk of a snapshot
	KindChunk        // orders: the answer to a get
	KindBookless     // control: the sender's signed consent to reset the book
	KindLedgerWant   // control: as KindWant, for the ledger
	KindLedgerOffer  // control: as KindOffer, for the ledger
	KindLedgerGet    // control: as KindGet, for the ledger
	KindLedgerChunk  // orders: as KindChunk, for the ledger
	KindGetPage      // control: a request for the records of past blocks
	KindPage         // orders: the answer to that request
	KindObserverWant // control: as KindWant, on behalf of the sender's observers
	KindAttestation  // control: the answer to that, which is signed
	KindCertified    // control: checkpoints that the sender holds and f+1 have signed
	KindAnchor       // control: the sender's signature of its newest anchor
	KindCopyOffer    // control: an answer to a want, from a validator whose book can be checked by itself
	KindCopyGet      // control: as KindGet, for a copy of that book
	KindCopyChunk    // orders: as KindChunk, for a copy of that book

	// Package census reports on validators.
	_            // not used
	KindBulletin // control: how the sender is doing

	// Package outcomes serves a validator whose book trails.
	KindAskStatements // control: a request for the statements of one block
	KindNoStatements  // control: a refusal of that request
	KindStatements    // annex: the statements

	// Package readindex confirms that a validator has the newest block.
	KindAskPrecommitted // control: a request for the highest block that the receiver has precommitted
	KindPrecommitted    // control: the answer to that request

	_ // These two gathered the validators' word on blocks of protocol 1.
	_

	// Package vouch gets what no block proves, on the word of a third of the power.
	KindAskVouch // control: a request for an answer, or for its hash
	KindVouch    // orders: the reply

	// Package detour takes orders round a connection that is late or cut.
	KindDetour // control: a request for an echo, which says whether the sender wants its orders through the annex
	KindEcho   // orders: the answer to that

	// Package gossip also says which batches are safe from later takers; see package floor.
	KindClaims // orders: the sender's claims and floors in every lane

	// Package witness also spares a validator whose own match is late the wait for prevotes.
	KindTrailing // control: a request for words
	KindWord     // control: the header of a block that the sender has witnessed
	KindAskBody  // control: a request for that block's body
	KindBody     // control: the answer to that

	// Package booksync also fetches what a book needs of the blocks since a snapshot.
	KindGetSteps // control: a request for the headers, cuts and usage of some blocks
	KindSteps    // orders: the answer to that

	kindsEnd
)

var kindNames = [kindsEnd]string{
	KindNone:          "none",
	KindPush:          "push",
	KindRelay:         "relay",
	KindServed:        "served",
	KindAdvert:        "advert",
	KindPull:          "pull",
	KindForks:         "forks",
	KindEntrust:       "entrust",
	KindForward:       "forward",
	KindMissed:        "missed",
	KindRequest:       "request",
	KindWant:          "want",
	KindOffer:         "offer",
	KindGet:           "get",
	KindChunk:         "chunk",
	KindBookless:      "bookless",
	KindLedgerWant:    "ledger-want",
	KindLedgerOffer:   "ledger-offer",
	KindLedgerGet:     "ledger-get",
	KindLedgerChunk:   "ledger-chunk",
	KindGetPage:       "get-page",
	KindPage:          "page",
	KindObserverWant:  "observer-want",
	KindAttestation:   "attestation",
	KindCertified:     "certified",
	KindAnchor:        "anchor",
	KindCopyOffer:     "copy-offer",
	KindCopyGet:       "copy-get",
	KindCopyChunk:     "copy-chunk",
	KindBulletin:      "bulletin",
	KindAskStatements: "ask-statements",
	KindNoStatements:  "no-statements",
	KindStatements:    "statements",

	KindAskPrecommitted: "ask_precommitted",
	KindPrecommitted:    "precommitted",
	KindAskVouch:        "ask-vouch",
	KindVouch:           "vouch",
	KindDetour:          "detour",
	KindEcho:            "echo",
	KindClaims:          "claims",
	KindTrailing:        "trailing",
	KindWord:            "word",
	KindAskBody:         "ask-body",
	KindBody:            "body",
	KindGetSteps:        "get-steps",
	KindSteps:           "steps",
}

// Kinds lists every kind that validators send.
func Kinds() []Kind {
	var kinds []Kind
	for kind := KindNone + 1; kind < kindsEnd; kind++ {
		if kindNames[kind] != "" {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

func (k Kind) String() string {
	if k < kindsEnd && kindNames[k] != "" {
		return kindNames[k]
	}
	return fmt.Sprintf("kind-%d", byte(k))
}
