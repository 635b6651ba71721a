package hlapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// stockTexts are the words that clients look for in an error, to choose its class.
var stockTexts = map[refusal.Code]string{
	refusal.WouldCross:         "Post only order would have immediately matched,",
	refusal.NoLiquidity:        "Order could not immediately match against any resting orders.",
	refusal.InsufficientMargin: "Insufficient margin to place order.",
	refusal.NothingToReduce:    "Reduce only order would increase position.",
	refusal.BelowMinimum:       "Order must have minimum value of $10 on Hyperliquid, and is under this network's minimum too.",
	refusal.OffTick:            "Price must be divisible by tick size.",
	refusal.BadSize:            "Order has invalid size.",
	refusal.OrderClosed:        "Order was never placed, already canceled, or filled.",
	refusal.OpenInterestCap:    "Cannot increase position when open interest is at cap. Order would increase open interest while open interest is capped.",
	refusal.OutsideBand:        "Order price too far from oracle.",
	refusal.RateLimited:        "Too many cumulative requests sent.",
}

// withStockText puts the stock text, if there is one, before Halyard's own words.
func withStockText(code refusal.Code, detail string) string {
	text := code.String()
	if detail != "" {
		text += ": " + detail
	}
	if stock, ok := stockTexts[code]; ok {
		return stock + " (" + text + ")"
	}
	return text
}

// A failure is a request that failed as a whole, as its client is told.
type failure struct {
	Status   string `json:"status"`
	Response string `json:"response"`
	Code     string `json:"code"` // Halyard's, which is stable
	// These repeat Response under an HTTP status of failure. The Python SDK requires the
	// first, and the npm package hyperliquid shows its user only the second.
	Msg     string `json:"msg,omitempty"`
	Message string `json:"message,omitempty"`

	refusal refusal.Code
}

func (f *failure) Error() string { return f.Response }

func refuse(code refusal.Code, text string) *failure {
	return &failure{Status: "err", Response: text, Code: code.String(), refusal: code}
}

const (
	unknownOutcome = "unknown_outcome"
	internalError  = "internal"
)

// unknown says that a request went into gossip and no block has spoken of it.
func unknown(e *envelope.Envelope, why string) *failure {
	return &failure{Status: "err", Code: unknownOutcome, Response: fmt.Sprintf("Outcome unknown: %s. It may have taken effect, or may yet, whatever orderStatus says now: "+
		"do not sign it again, but send the same bytes or cancel it. Its ids start at %d.", why, e.Nonce)}
}

func (s *Server) failureOf(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		own := *f
		return &own
	}
	if e, ok := errors.AsType[*refusal.Error](err); ok {
		return refuse(e.Code, withStockText(e.Code, e.Detail))
	}
	if errors.Is(err, archive.ErrClosed) || errors.Is(err, context.Canceled) || s.stopped.Err() != nil {
		return refuse(refusal.CatchingUp, withStockText(refusal.CatchingUp, "the validator is stopping; try another"))
	}
	s.Logger.Error("API call failed", "api", "hyperliquid", "err", err)
	return &failure{Status: "err", Code: internalError, Response: "the validator failed; its log says why"}
}

// overHTTP returns f's HTTP status, and fits f to it. To ccxt a status of "err"
// is a final refusal whatever HTTP says. Without it, 503 becomes its
// ExchangeNotAvailable and 504 its RequestTimeout, which bots know to be open.
func (f *failure) overHTTP(statusOf func(refusal.Code) int) int {
	status := f.httpStatus(statusOf)
	if status != http.StatusOK {
		f.Msg, f.Message = f.Response, f.Response
	}
	switch status {
	case http.StatusGatewayTimeout:
		f.Status = "unknown"
	case http.StatusServiceUnavailable:
		f.Status = "unavailable"
	}
	return status
}

func (f *failure) httpStatus(statusOf func(refusal.Code) int) int {
	switch {
	case f.Code == unknownOutcome:
		return http.StatusGatewayTimeout
	case f.Code == internalError:
		return http.StatusInternalServerError
	case f.refusal.Retryable():
		return http.StatusServiceUnavailable
	}
	return statusOf(f.refusal)
}

// The clients expect a refused action with 200, and a refused query without:
// they would take its body for the answer.
func statusOfAction(refusal.Code) int { return http.StatusOK }

func statusOfInfo(code refusal.Code) int {
	if code == refusal.TooLarge {
		return http.StatusRequestEntityTooLarge
	}
	return http.StatusUnprocessableEntity
}
