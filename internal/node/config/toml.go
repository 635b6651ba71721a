package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/halyard-exchange/halyard/protocol/textfile"
)

// DecodeTOML reads a file of settings into a struct. It refuses one that is unknown or comes twice, and names the line.
func DecodeTOML(file []byte, settings any) error {
	text := textfile.Text(file)
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(settings)
	var written map[string]any
	if err == nil {
		err = toml.Unmarshal(text, &written)
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: there is no setting %s", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		if setting := strings.Join(malformed.Key(), "."); setting != "" {
			return fmt.Errorf("line %d: %s: %w", line, setting, err)
		}
		return fmt.Errorf("line %d: %w", line, err)
	}
	if odd, other, found := spelledTwice(written, reflect.TypeOf(settings)); found {
		return fmt.Errorf("line %d: %s and %s are one setting; spell it the same everywhere", lineOfKey(text, odd), odd, other)
	}
	return err
}

// spelledTwice finds two keys of one table that name the same field. The decoder matches a field in any letter case,
// but notices a repeat only in the same case, so the later key would replace the earlier in silence.
func spelledTwice(written any, into reflect.Type) (odd, other string, found bool) {
	table, _ := written.(map[string]any)
	keys := slices.Sorted(maps.Keys(table)) // capitals first
	var elements []any
	switch into.Kind() {
	case reflect.Pointer:
		elements = []any{written}
	case reflect.Slice:
		elements, _ = written.([]any)
	case reflect.Map: // Its keys are the user's own names, whose case counts.
		for _, key := range keys {
			elements = append(elements, table[key])
		}
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(into) {
			tag, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			isAnother := func(key string) bool { return !strings.EqualFold(key, cmp.Or(tag, field.Name)) }
			spellings := slices.DeleteFunc(slices.Clone(keys), isAnother)
			if len(spellings) == 0 {
				continue
			}
			if len(spellings) > 1 {
				return spellings[0], spellings[1], true
			}
			if odd, other, found = spelledTwice(table[spellings[0]], field.Type); found {
				return odd, other, true
			}
		}
	}
	for _, element := range elements {
		if odd, other, found = spelledTwice(element, into.Elem()); found {
			return odd, other, true
		}
	}
	return "", "", false
}

// lineOfKey returns the first line on which a key has this name.
func lineOfKey(text []byte, name string) (line int) {
	var parser unstable.Parser
	var search func(*unstable.Node)
	search = func(node *unstable.Node) {
		if node.Kind == unstable.Key && string(node.Data) == name {
			line = parser.Shape(node.Raw).Start.Line
		}
		for children := node.Children(); line == 0 && children.Next(); {
			search(children.Node())
		}
	}
	parser.Reset(text)
	for line == 0 && parser.NextExpression() {
		search(parser.Expression())
	}
	return line
}
