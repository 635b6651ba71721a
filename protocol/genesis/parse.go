package genesis

import (
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/textfile"
)

// Parse reads and validates the genesis file of a network that exists. A field that the file leaves out
// is 0, because the network has run that way and its hash says so.
func Parse(file []byte) (*Genesis, error) { return parse(file, textfile.RefuseUnknown) }

// ParseNew is Parse for a network that is being founded, when a slip can still be mended. It also refuses a file that
// leaves out a field or gives it twice, and what CheckNew does.
func ParseNew(file []byte) (*Genesis, error) {
	g, err := parse(file, textfile.Complete)
	if err != nil {
		return nil, err
	}
	if err := g.CheckNew(); err != nil {
		return nil, err
	}
	return g, nil
}

func parse(file []byte, strictness textfile.Strictness) (*Genesis, error) {
	g := new(Genesis)
	if err := textfile.UnmarshalJSON(file, g, strictness); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := g.Validate(); err != nil {
		return nil, err
	}
	return g, nil
}

// CheckNew refuses a region that is spelled in two ways, which gossip would take for two regions.
func (g *Genesis) CheckNew() error {
	c := new(checker)
	spellings := map[string]string{}
	for _, v := range g.Validators {
		region := strings.ToLower(strings.TrimSpace(v.Region))
		earlier, seen := spellings[region]
		c.require(!seen || earlier == v.Region, "%s's region is %q, and another validator spells it %q", v.Name, v.Region, earlier)
		spellings[region] = v.Region
	}
	return c.err
}

// Omissions describes each protection that is off because its optional field is empty.
func (g *Genesis) Omissions() (notes []string) {
	if g.Draw == "" {
		notes = append(notes, "There is no draw, so validators can pick their turns by their keys.")
	}
	if len(g.Custodians.Keys) > 0 && g.Custodians.Founding == "" {
		notes = append(notes, "There is no custodians.founding, so the deposits of another network with this chain id are good here.")
	}
	var flat []string
	for i := range g.Markets {
		if len(g.Markets[i].Tiers) == 0 {
			flat = append(flat, g.Markets[i].Name)
		}
	}
	if len(flat) > 0 {
		notes = append(notes, "These markets have no tiers, so their margins do not rise with a position: "+strings.Join(flat, ", ")+".")
	}
	return notes
}
