package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/bind"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Collations, range types and text search objects have no descriptions, and PostgreSQL finds main's latest. A catalog lists their names.

// refuseLater fails if the user has named one that main made after the catalog's cut. Its kind is as in the view tine.named.
func (t *Translation) refuseLater(kind string, name schema.Name) {
	if t.Catalog.Named == nil || name.Schema == "pg_catalog" || slices.Contains(t.Catalog.Named, kind+" "+name.Name) || !t.userWrote(name.Name) {
		return
	}
	later, found, err := t.branch.rewriter.runtime.IsUsersNamed(t.Context, kind, name.Name)
	if must(later, err) {
		refusal := sqlstate.Errorf(sqlstate.Unsupported, `using %s "%s", which main has made since this branch was forked, is not supported in a branch`, kind, name.Name)
		panic(sqlstate.Hinted(refusal, "Merge main into the branch, or fork main again."))
	}
	t.ties.session = t.ties.session || !found && !t.lasting // the next run looks again
}

// userWrote reports whether the statement or routine that is being translated has a word. Definitions and Tine's own SQL do not count.
func (t *Translation) userWrote(word string) bool {
	text := t.written
	if t.Site == analysis.Client && !t.asked.Generated {
		text = t.SQL
	}
	return strings.Contains(strings.ToLower(text), strings.ToLower(word))
}

var searchKinds = map[string]string{"regconfig": "text search configuration", "regdictionary": "text search dictionary"}

// refuseLaterIn does so for a constant that names a text search object, and for a call of a range's constructor.
func (t *Translation) refuseLaterIn(n *pg.Node) {
	if t.Bound == nil {
		return
	}
	if call := n.GetFuncCall(); call != nil {
		constructs := func(f *bind.Function) bool {
			return f.Schema != "pg_catalog" && strings.Contains(f.Symbol, "range_constructor")
		}
		if name := qualified(call.Funcname); slices.ContainsFunc(t.Builtins(name.Name), constructs) && len(t.OwnFunctions(name)) == 0 {
			t.refuseLater("range type", name)
		}
	} else if cast := n.GetTypeCast(); cast != nil {
		t.refuseLaterSearch(qualified(cast.TypeName.Names).Name, cast.Arg)
	} else if n.GetAConst() != nil {
		if wanted := t.Bound.Of(n).Wanted; wanted != nil {
			t.refuseLaterSearch(wanted.Name.Name, n)
		}
	}
}

func (t *Translation) refuseLaterSearch(typ string, constant *pg.Node) {
	if kind := searchKinds[typ]; kind != "" {
		if parts := identifiers(constant.GetAConst().GetSval().GetSval()); len(parts) > 0 {
			t.refuseLater(kind, schema.Name{Name: parts[len(parts)-1]})
		}
	}
}

// refuseLaterInDefinition does all that for a change of the schema, which is tried where main's latest are.
func (t *Translation) refuseLaterInDefinition(statement *pg.Node) {
	if t.Catalog.Named == nil || statement.GetDropStmt() != nil {
		return
	}
	t.Bind(statement)
	var look func(m proto.Message)
	look = func(m proto.Message) {
		switch v := m.(type) {
		case *pg.Node:
			t.refuseLaterIn(v)
		case *pg.CollateClause:
			t.refuseLater("collation", qualified(v.Collname))
		case interface{ GetCollation() []*pg.Node }: // a part of an index or of a partition key
			if names := v.GetCollation(); len(names) > 0 {
				t.refuseLater("collation", qualified(names))
			}
		case *pg.TypeName:
			if kind := t.Type(v).Type; !v.PctType && (kind == nil || !kind.Own && kind.Schema != "pg_catalog") {
				t.refuseLater("range type", qualified(v.Names))
			}
		}
		eachChild(m, look)
	}
	look(statement)
}
