package trader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/payee"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// insuranceName stands for genesis.InsuranceAddress wherever a payee is named.
const insuranceName = "insurance"

// payee is namedAccount for an account that is to be paid, or the insurance fund. A key of that name keeps its meaning.
func (s *session) payee(text string) (unit.Address, error) {
	if text == insuranceName && !exists(keyPath(text)) {
		return genesis.InsuranceAddress, nil
	}
	if err := checkPayee(text); err != nil {
		return unit.Address{}, err
	}
	to, err := s.namedAccount(text)
	if err != nil {
		return to, err
	}
	if owner, isTyped := typedOwner(text); isTyped && s.hasBridge() && owner == s.directory.Bridge.Address {
		return to, keyless(owner, "bridge")
	}
	return to, checkCanSpend(text)
}

func keyless(contract unit.Address, whose string) error {
	return fmt.Errorf("%w: %v is the %s's own contract, which has no key here, so the money would be lost", usage.Err, contract, whose)
}

// checkNotToken refuses an account whose owner is the contract of the bridge's token. Only a node of the bridge's chain
// can name that. A transfer does not depend on that chain, so it passes if no such node is known, or none answers within a tenth of the --timeout.
func (s *session) checkNotToken(ctx context.Context, account string) error {
	chain := s.directory.Bridge
	chain.Node = evm.Node(cmp.Or(os.Getenv("HALYARD_EVM"), string(chain.Node)))
	owner, isTyped := typedOwner(account)
	if !isTyped || !s.hasBridge() || chain.Node == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout/10)
	defer cancel()
	if view, err := chain.View(ctx, evm.Latest); err == nil && view.Token == owner {
		return keyless(owner, "token")
	}
	return nil
}

// checkCanSpend refuses an account whose owner is one of the user's keys that stay in an SSH agent.
func checkCanSpend(account string) error {
	if cut := strings.LastIndexByte(account, '/'); cut > 0 && !isKeyFile(account) {
		account = account[:cut]
	}
	var isStuck bool
	if address, err := unit.ParseAddress(account); err == nil {
		isStuck = slices.ContainsFunc(keyFiles(), func(path string) bool { return keyfile.IsInAgent(path) && isKeyOf(address, path) })
	} else if path, err := findKey(account); err == nil {
		isStuck = keyfile.IsInAgent(path)
	}
	if isStuck {
		return fmt.Errorf("%w: the key of %s stays in an SSH agent, where it can sign no transfer or withdrawal, so the money would be stuck", usage.Err, account)
	}
	return nil
}

// checkPayee refuses an account that is to be paid if its address, or its owner's, is surely a slip. A key's name passes.
func checkPayee(text string) error {
	if !isTypedAddress(text) {
		return nil
	}
	owner, _, _ := strings.Cut(text, "/")
	return CheckAddress(owner)
}

// CheckAddress refuses an address, with or without its 0x, that is to be given money and is surely a slip.
func CheckAddress(text string) error {
	_, err := client.ParsePayee(text)
	return asSlip(err)
}

// checkDestination is checkPayee for what a withdrawal names.
func checkDestination(text string) error { return asSlip(client.CheckDestination(text)) }

func asSlip(err error) error {
	if refused, ok := errors.AsType[*refusal.Error](err); ok && refused.Code == refusal.Malformed {
		return fmt.Errorf("%w: %s", usage.Err, refused.Detail)
	}
	return err
}

// isTradingKey reports whether an address is that of a key which the session's account has granted.
func (s *session) isTradingKey(ctx context.Context, address unit.Address) (bool, error) {
	holdings, err := s.client.Holdings(ctx, s.client.Account())
	if refusal.CodeOf(err) == refusal.UnknownAccount {
		return false, nil
	}
	return slices.ContainsFunc(holdings.GetKeys(), func(k *halyardv1.Key) bool { return k.Address == address.String() }), err
}

// keyFiles lists the files of the user's named keys, none of which is an Ethereum key.
func keyFiles() (paths []string) {
	files, _ := os.ReadDir(keysDir()) // no folder, no keys
	for _, file := range files {
		paths = append(paths, filepath.Join(keysDir(), file.Name()))
	}
	return paths
}

func isKeyOf(address unit.Address, path string) bool {
	key, err := loadKey(path, keyfile.PublicKey)
	return err == nil && key.Address() == address
}

func isInKeyFolder(address unit.Address) bool {
	return slices.ContainsFunc(keyFiles(), func(path string) bool { return isKeyOf(address, path) })
}

// checkNoVault says at once what a validator would, whose refusal of a payment takes half a minute to prove.
func (s *session) checkNoVault(ctx context.Context, destination string) error {
	named, _ := payee.ReadDestination(destination) // checkDestination has passed it.
	for _, to := range named {
		if holdings, err := s.client.Holdings(ctx, to); err == nil && holdings.IsVault {
			return refusal.Errorf(refusal.NotForVault, "%v is a vault: to leave it, run `halyard vault withdraw`", to)
		}
	}
	return nil
}

// checkBridgePayee refuses an address from which nobody could spend tokens on the bridge's chain. An account's address does not
// show whether its key is a wallet's or was made for Halyard, so it is paid only on the user's word that it is a wallet's.
func (s *session) checkBridgePayee(ctx context.Context, to unit.Address, isWallet bool) error {
	if to == s.directory.Bridge.Address {
		return fmt.Errorf("%w: %v is the bridge's own contract: give the address of a wallet", usage.Err, to)
	}
	if err := s.client.CheckWithdrawal(ctx, to); err != nil {
		return asSlip(err)
	}
	if isInKeyFolder(to) {
		return fmt.Errorf("%w: %v is one of your Halyard keys: give the address of a wallet", usage.Err, to)
	}
	holdings, err := s.client.Holdings(ctx, to)
	switch {
	case refusal.CodeOf(err) == refusal.UnknownAccount:
		return nil
	case err != nil:
		return err
	case holdings.IsVault:
		return fmt.Errorf("%w: %v is a vault: to leave it, run `halyard vault withdraw`", usage.Err, to)
	case holdings.Owner != holdings.Account:
		return fmt.Errorf("%w: %v is a subaccount, which only a transfer can reach", usage.Err, to)
	case !isWallet:
		return fmt.Errorf("%w: %v is a Halyard account: pay it with `halyard transfer`, or add --is-wallet if it is a wallet's address too", usage.Err, to)
	}
	return nil
}

// addIsWalletFlag lets a withdrawal pay the address of a Halyard account; there is no gain to measure. It is off because tokens that
// are paid to a key made for Halyard are lost. Turn it on for a wallet that also trades. See journal/bugs/fixed/screen/bug-1921-withdrawal-to-nobody.md.
func addIsWalletFlag(cmd *cobra.Command, isWallet *bool) {
	cmd.Flags().BoolVar(isWallet, "is-wallet", false, "allow the address of a Halyard account, which you know to be a wallet's")
}
