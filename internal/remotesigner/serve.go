package remotesigner

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// silenceLimit is how long a validator, which asks several times a second, may be silent.
	silenceLimit = 5 * time.Second
	// maxRequestBytes is many times the size of a vote or a proposal.
	maxRequestBytes = 16 << 10
)

// ServeConfig describes a signer.
type ServeConfig struct {
	Address string // of the validator's Link
	ChainID string
	Key     ed25519.PrivateKey // the consensus key, which is also the signer's identity
	NodeKey unit.Key           // the validator's identity
	Record  string             // the file that holds the last signature
	Logger  *slog.Logger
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
	s := &server{cfg, privval.NewFilePV(cmted25519.PrivKey(cfg.Key), "", cfg.Record)}
	if err := s.load(); err != nil {
		return fmt.Errorf("%s: %w", cfg.Record, err)
	}
	for last := ""; ctx.Err() == nil; _ = watch.Sleep(ctx, checkEvery) {
		err := s.session(ctx, network, place)
		if errors.Is(err, errRecord) {
			return err
		}
		if ctx.Err() == nil && err.Error() != last {
			last = err.Error()
			cfg.Logger.Warn("not connected to the validator; dialling until it answers", "err", err)
		}
	}
	return nil
}

var errRecord = errors.New("recording a signature")

type server struct {
	ServeConfig
	pv *privval.FilePV
}

func (s *server) load() error {
	record, err := os.ReadFile(s.Record)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return cmtjson.Unmarshal(record, &s.pv.LastSignState)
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
	for {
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
func (s *server) answer(request privvalproto.Message) (response privvalproto.Message, err error) {
	vote, proposal := request.GetSignVoteRequest(), request.GetSignProposalRequest()
	if vote != nil && !wellFormed(vote.Vote) || proposal != nil && proposal.Proposal == nil {
		return response, errors.New("a malformed request")
	}
	before := s.pv.LastSignState
	defer func() { // FilePV panics if it cannot write its record, and at a malformed block id
		if r := recover(); r != nil && s.advancedFrom(before) {
			err = fmt.Errorf("%w: %v", errRecord, r)
		} else if r != nil {
			err = fmt.Errorf("a malformed request: %v", r)
		}
	}()
	if response, err = privval.DefaultValidationRequestHandler(s.pv, request, s.ChainID); err != nil {
		s.Logger.Warn("refusing a request", "err", err) // the response says so too
	}
	if !s.advancedFrom(before) {
		return response, nil
	}
	dir, err := os.Open(filepath.Dir(s.Record))
	if err == nil {
		err = errors.Join(dir.Sync(), dir.Close())
	}
	if err != nil {
		return response, fmt.Errorf("%w: %w", errRecord, err)
	}
	return response, nil
}

func (s *server) advancedFrom(before privval.FilePVLastSignState) bool {
	now := s.pv.LastSignState
	return now.Height != before.Height || now.Round != before.Round || now.Step != before.Step
}

// wellFormed excludes extensions, which FilePV signs without keeping a record.
func wellFormed(vote *cmtproto.Vote) bool { return vote != nil && len(vote.Extension) == 0 }
