package follow

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestStrangersLoseTheirPlacesWhenFewerAreAllowed(t *testing.T) {
	admission := Admission{Strangers: 3}
	all := &downstreams{admission: func() Admission { return admission }, byKey: map[unit.Key]*downstream{}}
	var strangers []*downstream
	for i := range byte(3) {
		d, err := all.enter(unit.Key{i})
		if err != nil {
			t.Fatal(err)
		}
		strangers = append(strangers, d)
	}
	for _, allowed := range []int{3, 1, 0} {
		admission.Strangers = allowed
		streaming, calling := 0, 0
		for _, d := range strangers {
			if all.stillAdmits(d) {
				streaming++
			}
			if _, err := all.enter(d.key); err == nil {
				calling++
			}
		}
		if streaming != allowed || calling != allowed {
			t.Errorf("%d strangers are allowed, but %d keep their streams and %d may call", allowed, streaming, calling)
		}
	}
}
