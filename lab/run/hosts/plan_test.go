package hosts

import (
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// plan places ten validators, two in each default region.
func plan(t *testing.T, file, hosts, clients string) (*Plan, error) {
	w, err := workload.Parse([]byte("phase = [{duration_s = 10}]\n"+file), workload.Overrides{Validators: 10, Scale: 0.01})
	if err != nil {
		t.Fatal(err)
	}
	return NewPlan(t.Context(), Spec{Workload: w, Hosts: strings.Fields(hosts), Clients: strings.Fields(clients), FirstPort: 9000})
}

func TestValidatorsAndAccountsStayInTheirRegions(t *testing.T) {
	p, err := plan(t, "", "10.0.0.1 europe=10.0.0.2 europe=10.0.0.3 10.0.0.4", "10.0.0.5 tokyo=10.0.0.6 tokyo=10.0.0.7")
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string][]int{"10.0.0.1": {0, 1, 2, 3}, "10.0.0.2": {4}, "10.0.0.3": {5}, "10.0.0.4": {6, 7, 8, 9}} {
		if got := p.find(name).validators; !slices.Equal(got, want) {
			t.Errorf("%s runs %v, want %v", name, got, want)
		}
	}
	for i, a := range p.workload.Population {
		inTokyo := a.Validators[0] == 6 || a.Validators[0] == 7
		if name := p.shardOf[i].name; inTokyo == (name == "10.0.0.5") {
			t.Errorf("%s plays account %d, of validator %d", name, a.Number, a.Validators[0])
		}
	}
	if a, b := p.find("10.0.0.6").accounts, p.find("10.0.0.7").accounts; b == 0 || a-b > 1 {
		t.Errorf("Tokyo's machines play %d and %d accounts", a, b)
	}
}

func TestAPlanThatCannotBeHonouredIsAnError(t *testing.T) {
	const partition = `fault = [{kind = "partition", at_s = 1, duration_s = 1, of_f = [0.0, 1.0]}]`
	for want, c := range map[string][3]string{
		"regions are":            {"", "mars=10.0.0.1", "10.0.0.2"},
		"us-west has no machine": {"", "us-east=10.0.0.1", "10.0.0.2"},
		"clients: ":              {"", "10.0.0.1", ""},
		"from outside":           {partition, "10.0.0.1", "10.0.0.2"},
	} {
		if _, err := plan(t, c[0], c[1], c[2]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", c, err, want)
		}
	}
}
