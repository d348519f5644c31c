package views

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Where main's plan follows an index and stops early, a branch follows that index in each layer, merges the entries, and only then asks
// which it sees. To ask in each layer first would search all of one that has nothing to give, since a merge needs the first row of each.
//
// What must hold: a walk gives all of the branch's rows, whatever its order. The order only decides what it costs.

// A Walk is a reading of a table in the order of one of main's indexes.
type Walk struct {
	Steps []Step
	// Open are the columns that the index has or tests. A condition on just these reaches the layers, and any other waits for the merge.
	Open []*schema.Column
	// Unsorted says that the index also names a column with no order, such as one of json. That cannot be Open.
	Unsorted bool
	// Layers is at least the number of branches in the lineage. Each needs a scan of its own to be in order.
	Layers int
	// Brief has the planner expect few rows of it. A routine's LIMIT may be a variable, for which it would plan to join a tenth of all.
	Brief bool
}

// A Step is one key of that order.
type Step struct {
	*schema.Column
	Descending, NullsFirst bool
}

// AnyLayers is the Layers of a walk that must serve every lineage. It follows the nearest usualLayers, and sorts what the rest have.
const (
	AnyLayers   = -1
	usualLayers = 4
)

// mostLayers bounds the scans of one walk.
const mostLayers = 32

// WalkLayers returns the Walk.Layers for a lineage, or 0 if it is too long. Long ones share a few values, and so their plans.
func (l Lineage) WalkLayers() int {
	layers := strings.Count(l.Branches, ",") + 1
	for _, rounded := range []int{1, 2, 3, 4, 8, 16, mostLayers} {
		if layers <= rounded {
			return rounded
		}
	}
	return 0
}

func (w *Walk) String() string {
	if w == nil {
		return ""
	}
	return fmt.Sprintf("%s (%s) %d %t", w.By(), each(w.Open, "@field", ","), w.Layers, w.Brief)
}

// By is what follows ORDER BY, for a row of the layers.
func (w *Walk) By() string {
	keys := make([]string, len(w.Steps))
	for i, s := range w.Steps {
		keys[i] = s.Field + map[bool]string{true: " DESC"}[s.Descending] + map[bool]string{true: " NULLS FIRST", false: " NULLS LAST"}[s.NullsFirst]
	}
	return strings.Join(keys, ", ")
}

// First is the column that leads the order.
func (w *Walk) First() *schema.Column { return w.Steps[0].Column }

// Places numbers the branches of the lineage.
func (w *Walk) Places() (places []int) {
	for n := range map[bool]int{true: usualLayers, false: w.Layers}[w.Layers == AnyLayers] {
		places = append(places, n+1)
	}
	return places
}

// Rest is the place from which branches have no scan of their own, or 0 if all do.
func (w *Walk) Rest() int { return map[bool]int{true: usualLayers + 1}[w.Layers == AnyLayers] }

// FollowsKey reports whether the index is the one on the table's key, and not one that the side tables mirror.
func (w *Walk) FollowsKey(t *schema.Table) bool {
	return slices.EqualFunc(w.Steps, t.Key, func(s Step, name string) bool { return s.Name == name })
}

var plainCollation = lazy.Compile(`^((pg_catalog\.)?"(default|C|POSIX)")?$`)

// MeetsPeers reports whether all the versions of a key come together in the walk, and no condition that reaches the layers can part them.
func (w *Walk) MeetsPeers(t *schema.Table) bool {
	// Equal values must be the same, as 1.0 and 1.00 are not, or a condition could tell them apart.
	plain := !slices.ContainsFunc(w.Steps, func(s Step) bool {
		exact := ValueType(s.Column) != "" || timeType.MatchString(s.Stored)
		return !exact || s.Equal != "OPERATOR(pg_catalog.=)" || !plainCollation.MatchString(s.Collation)
	})
	return w.FollowsKey(t) && len(w.Open) == len(w.Steps) && plain && !fault.Slow("peers")
}

// MayBeNull reports whether the statement may want rows that have no value in the first column of its walk.
func (r Read) MayBeNull() bool { return !r.Walk.First().NeverNull() && r.Appended != r.Walk.First() }

// Steered names a view like Rows that reads as main's plan does, by the Walk, Seek, Dense and Appended of a Read.
func (b *Builder) Steered(t *schema.Table, read Read) schema.Name {
	token := b.table(t).Context().Probing(read.Seek)
	switch {
	case read.Dense:
		token = b.table(t).Context()
		token.Dense = true
	case read.Walk == nil && read.Appended == nil:
		return b.Probed(t, read.Seek)
	}
	return b.table(t).require("steered", steering{Read{Walk: read.Walk, Appended: read.Appended, token: &token}})
}

// steering is such a Read, as the argument of a template.
type steering struct{ Read Read }

func (s steering) identity() string {
	identity := fmt.Sprint(s.Read.Walk, " ", s.Read.token.Seek, s.Read.token.Dense)
	if c := s.Read.Appended; c != nil {
		identity += " " + c.Field
	}
	return identity
}
