package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/audit/record"
)

func (c *checker) checkAccusations() {
	type lie struct {
		Validator    int
		Kind, Detail string
	}
	caught := map[lie]bool{}
	each(c, NoSlander, "ListLies", func(call *record.Call, _ question, answer struct{ Lies []lie }) {
		for _, l := range answer.Lies {
			c.expect(NoSlander, c.Liar(l.Validator), "validator %d holds against an honest one: %+v", call.Validator, l)
			caught[lie{Validator: l.Validator, Kind: l.Kind}] = true
		}
	})
	for l := range caught {
		c.saw("validators: caught at %s", l.Kind)
	}
	each(c, Evidence, "GetEvidence", func(call *record.Call, q question, answer struct{ Proof [][]byte }) {
		err := c.verifier.ProveLie(q.Kind, q.Validator, answer.Proof)
		c.expect(Evidence, err == nil, "validator %d's evidence of %s by %d: %v", call.Validator, q.Kind, q.Validator, err)
		c.saw("evidence: checked, of %s", q.Kind)
	})
}

// falseBlocks are the lies of docs/lab.md#lies that honest voters must read and refuse.
var falseBlocks = []string{"invent_fill", "overfill", "overdraw", "fill_dead", "break_priority", "ignore_cancels", "censor"}

// AddLies judges the lies in the lab's report.json, since no client sees a proposal that fails.
// A lie of the schedule that was never put to the test fails the audit, as a promise that is not exercised does.
func (v *Verdict) AddLies(labReport []byte) error {
	var report struct {
		Lies []struct {
			Behaviour, Variant string
			Attempts           int
			Proposals          struct {
				Committed int
				Refused   map[string]int
			}
		}
	}
	if err := json.Unmarshal(labReport, &report); err != nil {
		return fmt.Errorf("the lab's report: %w", err)
	}
	v.promises = append(slices.Clip(v.promises), LiesTold, LiesFail)
	tested := map[string]bool{}
	for _, l := range report.Lies {
		isFalseBlock := slices.Contains(falseBlocks, l.Behaviour)
		tested[l.Behaviour] = tested[l.Behaviour] || l.Attempts > 0 && (!isFalseBlock || l.Proposals.Committed+len(l.Proposals.Refused) > 0)
		row := strings.TrimSpace("lies: attempts at " + l.Behaviour + " " + l.Variant)
		if isFalseBlock && l.Attempts > 0 {
			row += fmt.Sprintf(", refused for %v", l.Proposals.Refused)
			v.expect(LiesFail, l.Proposals.Committed == 0, "%d blocks with %s were committed", l.Proposals.Committed, l.Behaviour)
		}
		v.Seen[row] = l.Attempts
	}
	for behaviour, was := range tested {
		v.expect(LiesTold, was, "%s was never attempted, or no honest validator read it", behaviour)
	}
	return nil
}
