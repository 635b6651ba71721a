package textfile

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// Strictness says how closely a JSON file must follow the type that it is read into.
type Strictness int

// Each level refuses all that the one before it does.
const (
	// IgnoreUnknown reads as encoding/json does.
	IgnoreUnknown Strictness = iota
	// RefuseUnknown refuses a field that the type lacks.
	RefuseUnknown
	// Complete refuses a field that is given twice, or is null or left out, unless the type omits it when empty.
	Complete
)

// UnmarshalJSON reads a file that holds one JSON value.
func UnmarshalJSON(file []byte, into any, strictness Strictness) error {
	text := Text(file)
	options := json.JoinOptions(
		jsonv1.DefaultOptionsV1(),
		jsonv1.ReportErrorsWithLegacySemantics(false),
		json.RejectUnknownMembers(strictness >= RefuseUnknown),
		jsontext.AllowDuplicateNames(strictness < Complete),
		json.MatchCaseInsensitiveNames(strictness < Complete),
	)
	if err := json.Unmarshal(text, into, options); err != nil {
		return explain(text, err)
	}
	if strictness < Complete {
		return nil
	}
	written, err := json.Marshal(into, options)
	if err != nil {
		return err
	}
	if compact := jsontext.Value(bytes.Clone(text)); compact.Compact() == nil && bytes.Equal(compact, written) {
		return nil // A program wrote the file, which may be too large to compare field by field.
	}
	var given, needed any
	if err := errors.Join(json.Unmarshal(text, &given, options), json.Unmarshal(written, &needed, options)); err != nil {
		return err
	}
	if missing, found := findMissing(given, needed, ""); found {
		return errorAt(text, offsetOf(text, missing.Parent()), missing, errors.New("it is missing; if it should be 0 or empty, write that"))
	}
	return nil
}

// findMissing compares two decoded JSON values, and finds a field that has a value only in the second.
func findMissing(given, needed any, at jsontext.Pointer) (jsontext.Pointer, bool) {
	if given == nil {
		return at, needed != nil
	}
	switch needed := needed.(type) {
	case map[string]any:
		fields, _ := given.(map[string]any)
		for _, name := range slices.Sorted(maps.Keys(needed)) {
			if missing, found := findMissing(fields[name], needed[name], at.AppendToken(name)); found {
				return missing, true
			}
		}
	case []any:
		items, _ := given.([]any)
		for i := range min(len(items), len(needed)) {
			if missing, found := findMissing(items[i], needed[i], at.AppendToken(strconv.Itoa(i))); found {
				return missing, true
			}
		}
	}
	return "", false
}

// offsetOf is where a value begins in valid JSON.
func offsetOf(text []byte, value jsontext.Pointer) int64 {
	decoder := jsontext.NewDecoder(bytes.NewReader(text), jsontext.AllowInvalidUTF8(true))
	for {
		if _, err := decoder.ReadToken(); err != nil || decoder.StackPointer() == value {
			return decoder.InputOffset()
		}
	}
}

// explain restates the decoder's error for someone who knows the file and not the Go types behind it.
func explain(text []byte, err error) error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		cause := syntax.Err
		switch {
		case errors.Is(cause, jsontext.ErrDuplicateName):
			cause = errors.New("it is given twice")
		case errors.Is(cause, io.ErrUnexpectedEOF):
			cause = errors.New("the file ends too soon")
		}
		return errorAt(text, syntax.ByteOffset, syntax.JSONPointer, cause)
	}
	meaning, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return err
	}
	cause := meaning.Err
	switch {
	case errors.Is(cause, json.ErrUnknownName):
		cause = errors.New("unknown field")
	case meaning.GoType == nil:
	case takesText(meaning.GoType) && meaning.JSONKind != '"':
		cause = errors.New("its value must be in double quotes")
	case cause == nil || errors.Is(cause, strconv.ErrSyntax):
		cause = fmt.Errorf("it must be %s", describe(meaning.GoType))
	}
	return errorAt(text, meaning.ByteOffset, meaning.JSONPointer, cause)
}

func takesText(t reflect.Type) bool {
	return t.Kind() == reflect.String || t == reflect.TypeFor[[]byte]() ||
		reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

func describe(t reflect.Type) string {
	switch t.Kind() {
	case reflect.Struct, reflect.Map:
		return "an object, in braces"
	case reflect.Slice, reflect.Array:
		return "a list, in brackets"
	case reflect.Bool:
		return "true or false"
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return "a whole number that is not negative, without quotes"
	}
	return "a whole number, without quotes"
}

// errorAt gives a cause its place, as in "line 31: markets[2].tick: ...".
func errorAt(text []byte, offset int64, field jsontext.Pointer, cause error) error {
	line := 1 + bytes.Count(text[:min(int(offset), len(text))], []byte("\n"))
	var path strings.Builder
	for token := range field.Tokens() {
		if _, err := strconv.Atoi(token); err == nil {
			path.WriteString("[" + token + "]")
		} else {
			path.WriteString("." + token)
		}
	}
	if path.Len() == 0 {
		return fmt.Errorf("line %d: %w", line, cause)
	}
	return fmt.Errorf("line %d: %.200s: %w", line, strings.TrimPrefix(path.String(), "."), cause)
}
