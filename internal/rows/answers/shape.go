package answers

import (
	"encoding/binary"
	"encoding/hex"
	"hash/maphash"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A Kind is a class of types whose values are equal only if their bytes are.
type Kind uint8

// Only Integers keep their order as marks.
const (
	Unwatched Kind = iota
	Integer
	Text
	UUID
)

// KindOf returns Unwatched for a column whose values the door cannot compare.
func KindOf(c *schema.Column) Kind {
	bytewise := slices.Contains([]string{`pg_catalog."default"`, `pg_catalog."C"`, `"default"`, `"C"`}, c.Collation)
	switch {
	case c.Extra || c.Generated != "":
		return Unwatched
	case c.Stored == "smallint" || c.Stored == "integer" || c.Stored == "bigint":
		return Integer
	case c.Stored == "uuid":
		return UUID
	case bytewise && (c.Stored == "text" || strings.HasPrefix(c.Stored, "character varying")) && !strings.HasSuffix(c.Stored, "]"):
		return Text
	}
	return Unwatched
}

var seed = maphash.MakeSeed()

// number turns a value into what stands for it in marks. It declines any spelling but the plainest.
func (k Kind) number(value []byte, inBinary bool) (int64, bool) {
	switch {
	case value == nil:
	case k == Text, k == UUID && inBinary:
		return int64(maphash.Bytes(seed, value)), true
	case k == UUID:
		raw, err := hex.DecodeString(strings.ReplaceAll(string(value), "-", ""))
		return int64(maphash.Bytes(seed, raw)), err == nil
	case !inBinary:
		n, err := strconv.ParseInt(string(value), 10, 64)
		return n, err == nil
	case len(value) == 2:
		return int64(int16(binary.BigEndian.Uint16(value))), true
	case len(value) == 4:
		return int64(int32(binary.BigEndian.Uint32(value))), true
	case len(value) == 8:
		return int64(binary.BigEndian.Uint64(value)), true
	}
	return 0, false
}

// A Table is a keyed table of one generation of the schema.
type Table struct {
	*schema.Table
	Generation string
	Watched    []*schema.Column // those of its key, and the first of each index
	Kinds      []Kind           // of each of those
	Searched   []int            // those of them by which an index finds any row
	Held       []*schema.Column // the watched ones, and then all others that a door can hold as text. Empty if it can hold no row.

	stores atomic.Pointer[storeQueries]
}

// TableOf picks the columns to watch.
func TableOf(generation string, table *schema.Table) *Table {
	t := &Table{Table: table, Generation: generation}
	columns := table.KeyColumns()
	for _, index := range table.Indexes {
		columns = append(columns, table.Column(index.Keys[0].Column))
	}
	for _, c := range columns {
		if c != nil && KindOf(c) != Unwatched && !slices.Contains(t.Watched, c) {
			t.Watched, t.Kinds = append(t.Watched, c), append(t.Kinds, KindOf(c))
		}
	}
	if t.holdable() {
		t.hold()
	}
	return t
}

func (t *Table) holdable() bool {
	plain := func(c *schema.Column) bool { return KindOf(c) != Unwatched && c.Equal == "OPERATOR(pg_catalog.=)" }
	return len(t.Key) > 0 && !t.Private && !t.Unlogged && t.Refused == "" && !slices.ContainsFunc(t.KeyColumns(), func(c *schema.Column) bool { return !plain(c) })
}

func (t *Table) hold() {
	t.Held = slices.Clone(t.Watched)
	for i := range t.Columns {
		// A type with a schema is not PostgreSQL's own, and may be printed by rules that nothing here knows of.
		if c := &t.Columns[i]; !c.Extra && c.Generated != "v" && !strings.Contains(c.Stored, ".") && !slices.Contains(t.Held, c) {
			t.Held = append(t.Held, c)
		}
	}
	for i, c := range t.Watched {
		if i == 0 || slices.ContainsFunc(t.Indexes, func(index schema.Index) bool {
			return index.Method == "btree" && index.Predicate == "" && index.Keys[0].Column == c.Name && index.Keys[0].As == ""
		}) {
			t.Searched = append(t.Searched, i)
		}
	}
}

// A Read is a query whose answer follows from its parameters, its settings and the rows of its Sources.
type Read struct {
	ID      [32]byte // a digest of the query, as the server is given it
	Sources []Source
	Walk    *Walk // if it has one
}

// A Source is one table in FROM. A row of it that lies outside any of the Bounds makes no difference.
type Source struct {
	Table  *Table
	Bounds []Bound
}

// A Bound holds a watched column between two values, both included. Either may be unknown.
type Bound struct {
	Column    int // of Table.Watched
	Low, High Value
}

// A Value says where to find one. The zero Value is unknown.
type Value struct {
	Param   int    // counts from 1
	Literal []byte // in text
	Hidden  int    // counts from 1: that hidden result of the answer's last row
	Limit   *Value // if set, Hidden counts only if the answer has so many rows
}

// A Write is a statement that changes rows of just one table, and returns the Watched columns of each as hidden results.
type Write struct {
	Table  *Table
	Set    []int   // the watched columns whose earlier values it does not return
	Change *Change // if it has one
}

// Params gives the value of $n, or nil, and whether that is in binary.
type Params interface {
	Param(n int) (value []byte, inBinary bool)
}
