// Package answers records what a node's public API says, so that a later release can be held to it.
package answers

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// An Answer is one field of the response to one call of the native API.
type Answer struct {
	Method  string
	Request string // in JSON
	Field   string
	// Grows says that the field is a list to which later blocks may add.
	Grows bool
	Value any
}

// Call makes a call in JSON, and decodes its response.
func Call(endpoint, method, request string, into any) error {
	client := http.Client{Timeout: 10 * time.Second}
	response, err := client.Post(endpoint+"/halyard.v1.Exchange/"+method, "application/json", strings.NewReader(request))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s", method, request, bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, into)
}

// Record sets a.Value to what a node says. An empty answer is an error, since it would hold a later release to nothing.
func (a *Answer) Record(endpoint string) error {
	var response map[string]any
	if err := Call(endpoint, a.Method, a.Request, &response); err != nil {
		return err
	}
	if a.Value = response[a.Field]; a.Value == nil {
		return fmt.Errorf("%s %s: the response has no %s", a.Method, a.Request, a.Field)
	}
	return nil
}

// Check returns an error unless a node still gives every answer. It may have added fields.
func Check(endpoint string, recorded []Answer) error {
	for _, was := range recorded {
		now := was
		if err := now.Record(endpoint); err != nil {
			return err
		}
		if list, isList := now.Value.([]any); isList && was.Grows {
			now.Value = list[:min(len(list), len(was.Value.([]any)))]
		}
		if err := compare(was.Field, was.Value, now.Value); err != nil {
			return fmt.Errorf("%s %s: %w", was.Method, was.Request, err)
		}
	}
	return nil
}

// commitField holds a block's signatures. Each node keeps those of whichever quorum it heard first.
const commitField = "signedHeader"

func compare(path string, was, now any) error {
	switch was := was.(type) {
	case map[string]any:
		fields, _ := now.(map[string]any)
		for name, value := range was {
			if err := compare(path+"."+name, value, fields[name]); err != nil && name != commitField {
				return err
			}
		}
	case []any:
		list, _ := now.([]any)
		if len(list) != len(was) {
			return fmt.Errorf("%s had %d items, and has %d", path, len(was), len(list))
		}
		for i := range was {
			if err := compare(fmt.Sprintf("%s[%d]", path, i), was[i], list[i]); err != nil {
				return err
			}
		}
	default:
		if was != now {
			return fmt.Errorf("%s was %v, and is %v", path, was, now)
		}
	}
	return nil
}
