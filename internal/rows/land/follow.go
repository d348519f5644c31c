package land

import (
	"encoding/json"
	"slices"
)

// Marks say which keys rows have left and which they have taken, but not which went where. That need not be known if all
// those rows have the same values in the target's own columns. Otherwise a row is known by its other values, if each that
// has left has arrived with those unchanged. Any other is in doubt.

// movedRow is a key that one of the source's rows has left or taken.
type movedRow struct {
	key          string
	marks        marks
	ours, theirs string    // a digest of the columns that are shared and not in the key; empty where that side has no row
	values       []*string // the target's, in the columns that the source lacks
}

func (r movedRow) leaves() bool  { return r.marks.has(moved) && r.theirs != "" }
func (r movedRow) arrives() bool { return r.marks.has(arrived) && r.ours != "" }

// mayBeNew reports whether the row that left or took the key may be one that the source inserted.
func (r movedRow) mayBeNew() bool {
	if r.marks.has(arrived) {
		return r.marks.has(renewed)
	}
	return r.theirs == "" || r.ours == "" && r.marks.has(renewed)
}

// follower works out which values each row that arrives must have.
type follower struct {
	byDefault []*string // what a new row has; nil if that varies
	unsure    bool      // a mark may be of a change that the target has already

	rows                 []movedRow // up to one more than maxJoinedRows
	departures, arrivals int
	first                string // the values of the first that leaves
	varied               bool   // another has others
	displaces            bool   // a row lands on a key at which the target has another
	mixed                bool   // a row that arrives may be none of those that leave
}

// followed is what it finds. Values are a JSON array of texts.
type followed struct {
	common   string                     // those of every row that arrives, if they are the same
	byKey    map[string]json.RawMessage // otherwise
	certain  bool                       // a row at a key that another has left, and that none has taken, is new
	doubtful []movedRow
}

func spellValues(values []*string) string {
	text, _ := json.Marshal(values) //nolint:errchkjson // strings always marshal
	return string(text)
}

func (f *follower) overflows() bool { return len(f.rows) > maxJoinedRows }

func (f *follower) add(row movedRow) {
	if row.leaves() {
		f.departures++
		if f.departures == 1 {
			f.first = spellValues(row.values)
		}
		f.varied = f.varied || spellValues(row.values) != f.first
	}
	if row.arrives() {
		f.arrivals++
	}
	f.displaces = f.displaces || row.ours != "" && row.theirs != ""
	f.mixed = f.mixed || row.mayBeNew() || f.unsure && row.arrives() && row.theirs != ""
	if !f.overflows() || row.arrives() && f.arrivals == 1 {
		row.values = slices.Clone(row.values)
		f.rows = append(f.rows, row)
	}
}

func (f *follower) follow() (found followed) {
	if f.departures == 0 || f.arrivals == 0 {
		return found
	}
	found.certain = !f.mixed && f.arrivals == f.departures
	if !f.varied && (found.certain || f.first == spellValues(f.byDefault)) {
		found.common = f.first
		return found
	}
	left, balance := map[string]map[string]bool{}, map[string]int{}
	for _, row := range f.rows {
		if row.leaves() {
			if left[row.theirs] == nil {
				left[row.theirs] = map[string]bool{}
			}
			left[row.theirs][spellValues(row.values)] = true
			balance[row.theirs]++
		}
		if row.arrives() {
			balance[row.ours]--
		}
	}
	known := found.certain && !f.overflows()
	for _, surplus := range balance {
		known = known && surplus == 0
	}
	found.byKey = map[string]json.RawMessage{}
	for _, row := range f.rows {
		if known && row.arrives() && len(left[row.ours]) == 1 {
			for values := range left[row.ours] {
				found.byKey[row.key] = json.RawMessage(values)
			}
		} else if row.arrives() || row.ours != "" && row.leaves() && !found.certain {
			found.doubtful = append(found.doubtful, row)
		}
	}
	return found
}
