package branch

import (
	"encoding/json"
	"strings"
)

// ReportBytes is how much of a merge's conflicts is reported in full. The rest are shortened.
const ReportBytes = 4 << 20

const (
	shortKey   = 4096 // the longest path
	shortSide  = 1024
	shortValue = 64
)

// Fit shortens the conflict if it takes more than room, and returns the room that is left. Its ID stands.
func (c *Conflict) Fit(room int) (left int) {
	if whole := c.size(); whole > room {
		c.Key, c.Detail = cutOff(c.Key, shortKey), cutOff(c.Detail, shortSide)
		c.Base, c.Ours, c.Theirs = shorten(c.Base), shorten(c.Ours), shorten(c.Theirs)
		c.Shortened = c.Shortened || c.size() != whole
	}
	return room - c.size()
}

// Fit does the same for a change.
func (c *Change) Fit(room int) (left int) {
	fitted := Conflict{Key: c.Key, Base: c.Before, Ours: c.After, Shortened: c.Shortened}
	left = fitted.Fit(room)
	c.Key, c.Before, c.After, c.Shortened = fitted.Key, fitted.Base, fitted.Ours, fitted.Shortened
	return left
}

func (c *Conflict) size() int {
	return len(c.Key) + len(c.Detail) + len(c.Base) + len(c.Ours) + len(c.Theirs)
}

func cutOff(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit-len("…")], "") + "…"
}

// shorten makes each long value of a JSON object a text of its first bytes, and drops them all if that is not enough.
func shorten(side json.RawMessage) json.RawMessage {
	if len(side) <= shortSide {
		return side
	}
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(side, &fields) // anything else is dropped below
	for name, value := range fields {
		if len(value) > shortValue {
			fields[name], _ = json.Marshal(cutOff(strings.TrimPrefix(string(value), `"`), shortValue-2))
		}
	}
	if short, err := json.Marshal(fields); fields != nil && err == nil && len(short) <= shortSide {
		return short
	}
	return json.RawMessage("{}")
}
