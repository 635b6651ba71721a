package keyfile

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/halyard-exchange/halyard/protocol/textfile"
)

// These name files, since a variable's own value shows in listings of processes and is passed to every child.
const (
	passphraseVariable    = "HALYARD_PASSPHRASE_FILE"
	newPassphraseVariable = "HALYARD_NEW_PASSPHRASE_FILE"
)

// askPassphrase reads the first line of the file that a variable names, or else asks at the terminal.
func askPassphrase(prompt, variable string) (string, error) {
	path := os.Getenv(variable)
	if path == "" {
		return askTerminal(prompt)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("$%s: %w", variable, err)
	}
	line, _, _ := strings.Cut(string(textfile.Text(text)), "\n")
	return strings.TrimSuffix(line, "\r"), nil
}

func askNewPassphrase() (string, error) {
	variable := newPassphraseVariable
	if os.Getenv(variable) == "" {
		variable = passphraseVariable
	}
	passphrase, err := askPassphrase("New passphrase", variable)
	if err != nil {
		return "", err
	}
	if passphrase == "" {
		return "", errors.New("the new passphrase is empty")
	}
	if os.Getenv(variable) != "" {
		return passphrase, nil
	}
	again, err := askTerminal("The same again")
	if err == nil && again != passphrase {
		err = errors.New("the two passphrases differ")
	}
	return passphrase, err
}

// askTerminal leaves the standard streams alone, since a command's input and output may be piped.
func askTerminal(prompt string) (string, error) {
	tty, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
	if err != nil {
		return "", fmt.Errorf("there is no terminal to ask for a passphrase at: put it in a file, and set $%s to that", passphraseVariable)
	}
	defer tty.Close()
	// In raw mode Ctrl-C is a key that ends the line, so the terminal is put back even if the program heeds no signal.
	before, err := term.MakeRaw(int(tty.Fd()))
	if err != nil {
		return "", err
	}
	defer term.Restore(int(tty.Fd()), before)
	passphrase, err := term.NewTerminal(tty, "").ReadPassword(prompt + ": ")
	if err != nil {
		return "", errors.New("no passphrase was given")
	}
	return passphrase, nil
}
