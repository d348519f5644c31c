package rewrite

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sql/shape"
	"github.com/tinedb/tine/internal/rows/views"
)

// An outline is a statement's shape.Outline, translated. It is planned with the values of one run in place of its parameters.
type outline struct {
	*shape.Outline
	layers  map[*schema.Table]views.Layer
	spelled bool // as in advised
	params  map[int]parameter
	pieces  []string // of its text, around the parameters
	holes   []int    // the number of each of those
}

type parameter struct {
	kind     *bind.Type // nil if it is not known, or is the user's
	declared bool
}

// A value is that of a parameter. Its bytes are nil for NULL.
type value struct {
	bytes  []byte
	binary bool
}

// values returns those of one run.
func (s *Statement) values(scope Scope) (values []value) {
	for _, literal := range s.literals {
		values = append(values, value{bytes: []byte(literal)})
	}
	for n := 1; s.literals == nil && scope.Param != nil && n <= s.advised.Params; n++ {
		v, binary := scope.Param(n)
		values = append(values, value{v, binary})
	}
	return values
}

// valueAt counts from 1. PostgreSQL will refuse a run that lacks one.
func valueAt(values []value, n int) value {
	if n < 1 || n > len(values) {
		return value{}
	}
	return values[n-1]
}

// outline returns nil if the statement has none.
func (b *Branch) outline(ctx context.Context, a *advised, layers map[*schema.Table]views.Layer, scope Scope, doubt doubt) *outline {
	t := b.translation(ctx, scope, doubt)
	o := &outline{layers: layers, spelled: a.spelled}
	if a.spelled {
		t.Path = a.path
	}
	t.outline = o
	translated, err := t.run(a.text)
	if err != nil || t.ties.session && !a.passing {
		return nil
	}
	if attempt(func() { o.pieces, o.holes = aroundParams(translated.SQL) }) != nil {
		return nil
	}
	o.Uses = nil
	return o
}

// parameters returns those of a bound statement whose types are PostgreSQL's own, by their numbers.
func (t *Translation) parameters(statement *pg.Node) map[int]parameter {
	found := map[int]parameter{}
	inspect(statement, func(n *pg.Node) bool {
		if known := t.Bound.Of(n); n.GetParamRef() != nil {
			p := parameter{known.Type, true}
			if known.Untyped || known.Type == nil {
				p = parameter{known.Wanted, false}
			}
			if p.kind != nil && p.kind.Schema == "pg_catalog" && !p.kind.Own {
				found[int(n.GetParamRef().Number)] = p
			}
		}
		return true
	})
	return found
}

// makeOutline takes the place of shape.Choose.
func (t *Translation) makeOutline(statement *pg.Node) {
	t.outline.params = t.parameters(statement)
	t.outline.Outline = shape.MakeOutline(statement, &t.Statement)
	t.Bind(statement)
}

// outlined returns the query that stands for a relation, if the translation is an outline and has one.
func (t *Translation) outlined(r *pg.RangeVar, table *schema.Table) string {
	if t.outline == nil {
		return ""
	}
	use, ok := t.outline.Uses[r]
	if !ok || t.outline.layers[table] == "" {
		return ""
	}
	return t.outline.Tagged(use, t.builder.Outline(table, t.outline.layers[table]))
}

// longestValue bounds what is shown to the planner, in bytes.
const longestValue = 64 << 10

// with returns the text to plan. A value that is missing, or cannot be spelled, is given as one that the planner does not know.
func (o *outline) with(values []value) string {
	var text strings.Builder
	for i, n := range o.holes {
		p, cast := o.params[n], ""
		spelled := ""
		if n <= len(values) {
			spelled = valueAt(values, n).literal(p.kind)
		}
		if p.kind != nil && (p.declared || spelled == "") {
			cast = "::" + p.kind.SQL()
		}
		if spelled == "" {
			spelled = "(SELECT NULL" + cast + ")"
		}
		text.WriteString(o.pieces[i] + "(" + spelled + cast + ")")
	}
	return text.String() + o.pieces[len(o.holes)]
}

var typeMaps = sync.Pool{New: func() any { return pgtype.NewMap() }}

// literal returns a value as SQL, or nothing.
func (v value) literal(kind *bind.Type) string {
	name := ""
	if kind != nil && kind.Element == nil && strings.Contains("BDNSTU", kind.Category) { // an array's header may claim any size
		name = kind.Name.Name
	}
	if text, ok := v.text(name); ok {
		return schema.Literal(text)
	}
	return map[bool]string{true: "NULL"}[v.bytes == nil]
}

// textFor is text for a value that is compared with a column which has a views.ValueType.
func (v value) textFor(c *schema.Column) (string, bool) {
	integer := fmt.Sprint("int", len(v.bytes))
	return v.text(map[string]string{"pg_catalog.int8": integer, "pg_catalog.text": "text", "boolean": "bool", "uuid": "uuid"}[views.ValueType(c)])
}

// text spells a value that is not NULL. One in binary needs the name of its type.
func (v value) text(kind string) (_ string, ok bool) {
	text := v.bytes
	if text == nil || len(text) > longestValue {
		return "", false
	}
	if v.binary {
		types := typeMaps.Get().(*pgtype.Map)
		defer typeMaps.Put(types)
		known, ok := types.TypeForName(kind)
		if !ok {
			return "", false
		}
		decoded, err := known.Codec.DecodeValue(types, known.OID, pgtype.BinaryFormatCode, text)
		if err == nil {
			text, err = types.Encode(known.OID, pgtype.TextFormatCode, decoded, []byte{})
		}
		if err != nil {
			return "", false
		}
	}
	return string(text), utf8.Valid(text) && bytes.IndexByte(text, 0) < 0
}
