package api

import (
	"context"
	"errors"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// translator gives every error that leaves a handler its refusal code, so that
// the handlers can return the errors of the packages that they call.
type translator struct{ logger *slog.Logger }

func (t translator) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := unreadable(request.Any()); err != nil {
			return nil, t.translate(request.Spec(), err)
		}
		response, err := next(ctx, request)
		return response, t.translate(request.Spec(), err)
	}
}

func (t translator) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return t.translate(conn.Spec(), next(ctx, readingConn{conn}))
	}
}

func (translator) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (t translator) translate(call connect.Spec, err error) error {
	if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	if message := refusalMessage(err); message != nil {
		return connectError(message)
	}
	if _, ok := errors.AsType[*connect.Error](err); ok {
		return err
	}
	t.logger.Error("API call failed", "call", call.Procedure, "err", err)
	return connect.NewError(connect.CodeInternal, errors.New("the validator failed; its log says why"))
}

// refusalAt is a refusal that tells of the present, with the height at which it was true.
type refusalAt struct {
	error
	height unit.Height
}

func (r *refusalAt) Unwrap() error { return r.error }

// refusalBefore is a refusal of one block, with the height from which the client can go on.
type refusalBefore struct {
	error
	next unit.Height
}

func (r *refusalBefore) Unwrap() error { return r.error }

// refusalMessage is what a client is told of err, or nil if err is no refusal.
func refusalMessage(err error) *pb.Refusal {
	refuse := func(code refusal.Code, detail string) *pb.Refusal {
		return &pb.Refusal{Code: code.String(), Detail: detail, Retryable: code.Retryable()}
	}
	if e, ok := errors.AsType[*refusal.Error](err); ok {
		message := refuse(e.Code, e.Detail)
		if at, ok := errors.AsType[*refusalAt](err); ok {
			message.Height = uint64(at.height)
		}
		if before, ok := errors.AsType[*refusalBefore](err); ok {
			message.KeptFrom = uint64(before.next)
		}
		return message
	}
	if e, ok := errors.AsType[*archive.NotKeptError](err); ok {
		message := refuse(refusal.NotKept, e.Error())
		message.KeptFrom = uint64(e.KeptFrom)
		return message
	}
	if errors.Is(err, archive.ErrClosed) {
		return refuse(refusal.CatchingUp, "the validator is stopping; try another")
	}
	if e, ok := errors.AsType[*connect.Error](err); ok {
		// Connect could not read a stream's message.
		switch e.Code() {
		case connect.CodeInvalidArgument:
			return refuse(refusal.Malformed, e.Message())
		case connect.CodeResourceExhausted:
			return refuse(refusal.TooLarge, e.Message())
		}
	}
	return nil
}

func connectError(message *pb.Refusal) *connect.Error {
	status := connect.CodeInvalidArgument
	switch code, _ := refusal.Parse(message.Code); code {
	case refusal.UnknownAccount, refusal.UnknownMarket, refusal.NotKept:
		status = connect.CodeNotFound
	case refusal.Overloaded, refusal.PlacementsShed, refusal.CatchingUp, refusal.UnknownOutcome:
		status = connect.CodeUnavailable
	case refusal.TooLarge:
		status = connect.CodeResourceExhausted
	}
	return withStatus(status, message)
}

func withStatus(status connect.Code, message *pb.Refusal) *connect.Error {
	err := connect.NewError(status, errors.New(message.Code+": "+message.Detail))
	if detail, failed := connect.NewErrorDetail(message); failed == nil {
		err.AddDetail(detail)
	}
	return err
}
