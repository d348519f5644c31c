package answers

import (
	"bytes"
	"slices"
	"strconv"
)

// maxChanged bounds a row that a door makes. No index can find it too large, and no fetch would withhold a value of it.
const maxChanged = widest - 8

// A Verb is the command of a Change.
type Verb string

// The tag of each is its Verb and the number of rows.
const (
	Insert Verb = "INSERT 0"
	Update Verb = "UPDATE"
	Delete Verb = "DELETE"
)

// A Change is a write of one row, by its key, that only puts given values in columns. Its constraints are all listed here, and
// compare values that a door holds. So a door can work out the row that it leaves, and tell that PostgreSQL would not refuse it.
//
// It never works out an error. A write that would fail is declined, and PostgreSQL then says why.
type Change struct {
	Walk       // has the Givens, and the Results of its RETURNING
	Read  Read // has its table, and then the parent of each of References
	Verb  Verb
	Key   []Input // the row that it updates or deletes
	Set   []Input
	Drawn *Drawn // an insertion's column that a sequence fills

	Checks     []Check
	Uniques    [][]int // of Held columns, the first of which is Searched
	References [][]int // likewise, in the order of the parent's key
}

// An Input is what a Change has for one of the Held columns.
type Input struct {
	Column int
	Given  int // counts from 1; zero is NULL
	Reader Reader
}

// Drawn is a column that takes the next key of one of main's sequences. That rises by one, and its end is out of reach.
type Drawn struct {
	Column   int
	Sequence uint32
}

// A Check is a constraint that compares a number with a constant.
type Check struct {
	Column int
	Holds  Outcome
	Than   []byte
}

// editing is a walker's work on a Change.
type editing struct {
	change    *Change
	key, sets [][]byte // the texts of those Inputs
	sought    [][]byte
	drawn     int64
	edit      edit // whose table is nil if it has found no row
}

// An edit is what has become of one key.
type edit struct {
	table *Table
	version
	before row  // as it was committed, if there was one
	closes bool // that was the branch's own
}

// startChange reports whether the walker can take these parameters.
func (w *walker) startChange(c *Change, params Params, m manner) (ok bool) {
	w.Walk, w.change, w.room = &c.Walk, c, w.room[:0]
	w.key, ok = w.readInputs(w.key[:0], c.Key, params, m)
	if !ok || slices.ContainsFunc(w.key, func(text []byte) bool { return text == nil }) {
		return false
	}
	w.sets, ok = w.readInputs(w.sets[:0], c.Set, params, m)
	return ok && m.exact
}

func (w *walker) readInputs(texts [][]byte, inputs []Input, params Params, m manner) (_ [][]byte, ok bool) {
	for _, in := range inputs {
		if in.Given == 0 {
			texts = append(texts, nil)
			continue
		}
		given := w.Givens[in.Given-1]
		text, inBinary := given.Literal, false
		if given.Param > 0 {
			text, inBinary = params.Param(given.Param)
		}
		if text != nil && given.Kind != Unwatched {
			var v value
			v, w.room, ok = given.read(params, w.room)
			if !ok {
				return texts, false
			}
			text, inBinary = v.text, false
		}
		if text != nil {
			text, ok = in.Reader(text, inBinary, m)
			if !ok {
				return texts, false
			}
		}
		texts = append(texts, text)
	}
	return texts, true
}

// judge is run for a Change. It leaves the row that is to be returned as the only one found.
func (w *walker) judge() {
	c, from := w.change, &w.sources[0]
	table := from.table
	w.edit, w.order = edit{}, w.order[:0]
	w.cells = slices.Grow(w.cells[:0], len(table.Held))[:len(table.Held)]
	clear(w.cells)
	var old row
	if c.Verb != Insert {
		old = w.lookUp(0, keyColumns(table), w.key)
		if old == nil {
			return
		}
		for i := range w.cells {
			w.cells[i] = w.cell([]row{old}, Cell{Column: i})
		}
	}
	for i, in := range c.Set {
		w.cells[in.Column] = w.sets[i]
	}
	if c.Drawn != nil {
		w.cells[c.Drawn.Column] = strconv.AppendInt(nil, w.drawn, 10)
	}
	if c.Verb == Delete {
		clear(w.cells[len(table.Key):])
	} else if w.lack == nothing && !w.allows(old) && w.lack == nothing {
		w.lack = aWay
	}
	if w.lack != nothing {
		return
	}

	size := len(w.cells) * 2
	for _, cell := range w.cells {
		size += len(cell)
	}
	w.edit = edit{table: table, version: version{appendRow(make([]byte, 0, size), w.cells, false), c.Verb == Delete}, before: old}
	earlier, own := w.draft.find(table, w.edit.row), from.own.hides(table, w.edit.row)
	switch {
	case size > maxChanged, c.Verb == Insert && (own || earlier != nil): // a key that is used again needs a mark, which only the general form leaves
		w.lack = aWay
	case earlier != nil:
		w.edit.before, w.edit.closes = earlier.before, earlier.closes
	default:
		w.edit.closes = own
	}
	if c.Verb != Delete {
		old = w.edit.row
	}
	w.found, w.order = append(w.found, old), append(w.order, 0)
}

// keyColumns returns the places of a table's key among its Held columns.
func keyColumns(t *Table) []int { return firstColumns[:len(t.Key)] }

var firstColumns = func() (all [32]int) { // which is the most that an index may have
	for i := range all {
		all[i] = i
	}
	return all
}()

// allows reports whether the walker's cells, in place of a row that may be nil, break no constraint.
func (w *walker) allows(old row) bool {
	c, table := w.change, w.sources[0].table
	for i, column := range table.Held {
		if column.NotNull && w.cells[i] == nil {
			return false
		}
	}
	for _, check := range c.Checks {
		if value := w.cells[check.Column]; value != nil {
			order, ok := parseDecimal(value).compare(parseDecimal(check.Than))
			if !ok || check.Holds&[...]Outcome{Less, Same, Greater}[1+order] == 0 {
				return false
			}
		}
	}
	for _, columns := range c.Uniques {
		if values := w.newValues(columns, old); values != nil && (w.lookUp(0, columns, values) != nil || w.lack != nothing) {
			return false
		}
	}
	for i, columns := range c.References {
		if values := w.newValues(columns, old); values != nil && w.lookUp(1+i, keyColumns(w.sources[1+i].table), values) == nil {
			return false
		}
	}
	return true
}

// newValues returns some of the walker's cells, unless one is NULL or the old row had them all.
func (w *walker) newValues(columns []int, old row) [][]byte {
	w.sought = w.sought[:0]
	for _, column := range columns {
		if w.cells[column] == nil {
			return nil
		}
		w.sought = append(w.sought, w.cells[column])
	}
	if old != nil && w.has(old, columns, w.sought) {
		return nil
	}
	return w.sought
}

func (w *walker) has(r row, columns []int, values [][]byte) bool {
	for i, column := range columns {
		if value := w.cell([]row{r}, Cell{Column: column}); value == nil || !bytes.Equal(value, values[i]) {
			return false
		}
	}
	return true
}

// lookUp returns a row of one of the sources that has some values, or nil if it has none or something is lacking.
func (w *walker) lookUp(source int, columns []int, values [][]byte) row {
	from := &w.sources[source]
	n, _ := from.table.Kinds[columns[0]].number(values[0], false)
	p := probe{span{n, n, place(columns[0])}, values[0]}
	if w.lack != nothing {
		return nil
	}
	w.stack, w.lack = from.find(&p, w.stack[:0])
	if w.lack != nothing {
		w.lacking, w.probe = source, p
		return nil
	}
	for _, r := range w.stack {
		if w.has(r, columns, values) {
			return r
		}
	}
	return nil
}
