package pgcatalog

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A migration tool looks at the catalogs after each step, so a look must cost what the step changed.
//
// Every row of a copy has an owner: the name of the table, view, function, sequence or type that it comes with. A copy is a
// base, which is tables in a schema of its own, and a layer with a piece for each owner that ddl.Changed has named since.
// A piece hides all of its owner's rows in the base. Rows refer to other owners' only by OID, so an object keeps its OID from
// one piece to the next, and ddl.Changed names whoever refers to something that has gone.

// An owner is a hash of that name, as the text of an int8.
type owner string

// nobody owns what no branch can change by itself, such as schemas and extensions.
const nobody owner = "0"

func ownerOf(name schema.Name) owner {
	if name.Name == "" {
		return nobody
	}
	sum := sha256.Sum256([]byte(name.SQL()))
	return owner(strconv.FormatUint(binary.BigEndian.Uint64(sum[:])>>1|1, 10))
}

// A piece holds one owner's rows, by table. It is empty if the owner has been dropped.
type piece map[string]*pieceRows

type pieceRows struct {
	rows    [][][]byte
	records []string // the same, as in an array
}

func (p piece) add(table string, row [][]byte) {
	if p[table] == nil {
		p[table] = new(pieceRows)
	}
	p[table].rows, p[table].records = append(p[table].rows, row), append(p[table].records, recordOf(row))
}

// A stack is the copy of the catalogs for one generation. It never changes.
type stack struct {
	catalog *schema.Catalog
	base    string
	pieces  map[owner]piece
	hidden  []owner // their keys, in order
	// layer names the functions that hold the pieces. It is zero if there are none.
	layer  string
	shared string // their schema
}

// with returns the stack of another generation, in which some pieces are new.
func (s *stack) with(catalog *schema.Catalog, shared string, pieces map[owner]piece) *stack {
	next := &stack{catalog: catalog, base: s.base, pieces: map[owner]piece{}, shared: shared}
	maps.Copy(next.pieces, s.pieces)
	maps.Copy(next.pieces, pieces)
	next.hidden = slices.Sorted(maps.Keys(next.pieces))
	switch {
	case len(pieces) == 0 && s.shared == shared:
		next.layer = s.layer
	case len(next.pieces) > 0: // nodes may choose different bases
		next.layer = fmt.Sprintf("layer_%.8x", sha256.Sum256(fmt.Append(nil, catalog.Generation, s.base, next.hidden)))
	}
	return next
}

func (s *stack) rows(table string) (rows [][][]byte) {
	for _, o := range s.hidden {
		rows = append(rows, cmp.Or(s.pieces[o][table], &pieceRows{}).rows...)
	}
	return rows
}

// array spells the layer's rows of a table.
func (s *stack) array(table string) string {
	var records []string
	for _, o := range s.hidden {
		records = append(records, cmp.Or(s.pieces[o][table], &pieceRows{}).records...)
	}
	return "{" + strings.Join(records, ",") + "}"
}

// quoted is cheaper than schema.Literal for text that is full of backslashes, and is quoted again.
func quoted(text string) string {
	quote := "$tine_" + rand.Text() + "$"
	return quote + text + quote
}

// define returns the statements that make the layer's functions. The one without arguments has all that stand-ins read.
func (s *stack) define(self schema.Name) string {
	facts := map[string]map[string]string{}
	for _, row := range s.rows("facts") {
		object := string(row[0])
		if facts[object] == nil {
			facts[object] = map[string]string{}
		}
		facts[object][string(row[1])] = string(row[2])
	}
	layer, cases := map[string]any{"hidden": s.hidden, "facts": facts}, ""
	for _, t := range copied {
		rows := s.array(t.Name)
		if slices.Contains(lookedUp, t.Name) {
			layer[t.Name] = rows
		} else {
			cases += fmt.Sprintf(" WHEN '%s' THEN RETURN %s;", t.Name, quoted(rows))
		}
	}
	encoded, _ := json.Marshal(layer) // of strings
	return render("layer", map[string]string{
		"Self":  self.SQL(),
		"Facts": quoted("BEGIN RETURN " + quoted(string(encoded)) + "::pg_catalog.jsonb; END"),
		"Rows":  quoted("BEGIN CASE $1" + cases + " END CASE; END"),
	})
}

// lookedUp are the catalogs that stand-ins read.
var lookedUp = strings.Fields("pg_class pg_type pg_proc pg_namespace pg_description pg_inherits")

// argument is what stand-ins take first.
func (s *stack) argument() *pg.Node {
	if s.layer != "" {
		return function(s.shared, s.layer)
	}
	jsonb := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode("jsonb")}, Typemod: -1}
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: pg.MakeAConstStrNode(`{"hidden": []}`, -1), TypeName: jsonb}}}
}

// layered is what sql/layered.sql is filled with.
type layered struct {
	table
	Base, Common string
	WithCommon   bool
	Rows         string // the layer's, as the text of an array
	Shown        string // true of the rows that it does not hide
}

// whole returns a query for some columns of a catalog, with the rows that all branches have too.
func (s *stack) whole(t table, columns string) string {
	l := layered{table: t, Base: s.base, Common: commonSchema, WithCommon: true}
	if s.layer != "" {
		l.Shown = "tine_owner OPERATOR(pg_catalog.<>) ALL (" + arrayOfOwners(s.hidden) + ")"
	}
	switch {
	case len(s.rows(t.Name)) == 0:
	case slices.Contains(lookedUp, t.Name):
		l.Rows = fmt.Sprintf("%s.%s() OPERATOR(pg_catalog.->>) '%s'", s.shared, s.layer, t.Name)
	default:
		l.Rows = fmt.Sprintf("%s.%s('%s')", s.shared, s.layer, t.Name)
	}
	return "SELECT " + columns + " FROM (" + render("layered", l) + ") " + t.Name
}

func arrayOfOwners(owners []owner) string {
	texts := make([]string, len(owners))
	for i, o := range owners {
		texts[i] = string(o)
	}
	return "'{" + strings.Join(texts, ",") + "}'::pg_catalog.int8[]"
}
