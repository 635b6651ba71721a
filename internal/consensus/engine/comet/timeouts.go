package comet

import (
	"reflect"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// A Timeout is one that CometBFT wants to set. Nothing is set until Set or Fire is called, which any goroutine may
// do, at any later time. CometBFT ignores a timeout for a step that it has left.
//
// Every round begins with a timeout whose step is RoundStepPropose.
type Timeout struct {
	Height   int64
	Round    int32
	Step     cstypes.RoundStepType
	Duration time.Duration // what CometBFT asked for

	set func(cstypes.RoundStepType, time.Duration)
}

// Set starts the timeout, with that duration.
func (t Timeout) Set(duration time.Duration) {
	t.set(t.Step, duration)
}

// Fire makes a timeout of the same round run out at once, whether or not CometBFT has set it. CometBFT then
// prevotes (RoundStepPropose), precommits (RoundStepPrevoteWait) or starts the next round (RoundStepPrecommitWait).
// It does not check that a quorum has voted, as it would before it set either of the last two itself.
func (t Timeout) Fire(step cstypes.RoundStepType) {
	t.set(step, 0)
}

// TimeoutHooks take over CometBFT's timeouts.
type TimeoutHooks struct {
	// Wanted receives each timeout in place of CometBFT's ticker. For any step but
	// RoundStepNewHeight it may call RoundState.
	Wanted func(Timeout)
	// Idle is called between messages, whenever all of this validator's own are in the log. It may call RoundState.
	Idle func()
}

// InterceptTimeouts installs the hooks. It must be called before state is given its logger.
//
// It also holds back every timeout until this validator's own messages are in the write-ahead log. Otherwise a
// validator whose timeouts are zero could sign faster than it logs, and a crash would lose votes that a round may need
// and that the signer will not sign again.
func InterceptTimeouts(state *consensus.State, hooks TimeoutHooks) {
	ownMessages := reflect.ValueOf(state).Elem().FieldByName("internalMsgQueue")
	state.SetTimeoutTicker(intercept(consensus.NewTimeoutTicker(), ownMessages, hooks))
}

// ticker is consensus.TimeoutTicker. It is generic because the type of a timeout, T, is private to CometBFT.
type ticker[T any] interface {
	Start() error
	Stop() error
	Chan() <-chan T
	ScheduleTimeout(T)
	SetLogger(cmtlog.Logger)
}

type interceptor[T any] struct {
	ticker[T]
	ownMessages reflect.Value // the channel on which this validator's messages wait to be logged
	hooks       TimeoutHooks
}

// intercept exists so that T is inferred, since it cannot be named.
func intercept[T any](t ticker[T], ownMessages reflect.Value, hooks TimeoutHooks) *interceptor[T] {
	return &interceptor[T]{ticker: t, ownMessages: ownMessages, hooks: hooks}
}

// Chan is called at each turn of CometBFT's loop. A nil channel keeps timeouts out of that turn.
func (i *interceptor[T]) Chan() <-chan T {
	if i.ownMessages.Len() > 0 {
		return nil
	}
	i.hooks.Idle()
	return i.ticker.Chan()
}

func (i *interceptor[T]) ScheduleTimeout(wanted T) {
	set := func(step cstypes.RoundStepType, duration time.Duration) {
		changed := wanted
		fields := reflect.ValueOf(&changed).Elem()
		fields.FieldByName("Step").SetUint(uint64(step))
		fields.FieldByName("Duration").SetInt(int64(duration))
		i.ticker.ScheduleTimeout(changed)
	}
	fields := reflect.ValueOf(wanted)
	i.hooks.Wanted(Timeout{
		Height:   fields.FieldByName("Height").Int(),
		Round:    int32(fields.FieldByName("Round").Int()),
		Step:     cstypes.RoundStepType(fields.FieldByName("Step").Uint()),
		Duration: time.Duration(fields.FieldByName("Duration").Int()),
		set:      set,
	})
}
