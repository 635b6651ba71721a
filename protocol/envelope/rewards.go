package envelope

import (
	"regexp"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on builders and referrers. docs/trading/fees.md has their rules.
const (
	MaxBuilderFee unit.Decimal = percent / 10
	MaxApprovals               = 16
	MaxCode                    = 20 // letters and digits
)

// BuilderFeeUnit is that in which a request names its builder's fee: a tenth of a basis point.
const BuilderFeeUnit unit.Decimal = 10

var referralCode = regexp.MustCompile(`^[0-9A-Za-z]{1,20}$`)

func checkCode(code string) error {
	if !referralCode.MatchString(code) {
		return refusal.Errorf(refusal.BadRequest, "a referral code has 1 to %d letters and digits of ASCII", MaxCode)
	}
	return nil
}

func (a *AccountAction) checkApproval() error {
	switch {
	case a.Address == unit.Address{}:
		return refusal.Errorf(refusal.BadRequest, "an approval must name its builder")
	case a.Rate < 0 || a.Rate > MaxBuilderFee:
		return refusal.Errorf(refusal.BadRequest, "a builder's fee is from 0 to 0.1%%")
	}
	return nil
}

// translateRewardsAction gives the meaning of a message about builders or referrers.
func translateRewardsAction(m *eip712.Message) (Action, error) {
	switch m.Type {
	case eip712.RegisterReferrer:
		return Action{Kind: RegisterReferrer, Account: &AccountAction{Name: m.Name}}, nil
	case eip712.SetReferrer:
		return Action{Kind: SetReferrer, Account: &AccountAction{Name: m.Name}}, nil
	case eip712.ClaimRewards:
		return Action{Kind: ClaimRewards, Account: new(AccountAction)}, nil
	}
	digits, isPercentage := strings.CutSuffix(m.Amount, "%")
	rate, err := unit.ParseSteps(digits, 100) // of a percent
	if err != nil || !isPercentage {
		return Action{}, refusal.Errorf(refusal.BadRequest, "maxFeeRate %.40q must be a percentage with at most four decimals, such as 0.01%%", m.Amount)
	}
	// No order can name more than the cap, so a higher approval means the cap.
	return Action{Kind: ApproveBuilder, Account: &AccountAction{Address: m.Address, Rate: min(unit.Decimal(rate), MaxBuilderFee)}}, nil
}
