package block

import (
	"errors"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/internal/wiretest"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func largestOpening(t *testing.T) envelope.Excerpt {
	return excerpt(t, envelope.Action{Kind: envelope.OpenVault, Account: &envelope.AccountAction{
		Name: strings.Repeat("n", eip712.MaxVaultName), Description: strings.Repeat("d", eip712.MaxVaultDescription), Terms: envelope.UsualVaultTerms,
	}})
}

func TestABodyHasOnlyKindsOfActionThatReleasedClientsKnow(t *testing.T) {
	body := sample(t).Body
	body.Actions = append(body.Actions, largestOpening(t), excerpt(t, envelope.Action{Kind: envelope.ClaimRewards, Account: &envelope.AccountAction{}}))
	wiretest.RoundTrip(t, body)

	r := wire.NewReader(appendActions(nil, body.Actions))
	asReleased := wire.List[envelope.Excerpt](r, MaxActions)
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	for i, x := range asReleased {
		if x.Action.Kind.NeedsProtocol4() || len(x.Action.Account.Attestations) != Attestations(&body.Actions[i]) {
			t.Errorf("action %d has the kind %d and %d attestations", i, x.Action.Kind, len(x.Action.Account.Attestations))
		}
	}
}

func TestAnActionHasOneWrapping(t *testing.T) {
	opening := largestOpening(t)
	for name, spoil := range map[string]func(x *envelope.Excerpt){
		"none":             func(x *envelope.Excerpt) { *x = opening },
		"of a former kind": func(x *envelope.Excerpt) { *x = *wrap(&sample(t).Body.Actions[0]) },
		"twice":            func(x *envelope.Excerpt) { *x = *wrap(x) },
		"empty":            func(x *envelope.Excerpt) { x.Action.Account.Attestations = nil },
		"short":            func(x *envelope.Excerpt) { x.Action.Account.Attestations = x.Action.Account.Attestations[:3] },
		"long": func(x *envelope.Excerpt) {
			x.Action.Account.Attestations = append(x.Action.Account.Attestations, envelope.Attestation{})
		},
		"another length":   func(x *envelope.Excerpt) { x.Action.Account.Amount++ },
		"with a custodian": func(x *envelope.Excerpt) { x.Action.Account.Attestations[0].Custodian = 1 },
		"with a nonce":     func(x *envelope.Excerpt) { x.Nonce = 1 },
	} {
		x := wrap(&opening)
		spoil(x)
		r := wire.NewReader(wire.AppendList(nil, []envelope.Excerpt{*x}))
		if readActions(r); !errors.Is(r.Close(), wire.ErrMalformed) {
			t.Errorf("%s: it is taken", name)
		}
	}
}
