package land

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A choice between two versions of a row is a write of the target's, which names the version that it kept and the one
// that it rejected. choice.go in package merge says why, and has the same rules for files and objects.
//
// A branch has those names in its version's tine_extra, and main in its origin. Where the target keeps its row, a
// branch stores a copy, marked tine_kept, and main only an origin: the user's table is not written.

// identity is what a merge knows a version by. A version that no merge wrote is its own origin.
type identity struct {
	Branch       branch.ID `json:"branch"`
	From         string    `json:"from"`
	OriginBranch branch.ID `json:"origin_branch"`
	OriginFrom   string    `json:"origin_from"`
}

type choice struct {
	Kept     identity `json:"kept"`
	Rejected identity `json:"rejected"`
}

// version is one side's of a row. Its choices are latest first.
type version struct {
	identity
	Choices []choice `json:"choices"`
}

// mark is what the target is to record for one key. Without an origin, that is a new write.
type mark struct {
	OriginBranch branch.ID `json:"origin_branch,omitempty"`
	OriginFrom   string    `json:"origin_from,omitempty"`
	Choices      []choice  `json:"choices"`
	Kept         bool      `json:"kept"` // the row stays as the target has it
}

// chosen is a landing's part in that.
type chosen struct {
	yield   bool            // they can give way, since the merge has one base
	barred  []string        // but not at these keys, whose version there one side has never seen
	offered bool            // the source may have choices
	marks   map[string]mark // by key
	settled int             // how many of Skipped both sides had changed; see keptOut
	idle    []string        // the keys at which ours is a choice that changes nothing
}

// choose returns the mark of a new write that holds what kept does.
func choose(kept version, rejected identity, stays bool) mark {
	choices := append([]choice{{kept.identity, rejected}}, kept.Choices...)
	return mark{Choices: choices[:min(len(choices), branch.MaxChoices)], Kept: stays}
}

// agree reports whether two versions are choices of the same write.
func agree(a, b version) bool {
	if a.Choices == nil || b.Choices == nil {
		return false
	}
	x, y := a.Choices[len(a.Choices)-1].Kept, b.Choices[len(b.Choices)-1].Kept
	return x.OriginBranch == y.OriginBranch && x.OriginFrom == y.OriginFrom
}

// hasMerged reports whether a plan's source may have anything to offer that a merge wrote.
func hasMerged(plan *branch.Merge) bool {
	lineage := branch.Instant{View: plan.Source, Cut: plan.Layers[0]}.Cuts()
	for _, cut := range plan.Known {
		if !slices.Contains(lineage, cut) {
			return true
		}
	}
	return plan.MainHas != nil
}

// MayOfferChoices is that, for a table in which rows can be chosen.
func (l *landing) MayOfferChoices() bool {
	return l.chosen.offered && l.Undo == nil && len(l.Ours.Key) > 0
}

// Staying returns the keys of ours that do not land.
func (l *landing) Staying() []string { return slices.Concat(l.Skipped, l.chosen.idle) }

// keptOut returns the keys that theirs has left out for a constraint's sake. Nobody chose the target's row at such a key over
// the source's, so there is nothing to write. The target has not seen the source's, as after an exclusion.
func (l *landing) keptOut() []string {
	if len(l.Theirs.Key) == 0 || l.Undo != nil {
		return nil
	}
	return l.Skipped[l.chosen.settled:]
}

// Whole returns the landing with every key of ours, as the source has it.
func (l *landing) Whole() *landing {
	whole := *l
	whole.Skipped, whole.chosen.idle, whole.joins = nil, nil, joins{}
	return &whole
}

// Offered is the part of the source that the target may not have received.
func (l *landing) Offered() stretch {
	return stretch{Rows: l.Source, Of: l.Source.Table, Floor: l.OnMain().Floor}
}

// OfferedKey lists the key of row o, which has the target's types, as the source stores it. A label that the target has
// renamed has no way back and matches nothing. That loses a choice's names, which costs at most a conflict.
func (l *landing) OfferedKey() string {
	var fields []string
	theirs := l.Theirs.KeyColumns()
	for i, ours := range l.Source.KeyColumns() {
		value := "o." + theirs[i].Field
		switch {
		case ours.Stored == theirs[i].Stored:
		case relabel(theirs[i], ours, value) != "":
			value = "NULL::" + ours.Stored
		default:
			value += "::text::" + ours.Stored
		}
		fields = append(fields, value+lineage.Collate(ours.Collation)+" AS "+ours.Field)
	}
	return strings.Join(fields, ", ")
}

// choicesQuery is the argument of the template "gives way".
type choicesQuery struct {
	Side  *landing // whose Saw speaks of the side to which a version may give way
	Stamp string
}

// Possible reports whether any version can.
func (q choicesQuery) Possible() bool { return q.Side.chosen.yield }

// Barred returns the keys at which none can.
func (q choicesQuery) Barred() []string { return q.Side.chosen.barred }

// Choices asks whether a version of the target's gives way to the source.
func (l *landing) Choices(stamp string) choicesQuery { return choicesQuery{l, stamp} }

// sidesQuery is the argument of the template "chosen sides".
type sidesQuery struct {
	Landing *landing
	Ours    choicesQuery // whether the source's version gives way to the target
	Keys    []string     // without any, those at which ours is a choice
}

// sides is a row of that.
type sides struct {
	Key                  string
	Ours, Theirs         version
	Unseen               bool // the source has not seen theirs
	OursYields           bool
	TheirsYields, Equals bool
}

func (st *staging) readSides(ctx context.Context, l *landing, keys []string) ([]sides, error) {
	target := *l
	target.Known, target.unseen = lineage.Known(st.plan.Holds()), l.declined
	rows, _ := st.conn.Query(ctx, render("chosen sides", sidesQuery{l.Whole(), choicesQuery{&target, "s"}, keys}))
	return pgx.CollectRows(rows, pgx.RowToStructByPos[sides])
}

// weighChoices finds the choices that the source offers, and takes from the landing those that change nothing.
func (st *staging) weighChoices(ctx context.Context, l *landing) error {
	l.chosen.marks, l.chosen.idle = map[string]mark{}, nil
	if l.chosen.yield && l.HasBase() && (l.Gapped() || l.declined != nil) {
		based := *l
		based.joins.bases = []lineage.Table{l.Base}
		unshared, err := st.unsharedBases(ctx, &based)
		if err != nil {
			return err
		}
		l.chosen.barred = slices.Sorted(maps.Keys(unshared))
	}
	if !l.MayOfferChoices() {
		return nil
	}
	all, err := st.readSides(ctx, l, nil)
	for _, s := range all {
		passed := mark{OriginBranch: s.Ours.OriginBranch, OriginFrom: s.Ours.OriginFrom, Choices: s.Ours.Choices, Kept: !s.Unseen && s.Equals}
		switch {
		case s.Unseen && agree(s.Ours, s.Theirs):
			passed = choose(s.Theirs, s.Ours.Choices[0].Rejected, true)
		case s.Unseen && s.OursYields && !s.TheirsYields:
			l.chosen.idle = append(l.chosen.idle, s.Key)
			continue
		}
		l.chosen.marks[s.Key] = passed
		if passed.Kept {
			l.chosen.idle = append(l.chosen.idle, s.Key)
		}
	}
	return err
}

// noteChoices marks the rows that the plan's choices have settled. It runs when those are just the ones that both sides changed.
func (st *staging) noteChoices(ctx context.Context, l *landing) error {
	keys := slices.Concat(l.Skipped, l.overruled)
	if len(keys) == 0 || len(l.Theirs.Key) == 0 || l.Undo != nil || l.uncast {
		return nil
	}
	all, err := st.readSides(ctx, l, keys)
	for _, s := range all {
		if slices.Contains(l.Skipped, s.Key) {
			l.chosen.marks[s.Key] = choose(s.Theirs, s.Ours.identity, true)
		} else {
			l.chosen.marks[s.Key] = choose(s.Ours, s.Theirs.identity, false)
		}
	}
	return err
}

// Marks is SQL for them, by key.
func (l *landing) Marks() string {
	text, _ := json.Marshal(l.chosen.marks) //nolint:errchkjson // numbers and strings always marshal
	return schema.Literal(string(text)) + "::jsonb"
}

// recordChoices stores the marks, once the landing's rows are written.
func (st *staging) recordChoices(ctx context.Context, l *landing) error {
	maps.DeleteFunc(l.chosen.marks, func(key string, m mark) bool {
		_, joined := l.joins.rows[key]
		return joined || !m.Kept && slices.Contains(l.Skipped, key)
	})
	if len(l.chosen.marks) == 0 || st.plan.ID == 0 {
		return nil
	}
	template := "choices into a branch"
	if st.target.IsMainNow() {
		template = "choices into main"
	}
	raced, err := st.write(ctx, "", render(template, l.Whole()))
	if err != nil {
		return err
	}
	return st.count(l, recordOrigins, raced)
}
