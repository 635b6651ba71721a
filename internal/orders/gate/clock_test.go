package gate

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type timekeeper struct {
	*validator
	isWrong bool
}

func (k *timekeeper) ClockIsWrong() bool { return k.isWrong }

func TestAValidatorWithAWrongClockBlamesNoNonce(t *testing.T) {
	v := &timekeeper{validator: newValidator(traders())}
	v.commit()
	g := New(v)
	signedAt := func(offset time.Duration) []byte {
		return testkit.Sign(testkit.Key("ana"), unit.ID(time.Now().Add(offset).UnixMicro()), buy).Raw
	}
	equal(t, "with a right clock", admit(connection(t), g, signedAt(time.Hour), signedAt(-2*time.Hour)), "nonce_too_new nonce_too_old")
	v.isWrong = true
	equal(t, "with a wrong one", admit(connection(t), g, signedAt(time.Hour), signedAt(-2*time.Hour), signedAt(0)), "catching_up catching_up received")
}
