package workload

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// A table reads one TOML table. Each getter takes its key out, so what is left at
// the end is unknown. A getter that meets a bad value notes it and returns something
// harmless, so that one pass reports every mistake in a file.
type table struct {
	path     string // such as "phase[2].", for messages
	keys     map[string]any
	problems *[]error
}

// limits is the closed interval that a number must lie in.
type limits struct {
	low, high float64
	words     string
}

// largest keeps every number far from overflowing a count or a duration.
const largest = 1e9

// roundingError forgives what binary floats do to a file's decimals.
const roundingError = 1e-9

var (
	nonNegative = limits{0, largest, "from 0 to 1e9"}
	positive    = limits{1e-6, largest, "above 0 and at most 1e9"}
	lifetime    = limits{0, 1e7, "from 0 to 1e7"}
	length      = limits{1e-6, 1e7, "above 0 and at most 1e7"}
	depth       = limits{1e-6, 1e6, "above 0 and at most 1e6"}
	exponent    = limits{0, 20, "from 0 to 20"}
	fraction    = limits{0, 1, "from 0 to 1"}
	sigma       = limits{0, 4, "from 0 to 4"}
)

func between(low, high float64) limits {
	return limits{low, high, fmt.Sprintf("from %v to %v", low, high)}
}

func (t *table) fail(key, format string, args ...any) {
	*t.problems = append(*t.problems, fmt.Errorf("%s%s: %s", t.path, key, fmt.Sprintf(format, args...)))
}

func (t *table) has(key string) bool {
	_, ok := t.keys[key]
	return ok
}

func (t *table) take(key string) (any, bool) {
	v, ok := t.keys[key]
	delete(t.keys, key)
	return v, ok
}

func (t *table) require(keys ...string) {
	for _, key := range keys {
		if !t.has(key) {
			t.fail(key, "is required")
		}
	}
}

// done reports the keys that no getter asked for.
func (t *table) done() {
	for _, key := range slices.Sorted(maps.Keys(t.keys)) {
		t.fail(key, "unknown key")
	}
}

// get returns the key's value if it has type T, and def if the key is absent.
func get[T any](t *table, key string, def T, what string) T {
	v, ok := t.take(key)
	if !ok {
		return def
	}
	typed, ok := v.(T)
	if !ok {
		t.fail(key, "must be %s, not %v", what, v)
		return def
	}
	return typed
}

// list converts each item of the key's array.
func list[T any](t *table, key string, def []T, convert func(item any) T) []T {
	if !t.has(key) {
		return def
	}
	var out []T
	for _, item := range get[[]any](t, key, nil, "a list") {
		out = append(out, convert(item))
	}
	return out
}

func (t *table) toNumber(key string, v any, l limits) float64 {
	x := math.NaN()
	switch n := v.(type) {
	case int64:
		x = float64(n)
	case float64:
		x = n
	}
	if l.low <= x && x <= l.high {
		return x
	}
	t.fail(key, "must be a number %s, not %v", l.words, v)
	return l.low
}

func (t *table) toPair(key string, v any, first, second limits) (float64, float64) {
	pair, ok := v.([]any)
	if !ok || len(pair) != 2 {
		t.fail(key, "%v must be a pair of numbers", v)
		return first.low, second.low
	}
	return t.toNumber(key, pair[0], first), t.toNumber(key, pair[1], second)
}

func (t *table) toInteger(key string, x float64) int {
	if x != math.Trunc(x) {
		t.fail(key, "must be a whole number, not %v", x)
	}
	return int(x)
}

func (t *table) toTable(key string, v any) *table {
	keys, ok := v.(map[string]any)
	if !ok {
		t.fail(key, "must be a table")
	}
	return &table{path: t.path + key + ".", keys: keys, problems: t.problems}
}

func (t *table) toChoice(key string, v any, choices []string) string {
	name, _ := v.(string)
	if !slices.Contains(choices, name) {
		t.fail(key, "must be one of %s, not %v", strings.Join(choices, ", "), v)
	}
	return name
}

func (t *table) number(key string, def float64, l limits) float64 {
	v, ok := t.take(key)
	if !ok {
		return def
	}
	return t.toNumber(key, v, l)
}

func (t *table) integer(key string, def int, l limits) int {
	return t.toInteger(key, t.number(key, float64(def), l))
}

// scaled reads a count that the scale multiplies.
func (t *table) scaled(key string, def int, scale float64) int {
	return max(1, int(math.Round(float64(t.integer(key, def, nonNegative))*scale)))
}

// duration reads a time whose unit is the key's suffix, _s or _ms.
func (t *table) duration(key string, def time.Duration, l limits) time.Duration {
	if !t.has(key) {
		return def
	}
	unit := time.Second
	if strings.HasSuffix(key, "_ms") {
		unit = time.Millisecond
	}
	return times(unit, t.number(key, 0, l))
}

func times(d time.Duration, factor float64) time.Duration {
	return time.Duration(math.Round(float64(d) * factor))
}

func (t *table) choice(key, def string, choices ...string) string {
	v, ok := t.take(key)
	if !ok {
		return def
	}
	return t.toChoice(key, v, choices)
}

func (t *table) span(key string, def Range, l limits) Range {
	v, ok := t.take(key)
	if !ok {
		return def
	}
	low, high := t.toPair(key, v, l, l)
	if low > high {
		t.fail(key, "must go from low to high")
	}
	return Range{low, high}
}

func (t *table) weighted(key string, def []Weighted, values limits) []Weighted {
	entries := list(t, key, def, func(item any) Weighted {
		value, weight := t.toPair(key, item, values, fraction)
		return Weighted{value, weight}
	})
	t.sumsToOne(key, weightsOf(entries)...)
	return entries
}

func (t *table) sumsToOne(key string, shares ...float64) {
	// Wide enough for thirds written as 0.333.
	const tolerance = 0.002
	if total := sum(shares); math.Abs(total-1) > tolerance {
		t.fail(key, "shares must sum to 1, not %.6g", total)
	}
}

// sub returns the key's table, which is empty if the key is absent.
func (t *table) sub(key string) *table {
	v, ok := t.take(key)
	if !ok {
		v = map[string]any{}
	}
	return t.toTable(key, v)
}

func (t *table) subs(key string) []*table {
	n := 0
	return list(t, key, nil, func(item any) *table {
		n++
		return t.toTable(fmt.Sprintf("%s[%d]", key, n), item)
	})
}
