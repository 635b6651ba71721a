// Package remotesigner keeps the consensus key off the validator's machine, by
// CometBFT's remote signing protocol: the validator listens, and a signer dials
// in and signs votes and proposals as it is asked.
//
// Link is the validator's end, and works with any signer of that protocol.
// Serve is the end that `halyard signer` runs.
package remotesigner

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// answerWait is how long a signer that hangs can hold up consensus, once.
	answerWait = 2 * time.Second
	// checkEvery is how often the signer is asked for its key, to see that it is there.
	checkEvery = 250 * time.Millisecond
	// recordCode marks the record of signatures that Serve sends with its key. The protocol has no field for one, so
	// it goes in the place of an error.
	recordCode = 0x68616c
)

var errAway = errors.New("no remote signer is connected")

// ParseAddress splits tcp://HOST:PORT or unix:///PATH.
func ParseAddress(address string) (network, place string, err error) {
	network, place, _ = strings.Cut(address, "://")
	if _, port, _ := net.SplitHostPort(place); network == "tcp" && port != "" || network == "unix" && strings.HasPrefix(place, "/") {
		return network, place, nil
	}
	return "", "", fmt.Errorf("%q is neither tcp://HOST:PORT nor unix:///PATH", address)
}

// LinkConfig describes a validator's end.
type LinkConfig struct {
	Address      string
	ChainID      string
	ConsensusKey unit.Key // the one that the signer must hold
	// Over TCP the ends prove who they are: the validator with NodeKey, and the
	// signer with Identity. A Unix socket is guarded by its permissions.
	NodeKey  ed25519.PrivateKey
	Identity unit.Key
	Logger   *slog.Logger
}

// A Link is safe for concurrent use. While no signer is connected its calls fail
// at once, so the validator goes on following the chain.
type Link struct {
	cfg       LinkConfig
	endpoint  *privval.SignerListenerEndpoint
	client    *privval.SignerClient
	connected atomic.Bool
	hungUp    atomic.Bool // the signer answered the last request to sign by closing the connection
	stop      func() error
}

// Listen waits for a signer in the background, until Close.
func Listen(cfg LinkConfig) (*Link, error) {
	listener, err := listen(cfg)
	if err != nil {
		return nil, err
	}
	endpoint := privval.NewSignerListenerEndpoint(cmtlog.NewNopLogger(), listener, privval.SignerListenerEndpointTimeoutReadWrite(answerWait))
	client, err := privval.NewSignerClient(endpoint, cfg.ChainID)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	l := &Link{cfg: cfg, endpoint: endpoint, client: client, stop: func() error { cancel(); return endpoint.Stop() }}
	go l.watch(ctx)
	return l, nil
}

// Close may take a few seconds if no signer is connected.
func (l *Link) Close() error { return l.stop() }

// Connected reports whether a signer with the right key is answering.
func (l *Link) Connected() bool { return l.connected.Load() }

func (l *Link) watch(ctx context.Context) {
	for ; ctx.Err() == nil; _ = watch.Sleep(ctx, checkEvery) {
		_, err := l.Record()
		switch {
		case ctx.Err() != nil, errors.Is(err, privval.ErrConnectionTimeout) && !l.Connected():
		case err != nil:
			l.drop(err)
		case !l.connected.Swap(true):
			l.cfg.Logger.Info("the remote signer is connected")
		}
	}
}

// Record checks the signer's key, and returns what the signer has on record. A signer other than Serve shows none,
// which is given as a record that may lack anything.
func (l *Link) Record() (signrecord.Record, error) {
	request := &privvalproto.Message_PubKeyRequest{PubKeyRequest: &privvalproto.PubKeyRequest{ChainId: l.cfg.ChainID}}
	message, err := l.endpoint.SendRequest(privvalproto.Message{Sum: request})
	if err != nil {
		return signrecord.Record{}, err
	}
	response := message.GetPubKeyResponse()
	switch {
	case response == nil:
		err = errors.New("it did not answer with its key")
	case response.Error != nil && response.Error.Code != recordCode:
		err = errors.New(response.Error.Description)
	case !bytes.Equal(response.PubKey.GetEd25519(), l.cfg.ConsensusKey[:]):
		err = fmt.Errorf("it holds the key %x, and genesis has %v", response.PubKey.GetEd25519(), l.cfg.ConsensusKey)
	case response.Error != nil:
		return signrecord.Unmarshal([]byte(response.Error.Description))
	}
	return signrecord.Record{ForgotTo: signrecord.Unknown}, err
}

func (l *Link) drop(why error) {
	l.connected.Store(false)
	l.cfg.Logger.Warn("dropping the remote signer", "err", why)
	_ = l.client.Close() // cannot fail
}

// SignVote sets the vote's signature, and its timestamp if the signer has signed
// it before. The signer can change nothing else.
func (l *Link) SignVote(vote *cmtproto.Vote) error {
	answer := *vote
	return l.sign(func() error { return l.client.SignVote(l.cfg.ChainID, &answer) }, func() (message, sig []byte) {
		vote.Timestamp, vote.Signature = answer.Timestamp, answer.Signature
		return types.VoteSignBytes(l.cfg.ChainID, vote), vote.Signature
	})
}

// SignProposal is as SignVote.
func (l *Link) SignProposal(proposal *cmtproto.Proposal) error {
	answer := *proposal
	return l.sign(func() error { return l.client.SignProposal(l.cfg.ChainID, &answer) }, func() (message, sig []byte) {
		proposal.Timestamp, proposal.Signature = answer.Timestamp, answer.Signature
		return types.ProposalSignBytes(l.cfg.ChainID, proposal), proposal.Signature
	})
}

// sign drops the connection after any failure but the signer's own refusal.
func (l *Link) sign(ask func() error, take func() (message, sig []byte)) error {
	if !l.Connected() {
		if l.hungUp.Load() {
			return fmt.Errorf("%w: %w", signrecord.ErrRefused, errAway)
		}
		return errAway
	}
	err := ask()
	if _, refused := errors.AsType[*privval.RemoteSignerError](err); refused {
		return fmt.Errorf("%w: %w", signrecord.ErrRefused, err)
	}
	if err == nil {
		if message, sig := take(); len(sig) != ed25519.SignatureSize || !signature.Verify(l.cfg.ConsensusKey, message, signature.Signature(sig)) {
			err = errors.New("its signature is not valid")
		}
	}
	if errors.Is(err, io.EOF) { // This is how TMKMS refuses a step before its last.
		err = fmt.Errorf("%w: it closed the connection when asked to; its own log may say why", signrecord.ErrRefused)
	}
	l.hungUp.Store(errors.Is(err, signrecord.ErrRefused))
	if err != nil {
		l.drop(err)
	}
	return err
}

func listen(cfg LinkConfig) (net.Listener, error) {
	network, place, err := ParseAddress(cfg.Address)
	if err != nil {
		return nil, err
	}
	if network == "unix" {
		removeStaleSocket(place)
	}
	listener, err := net.Listen(network, place)
	if err != nil {
		return nil, err
	}
	// A listener's connections set their own deadline at each read, over the endpoint's.
	if network == "unix" {
		local := privval.NewUnixListener(listener)
		privval.UnixListenerTimeoutReadWrite(answerWait)(local)
		return local, nil
	}
	remote := privval.NewTCPListener(listener, cmted25519.PrivKey(cfg.NodeKey))
	privval.TCPListenerTimeoutReadWrite(answerWait)(remote)
	return pinned{remote, cfg}, nil
}

// removeStaleSocket clears what a validator that crashed has left.
func removeStaleSocket(path string) {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return
	}
	if live, err := net.Dial("unix", path); err == nil {
		live.Close()
		return
	}
	_ = os.Remove(path) // if it stays, Listen says so
}

// pinned admits only the signer. CometBFT's listener admits anyone, and has room for one.
type pinned struct {
	*privval.TCPListener
	cfg LinkConfig
}

func (p pinned) Accept() (net.Conn, error) {
	c, err := p.TCPListener.Accept()
	if err != nil {
		return nil, err
	}
	if err := expect(c, p.cfg.Identity); err != nil {
		p.cfg.Logger.Warn("refusing a remote signer: if it is yours, set signer.identity", "from", c.RemoteAddr(), "err", err)
		return nil, err
	}
	return c, nil
}

// expect closes an encrypted connection unless its far end holds that key.
func expect(c net.Conn, want unit.Key) error {
	if secret, ok := c.(*conn.SecretConnection); ok && !bytes.Equal(secret.RemotePubKey().Bytes(), want[:]) {
		c.Close()
		return fmt.Errorf("its identity is %x, not %v", secret.RemotePubKey().Bytes(), want)
	}
	return nil
}
