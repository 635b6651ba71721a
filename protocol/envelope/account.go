package envelope

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on an account action.
const (
	MaxAttestations   = genesis.MaxCustodians
	MaxDestinationLen = 128
)

// AllWithdrawable is the Amount of a withdrawal of all that may leave when its block comes.
// A stranger could spoil a withdrawal of an exact balance, with a gift of one micro.
const AllWithdrawable unit.Micros = math.MaxInt64

// AccountAction holds the arguments of an account action; see Kind.
type AccountAction struct {
	Number       uint64
	Address      unit.Address
	Amount       unit.Micros
	Attestations []Attestation
	Destination  string // where a custodian should pay; it means nothing to Halyard
	Until        unit.Time
	Name         string // of a vault; a referral code; or of an API wallet or a subaccount, which only a Request can give
	Market       unit.Market
	Leverage     uint16
	Isolated     bool
	Decree       *charter.Decree

	Description                 string
	Terms                       VaultTerms
	TakesDeposits, AlwaysCloses eip712.Choice
	Rate                        unit.Decimal
	Key                         unit.Address
}

// CheckArguments returns a refusal if an action of protocol 4 could succeed in no block. It passes all others.
func (a *Action) CheckArguments() error {
	switch args := a.Account; {
	case args == nil:
		return nil
	case a.Kind == OpenVault:
		return args.checkOpening()
	case a.Kind == VaultDeposit && args.Amount < MinVaultDeposit:
		return refusal.Errorf(refusal.BadAmount, "a deposit in a vault must be at least $%v", MinVaultDeposit)
	case a.Kind == VaultWithdraw && args.Amount < 1, a.Kind == VaultDistribute && args.Amount < 0:
		return refusal.Errorf(refusal.BadAmount, "the amount is %v, and must be above 0", args.Amount)
	case a.Kind == VaultWithdraw && (args.Rate < 0 || args.Rate > MaxClosingCost):
		return refusal.Errorf(refusal.BadRequest, "closing positions may cost from 0 to 50%% of a withdrawal")
	case a.Kind == ApproveBuilder:
		return args.checkApproval()
	case a.Kind == RegisterReferrer, a.Kind == SetReferrer:
		return checkCode(args.Name)
	}
	return nil
}

// CheckAmount refuses a payment of less than nothing. Blocks refuse one too, so this only tells its sender sooner.
func (a *Action) CheckAmount() error {
	isPayment := a.Kind == Deposit || a.Kind == Withdraw || a.Kind == Transfer || a.Kind == OpenSubaccount
	if isPayment && a.Account != nil && a.Account.Amount < 0 {
		return refusal.Errorf(refusal.BadAmount, "the amount is %v, and must be above 0", a.Account.Amount)
	}
	return nil
}

// Attestation is a custodian's signature of a DepositMessage.
type Attestation struct {
	Custodian uint8 // index in genesis
	Signature signature.Signature
}

// DepositMessage is what custodians sign to credit their deposit of that
// number. Anyone may then send it, in an envelope of their own. The chain is the genesis's AttestedChain.
func DepositMessage(chainID string, number uint64, to unit.Address, amount unit.Micros) []byte {
	return DepositMessageIn(0, chainID, number, to, amount)
}

// DepositMessageIn is the DepositMessage of a deposit that names an epoch, or none if that is 0.
func DepositMessageIn(epoch unit.Time, chainID string, number uint64, to unit.Address, amount unit.Micros) []byte {
	content := wire.AppendInt(append(wire.AppendUint(nil, number), to[:]...), amount)
	if epoch != 0 {
		content = wire.AppendInt(content, epoch)
	}
	return signature.Message("halyard/deposit", chainID, content)
}

// Attested reports whether enough custodians, each listed once, vouch for a deposit.
func (a *AccountAction) Attested(g *genesis.Genesis) bool {
	var batch signature.Batch
	if !a.EnlistAttestations(&batch, g) {
		return false
	}
	good, _ := batch.Verify()
	return good
}

// EnlistAttestations adds each to a batch, and the deposit is Attested if all are good.
// It adds none, and reports false, unless they name enough custodians once each.
func (a *AccountAction) EnlistAttestations(batch *signature.Batch, g *genesis.Genesis) bool {
	signatures := a.Signatures()
	if a.Number == 0 || len(signatures) < max(g.Custodians.Threshold, 1) {
		return false
	}
	var seen [MaxAttestations]bool
	for _, v := range signatures {
		if int(v.Custodian) >= len(g.Custodians.Keys) || seen[v.Custodian] {
			return false
		}
		seen[v.Custodian] = true
	}
	message := DepositMessageIn(a.Epoch(), g.AttestedChain(), a.Number, a.Address, a.Amount)
	for _, v := range signatures {
		batch.Add(g.Custodians.Keys[v.Custodian], message, v.Signature)
	}
	return true
}

// Append encodes a.
func (a *Attestation) Append(b []byte) []byte {
	return append(wire.AppendUint(b, a.Custodian), a.Signature[:]...)
}

// Read decodes a.
func (a *Attestation) Read(r *wire.Reader) {
	a.Custodian = wire.Uint[uint8](r)
	r.Fill(a.Signature[:])
}

func (a *AccountAction) append(b []byte, kind Kind) []byte {
	switch kind {
	case Deposit:
		b = append(wire.AppendUint(b, a.Number), a.Address[:]...)
		b = wire.AppendList(wire.AppendInt(b, a.Amount), a.Attestations)
	case Withdraw:
		b = wire.AppendBytes(wire.AppendInt(b, a.Amount), a.Destination)
	case Transfer, VaultDeposit, VaultDistribute:
		b = wire.AppendInt(append(b, a.Address[:]...), a.Amount)
	case OpenSubaccount:
		b = wire.AppendInt(wire.AppendUint(b, a.Number), a.Amount)
	case GrantKey:
		b = wire.AppendInt(append(b, a.Address[:]...), a.Until)
	case RevokeKey:
		b = append(b, a.Address[:]...)
	case SetLeverage:
		b = wire.AppendBool(wire.AppendUint(wire.AppendUint(b, a.Market), a.Leverage), a.Isolated)
	case MoveMargin:
		b = wire.AppendInt(wire.AppendUint(b, a.Market), a.Amount)
	case Decree:
		if a.Decree != nil { // or else it is not a valid action, which read will say
			b = a.Decree.Append(b)
		}
	case OpenVault:
		b = a.Terms.Append(wire.AppendInt(wire.AppendBytes(wire.AppendBytes(b, a.Name), a.Description), a.Amount))
	case VaultWithdraw:
		b = wire.AppendInt(wire.AppendInt(append(b, a.Address[:]...), a.Amount), a.Rate)
	case ConfigureVault:
		b = wire.AppendUint(wire.AppendUint(append(b, a.Address[:]...), a.TakesDeposits), a.AlwaysCloses)
	case ApproveBuilder:
		b = append(wire.AppendInt(append(b, a.Address[:]...), a.Rate), a.Key[:]...)
	case RegisterReferrer, SetReferrer:
		b = wire.AppendBytes(b, a.Name)
	}
	return b
}

func (a *AccountAction) read(r *wire.Reader, kind Kind) {
	switch kind {
	case Deposit:
		a.Number = wire.Uint[uint64](r)
		r.Fill(a.Address[:])
		a.Amount = wire.Int[unit.Micros](r)
		a.Attestations = wire.List[Attestation](r, MaxAttestations)
	case Withdraw:
		a.Amount = wire.Int[unit.Micros](r)
		a.Destination = string(r.Bytes(MaxDestinationLen))
	case Transfer, VaultDeposit, VaultDistribute:
		r.Fill(a.Address[:])
		a.Amount = wire.Int[unit.Micros](r)
	case OpenSubaccount:
		a.Number = wire.UpTo[uint64](r, math.MaxUint16)
		a.Amount = wire.Int[unit.Micros](r)
	case GrantKey:
		r.Fill(a.Address[:])
		a.Until = wire.Int[unit.Time](r)
	case RevokeKey:
		r.Fill(a.Address[:])
	case SetLeverage:
		a.Market = wire.Uint[unit.Market](r)
		a.Leverage = wire.Uint[uint16](r)
		a.Isolated = r.Bool()
	case MoveMargin:
		a.Market = wire.Uint[unit.Market](r)
		a.Amount = wire.Int[unit.Micros](r)
	case Decree:
		a.Decree = new(charter.Decree)
		a.Decree.Read(r)
	case OpenVault:
		a.Name, a.Description = string(r.Bytes(eip712.MaxVaultName)), string(r.Bytes(eip712.MaxVaultDescription))
		a.Amount = wire.Int[unit.Micros](r)
		a.Terms.Read(r)
	case VaultWithdraw:
		r.Fill(a.Address[:])
		a.Amount, a.Rate = wire.Int[unit.Micros](r), wire.Int[unit.Decimal](r)
	case ConfigureVault:
		r.Fill(a.Address[:])
		a.TakesDeposits, a.AlwaysCloses = eip712.ReadChoice(r), eip712.ReadChoice(r)
	case ApproveBuilder:
		r.Fill(a.Address[:])
		a.Rate = wire.Int[unit.Decimal](r)
		r.Fill(a.Key[:])
	case RegisterReferrer, SetReferrer:
		a.Name = string(r.Bytes(eip712.MaxText))
	case ClaimRewards:
	default:
		r.Fail("unknown action %d", kind)
	}
}
