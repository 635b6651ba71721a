package remotesigner

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/base/service"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// silenceLimit is how long a validator, which asks several times a second, may be silent.
	silenceLimit = 5 * time.Second
	// maxRequestBytes is many times the size of a vote or a proposal.
	maxRequestBytes = 16 << 10
	// relearnHeights is how far a validator may have signed beyond the first height at which it signs again, after it
	// has lost its own record too. See package signguard.
	relearnHeights = 2
)

// ServeConfig describes a signer.
type ServeConfig struct {
	Address string // of the validator's Link
	ChainID string
	Key     ed25519.PrivateKey // the consensus key, which is also the signer's identity
	NodeKey unit.Key           // the validator's identity
	Record  string             // the file that holds what the key has signed
	Logger  *slog.Logger
	Service *service.Manager // nil unless systemd has started it
}

// Serve signs for a validator until ctx ends, which is no error, or the record
// cannot be kept. It never signs two things for one step, or an earlier step.
//
// CometBFT's SignerServer is not used, since it does not dial again once the
// validator has closed the connection.
func Serve(ctx context.Context, cfg ServeConfig) error {
	network, place, err := ParseAddress(cfg.Address)
	if err != nil {
		return err
	}
	release, err := signrecord.Claim(cfg.Record)
	if err != nil {
		return err
	}
	defer release()
	record, err := signrecord.Open(cfg.Record, cfg.ChainID)
	if err != nil {
		return err
	}
	if err := record.UseWith(cfg.Key.Public().(ed25519.PublicKey), signrecord.Signer); err != nil {
		return err
	}
	if record.Unmarkable != nil {
		cfg.Logger.Warn("every restart will count as a reboot: set "+signrecord.RuntimeDirVariable+" to a private folder in memory",
			"why", record.Unmarkable)
	}
	if record.Loss != nil {
		cfg.Logger.Warn("the record of signatures cannot be relied on: only the validator's protects the next few heights",
			"file", cfg.Record, "why", record.Loss)
	}
	s := &server{ServeConfig: cfg, record: record}
	cfg.Service.Started(s.probe)
	for last := ""; ctx.Err() == nil; _ = watch.Sleep(ctx, checkEvery) {
		s.pulse.Beat()
		err := s.session(ctx, network, place)
		s.isConnected.Store(false)
		if errors.Is(err, signrecord.ErrNotSaved) {
			return err
		}
		if ctx.Err() == nil && err.Error() != last {
			last = err.Error()
			cfg.Logger.Warn("not connected to the validator; dialling until it answers", "err", err)
		}
	}
	return nil
}

// A server is the types.PrivValidator to which CometBFT's handler of requests turns.
type server struct {
	ServeConfig
	record  *signrecord.File
	unsaved error // the record could not be written

	pulse       service.Pulse
	isConnected atomic.Bool
}

// probe calls the signer stuck once it has outlasted its dial, its handshake and a read. Only its disk can hold it so long.
func (s *server) probe() (status string, isStuck bool) {
	switch {
	case s.pulse.IsStillFor(4 * silenceLimit):
		return "stuck, most likely in writing " + s.Record, true
	case s.isConnected.Load():
		return "signing for " + s.Address, false
	}
	return "dialling " + s.Address, false
}

// session always ends in an error.
func (s *server) session(ctx context.Context, network, place string) error {
	raw, err := (&net.Dialer{Timeout: silenceLimit}).DialContext(ctx, network, place)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	c, err := s.secure(raw, network)
	if err != nil {
		return err
	}
	s.Logger.Info("connected to the validator", "address", s.Address)
	reader, writer := protoio.NewDelimitedReader(c, maxRequestBytes), protoio.NewDelimitedWriter(c)
	s.isConnected.Store(true)
	for {
		s.pulse.Beat()
		_ = c.SetDeadline(time.Now().Add(silenceLimit)) // fails only if closed, as the read will
		var request privvalproto.Message
		if _, err := reader.ReadMsg(&request); err != nil {
			return err
		}
		response, err := s.answer(request)
		if err != nil {
			return err
		}
		if _, err := writer.WriteMsg(&response); err != nil {
			return err
		}
	}
}

func (s *server) secure(raw net.Conn, network string) (net.Conn, error) {
	if network == "unix" {
		return raw, nil
	}
	_ = raw.SetDeadline(time.Now().Add(silenceLimit))
	c, err := conn.MakeSecretConnection(raw, cmted25519.PrivKey(s.Key))
	if err != nil {
		return nil, err
	}
	return c, expect(c, s.NodeKey)
}

// answer returns once any signature in the response is on record durably.
func (s *server) answer(request privvalproto.Message) (privvalproto.Message, error) {
	if !wellFormed(request) {
		return privvalproto.Message{}, errors.New("a malformed request")
	}
	response, err := privval.DefaultValidationRequestHandler(s, request, s.ChainID)
	if s.unsaved != nil {
		return privvalproto.Message{}, s.unsaved
	}
	if err != nil {
		s.Logger.Warn("refusing a request", "err", err) // the response says so too
	}
	if key := response.GetPubKeyResponse(); key != nil && key.Error == nil {
		record, err := s.record.Record().Marshal()
		if err != nil {
			return privvalproto.Message{}, err
		}
		key.Error = &privvalproto.RemoteSignerError{Code: recordCode, Description: string(record)}
	}
	return response, nil
}

func (s *server) GetPubKey() (crypto.PubKey, error) {
	return cmted25519.PrivKey(s.Key).PubKey(), nil
}

func (s *server) SignVote(chainID string, vote *cmtproto.Vote) error {
	return s.finish(s.record.SignVote(vote, func() error {
		vote.Signature = ed25519.Sign(s.Key, types.VoteSignBytes(chainID, vote))
		return nil
	}))
}

func (s *server) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	return s.finish(s.record.SignProposal(proposal, func() error {
		proposal.Signature = ed25519.Sign(s.Key, types.ProposalSignBytes(chainID, proposal))
		return nil
	}))
}

// finish follows each attempt to sign, and returns its error. The first signature after the loss of a record shows
// how far the key had come, since the validator never goes back.
func (s *server) finish(err error) error {
	if record := s.record.Record(); err == nil && record.ForgotTo == signrecord.Unknown {
		err = s.record.SetForgotTo(record.Last().Height + relearnHeights)
	}
	if errors.Is(err, signrecord.ErrNotSaved) {
		s.unsaved = err
	}
	return err
}

// wellFormed excludes the requests at which CometBFT would panic, and extensions, of which no record is kept.
func wellFormed(request privvalproto.Message) bool {
	if asked := request.GetSignVoteRequest(); asked != nil {
		vote := asked.Vote
		return vote != nil && types.IsVoteTypeValid(vote.Type) && len(vote.Extension) == 0 && wellFormedID(vote.BlockID)
	}
	if asked := request.GetSignProposalRequest(); asked != nil {
		return asked.Proposal != nil && wellFormedID(asked.Proposal.BlockID)
	}
	return true
}

func wellFormedID(id cmtproto.BlockID) bool {
	_, err := types.BlockIDFromProto(&id)
	return err == nil
}
