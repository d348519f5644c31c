package sql

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A model of a small database, in which every table and column has an id that no rename changes.

type modelColumn struct {
	name, kind string
	preset     string // its default; empty is NULL, here and in rows
	fill       string // what the rows had when it was added
	scale      int    // how often its values have been converted
}

type modelTable struct {
	name    string
	keyless bool // its ids are distinct all the same
	keyKind string
	columns map[int]modelColumn
	rows    map[int]map[int]string // by key, and then by column
	indexes map[string]int         // each on one column
}

type model map[int]*modelTable

func (m model) clone() model {
	copied := model{}
	for id, t := range m {
		copied[id] = t.clone()
	}
	return copied
}

func (t *modelTable) clone() *modelTable {
	copied := *t
	copied.columns, copied.indexes, copied.rows = maps.Clone(t.columns), maps.Clone(t.indexes), map[int]map[int]string{}
	for key, row := range t.rows {
		copied.rows[key] = maps.Clone(row)
	}
	return &copied
}

func sorted[V any](m map[int]V) []int { return slices.Sorted(maps.Keys(m)) }

// facts spells the model as factsOf spells a database.
func (m model) facts() (facts []string) {
	for _, t := range m {
		facts = append(facts, t.facts()...)
	}
	slices.Sort(facts)
	return facts
}

func (t *modelTable) facts() []string {
	facts := []string{fmt.Sprintf("%s has id %s ", t.name, t.keyKind)}
	for _, c := range t.columns {
		facts = append(facts, fmt.Sprintf("%s has %s %s %s", t.name, c.name, c.kind, c.preset))
	}
	for name, column := range t.indexes {
		facts = append(facts, fmt.Sprintf("%s indexes %s as %s", t.name, t.columns[column].name, name))
	}
	for key, row := range t.rows {
		cells := []string{fmt.Sprint("id=", key)}
		for id, c := range t.columns {
			cells = append(cells, c.name+"="+row[id])
		}
		slices.Sort(cells)
		facts = append(facts, t.name+" holds "+strings.Join(cells, " "))
	}
	slices.Sort(facts)
	return facts
}

// threeWay merges models value by value. It notes each thing that no merge could keep.
type threeWay struct {
	toMain bool
	losses []string
}

func (w *threeWay) lose(format string, args ...any) {
	w.losses = append(w.losses, fmt.Sprintf(format, args...))
}

func pick[T comparable](w *threeWay, what string, base, ours, theirs T) T {
	if ours == base {
		return theirs
	} else if theirs != base && theirs != ours {
		w.lose("both sides changed %s", what)
	}
	return ours
}

func (w *threeWay) merge(base, ours, theirs model) model {
	merged := model{}
	for _, side := range []model{ours, theirs} {
		for id, t := range side {
			if base[id] == nil {
				merged[id] = t.clone()
			}
		}
	}
	for id, was := range base {
		for _, sides := range [][2]model{{ours, theirs}, {theirs, ours}} {
			mover, other := sides[0], sides[1][id]
			taken := slices.ContainsFunc(sorted(mover), func(next int) bool { return next != id && mover[next].name == was.name })
			if (mover[id] == nil || taken) && other != nil && other.differs(was) {
				w.lose("one side dropped or swapped out table %s, and the other changed it", was.name)
			}
		}
		if ours[id] != nil && theirs[id] != nil {
			merged[id] = w.table(was, ours[id], theirs[id])
		}
	}
	return merged
}

// differs leaves out a change of name.
func (t *modelTable) differs(was *modelTable) bool {
	renamed := *t
	renamed.name = was.name
	return !slices.Equal(renamed.facts(), was.facts())
}

func (w *threeWay) table(base, ours, theirs *modelTable) *modelTable {
	t := &modelTable{
		name: pick(w, "a table's name", base.name, ours.name, theirs.name), keyKind: pick(w, "a key", base.keyKind, ours.keyKind, theirs.keyKind),
		keyless: base.keyless, columns: map[int]modelColumn{}, rows: map[int]map[int]string{}, indexes: map[string]int{},
	}
	for _, sides := range [][2]*modelTable{{ours, theirs}, {theirs, ours}} {
		side, other := sides[0], sides[1]
		for id, c := range side.columns {
			was, inherited := base.columns[id]
			now, stays := other.columns[id]
			if !inherited {
				t.columns[id] = c
			} else if stays {
				t.columns[id] = modelColumn{
					name: pick(w, "a column's name", was.name, c.name, now.name), kind: pick(w, "a type", was.kind, c.kind, now.kind),
					preset: pick(w, "a default", was.preset, c.preset, now.preset), fill: was.fill, scale: max(c.scale, now.scale),
				}
			}
			taken := slices.ContainsFunc(sorted(other.columns), func(next int) bool { return next != id && other.columns[next].name == was.name })
			if inherited && (!stays || taken || now.scale != was.scale) && side.wrote(base, id) {
				w.lose("one side dropped, swapped out or converted column %s, and the other wrote to it", was.name)
			}
		}
	}
	for _, side := range []*modelTable{ours, theirs} {
		for name := range side.indexes {
			if column := pick(w, "an index", base.indexes[name], ours.indexes[name], theirs.indexes[name]); column != 0 {
				t.indexes[name] = column
			}
		}
		for key := range side.rows {
			if row := w.row(t, key, base, ours, theirs); row != nil {
				t.rows[key] = row
			}
		}
	}
	return t
}

// wrote reports whether a column has a value that base lacks, other than a new row's default.
func (t *modelTable) wrote(base *modelTable, column int) bool {
	for key, row := range t.rows {
		if was := base.rows[key]; was != nil && was[column] != row[column] || was == nil && row[column] != "" && row[column] != t.columns[column].preset {
			return true
		}
	}
	return false
}

func (w *threeWay) row(t *modelTable, key int, base, ours, theirs *modelTable) map[int]string {
	was, our, their := base.rows[key], ours.rows[key], theirs.rows[key]
	row := map[int]string{}
	for id, c := range t.columns {
		_, oursHas := ours.columns[id]
		_, theirsHas := theirs.columns[id]
		inherited := c.fill
		if oursHas && theirsHas {
			inherited = was[id]
		}
		switch {
		case our != nil && their != nil && oursHas && theirsHas:
			row[id] = pick(w, "a value", was[id], our[id], their[id])
		case our != nil && oursHas:
			row[id] = our[id]
		case their != nil && theirsHas:
			row[id] = their[id]
		case our != nil && w.toMain && was == nil:
			row[id] = c.preset
		default:
			row[id] = c.fill
		}
		if was != nil && (our == nil || their == nil) && row[id] != inherited && c.scale == base.columns[id].scale {
			w.lose("one side deleted row %d, and the other changed it", key)
		}
	}
	if was != nil && (our == nil || their == nil) {
		return nil
	}
	return row
}
