package record

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An Attempt is a liar's own account of lies that it told. It goes in the liar's
// log, and so survives a crash and reaches the record from any machine.
type Attempt struct {
	Liar      int                `json:"liar"`
	Behaviour workload.Behaviour `json:"behaviour"`
	Variant   string             `json:"variant,omitempty"`
	Count     int                `json:"count"`

	// Height is set for a lie told in a proposal, and Txs is then TxsRef of it.
	Height unit.Height `json:"height,omitempty"`
	Txs    Ref         `json:"txs,omitempty"`
	// Foiled says that it got no certificate, and proposed honestly instead.
	Foiled bool `json:"foiled,omitempty"`

	// Gains are what the liar measured, by name. A proposal's count only if it commits.
	Gains map[string]float64 `json:"gains,omitempty"`
}

const attemptPrefix = "lie "

// Write adds a to a log, as one line.
func (a *Attempt) Write(log io.Writer) error {
	text, err := json.Marshal(a)
	if err == nil {
		_, err = fmt.Fprintf(log, "%s%s\n", attemptPrefix, text)
	}
	return err
}

// TxsRef is the ServedBlock.Txs of a block with these transactions.
func TxsRef(txs [][]byte) Ref {
	var items []Item
	for i, tx := range txs {
		items = append(items, Item{uint32(i), tx})
	}
	_, ref := encodeList(items)
	return ref
}

// A Rejection is a validator's word that it checked a proposal and voted against it.
type Rejection struct {
	Voter, Proposer int
	Height          unit.Height
	Why             string
}

var rejectionLine = regexp.MustCompile(`msg="rejecting a proposed block" .*height=(\d+) proposer=(\d+) err="?(.*?)"?$`)

// ReadLies finds every attempt and rejection in the logs of a run of so many validators.
func ReadLies(dir string, validators int) (attempts []Attempt, rejections []Rejection, err error) {
	const maxLine = 1 << 24
	for v := range validators {
		log, err := os.ReadFile(filepath.Join(dir, "logs", fmt.Sprintf("validator-%03d.log", v)))
		if err != nil {
			return nil, nil, err
		}
		lines := bufio.NewScanner(bytes.NewReader(log))
		for lines.Buffer(nil, maxLine); lines.Scan(); {
			var a Attempt
			if text, ok := bytes.CutPrefix(lines.Bytes(), []byte(attemptPrefix)); ok && json.Unmarshal(text, &a) == nil {
				attempts = append(attempts, a)
			} else if m := rejectionLine.FindStringSubmatch(lines.Text()); m != nil {
				height, _ := strconv.Atoi(m[1])
				proposer, _ := strconv.Atoi(m[2])
				rejections = append(rejections, Rejection{v, proposer, unit.Height(height), m[3]})
			}
		}
		if err := lines.Err(); err != nil {
			return nil, nil, err
		}
	}
	return attempts, rejections, nil
}
