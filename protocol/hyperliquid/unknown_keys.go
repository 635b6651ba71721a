package hyperliquid

// A client signs all of an action. If a key were ignored, the digest would be another, and the signature
// a stranger's: the trader would be told that its account does not exist. So such a key is refused by name.

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// checkKeys refuses a body whose action says anything that r, which was read from it, does not.
// Keys beside the action are left alone, since they are not signed and clients put their own options there.
func (r *Request) checkKeys(body []byte) error {
	var sent struct{ Action any }
	if err := json.Unmarshal(body, &sent); err != nil {
		return refusal.Errorf(refusal.Malformed, "the request cannot be read: %.200v", err)
	}
	known := r.action()
	if r.Type.ByOwner() { // Its nonce goes by one of these names, and a client may repeat it under the other.
		known["nonce"], known["time"] = r.Nonce, r.Nonce
	}
	if path, found := unknownKey(sent.Action, known); found {
		const text = "%s has the key %.80q, which Halyard does not support: leave it out and sign again"
		return refusal.Errorf(refusal.BadRequest, text, r.Type, strings.TrimPrefix(path, "."))
	}
	return nil
}

// unknownKey returns the path of a key that sent has and known lacks. Of several it gives the first in the alphabet.
func unknownKey(sent, known any) (path string, found bool) {
	switch known := known.(type) {
	case []object:
		items, _ := sent.([]any)
		for i := range min(len(items), len(known)) {
			if rest, found := unknownKey(items[i], known[i]); found {
				return fmt.Sprintf("[%d]%s", i, rest), true
			}
		}
	case object:
		members, _ := sent.(object)
		for key, value := range members {
			rest, isUnknown := "", !meansAbsent(key, value)
			if counterpart, isKnown := known[key]; isKnown {
				rest, isUnknown = unknownKey(value, counterpart)
			}
			if isUnknown && (!found || "."+key+rest < path) {
				path, found = "."+key+rest, true
			}
		}
	}
	return path, found
}

// meansAbsent reports whether a member only spells out what leaving it out would mean.
func meansAbsent(key string, value any) bool {
	isFlag := key == "a" || key == "f"
	return value == nil || isFlag && value == false
}
