package rewrite

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

var plainTypeName = lazy.Compile(`^(?:(?:"(?:[^"]|"")+"|[\pL_][\pL\d_$]*)\.?){1,2}(?:\[\])*$`)

// TypeInText translates a constant that is the name of a type. Anything else is left to the server.
func (t *Translation) TypeInText(e *pg.Node) *pg.Node {
	text, _ := stringConstant(e)
	if !plainTypeName.MatchString(text) {
		return e
	}
	named := expression("CAST(NULL AS " + text + ")").GetTypeCast().GetTypeName()
	written := qualified(named.Names)
	named.Location = e.GetAConst().GetLocation()
	t.typeName(named)
	if qualified(named.Names) == written {
		return e
	}
	return pg.MakeAConstStrNode(qualified(named.Names).SQL()+strings.Repeat("[]", len(named.ArrayBounds)), -1)
}

// serialName matches what a column's definition takes for a type, although no catalog has it.
var serialName = lazy.Compile(`^((small|big)?serial|serial[248])$`)

// hideLaterType fails for a type that the branch does not have, although the server does: main has made it since, or the branch has dropped it.
func (t *Translation) hideLaterType(n *pg.TypeName, name schema.Name) {
	if name.Schema == "pg_temp" || name.Schema == "" && slices.Contains(t.Temp, name.Name) || t.Type(n).Type != nil && !t.isFormerName(n, name) {
		return
	}
	element := schema.Name{Schema: name.Schema, Name: strings.TrimPrefix(name.Name, "_")}
	if element != name && t.Type(&pg.TypeName{Names: nameNodes(element.Schema, element.Name)}).Type != nil {
		return
	}
	missing := sqlstate.Errorf(sqlstate.UndefinedObject, `type "%s" does not exist`, strings.Join(nameParts(n.Names), "."))
	switch kind := must(t.branch.rewriter.runtime.KindOfType(t.Context, t.Schemas(name), name.Name)); kind {
	case "e", "d", "c":
		missing.Position = t.Position(n.Location)
		panic(missing)
	case "r", "m":
		t.refuseLater("range type", name)
	case "":
		if name.Schema == "" && serialName.MatchString(name.Name) {
			return
		} else if !t.lasting {
			t.ties.session = true // the next run looks again
		} else if name.Schema == "" && t.Routine { // only a temporary type can turn up
			n.Names = nameNodes("pg_temp", name.Name)
		} else if t.Routine {
			panic(missing)
		}
	}
}

// hideMovedType is hideLaterType for a name that has been pointed at where main has moved its type. The catalog would describe
// an enum, domain or composite type that the branch had.
func (t *Translation) hideMovedType(n *pg.TypeName, written []*pg.Node) {
	to := qualified(n.Names)
	if kind := must(t.branch.rewriter.runtime.KindOfType(t.Context, []string{to.Schema}, to.Name)); kind == "e" || kind == "d" || kind == "c" {
		missing := sqlstate.Errorf(sqlstate.UndefinedObject, `type "%s" does not exist`, strings.Join(nameParts(written), "."))
		missing.Position = t.Position(n.Location)
		panic(missing)
	}
}

// lackedType returns the error that translated SQL should raise in a session with no temporary schema, or nil.
// There PostgreSQL would report the schema, and not the type, of a cast that hideLaterType has pointed at it.
func lackedType(sql string) (lacked *pgconn.PgError) {
	if !strings.Contains(sql, "pg_temp.") {
		return nil
	}
	for _, statement := range parseAll(sql) {
		inspect(statement, func(n *pg.Node) bool {
			if cast := n.GetTypeCast(); cast != nil && lacked == nil {
				if name := qualified(cast.TypeName.Names); name.Schema == "pg_temp" {
					lacked = sqlstate.Errorf(sqlstate.UndefinedObject, `type "%s" does not exist`, name.Name)
				}
			}
			return n.GetCreateStmt() == nil // whose checks may name the table's own type
		})
	}
	return lacked
}

// isFormerName reports whether the user has named one of main's types that the branch has since renamed.
// Tine's own SQL calls it that too, and always with its schema.
func (t *Translation) isFormerName(n *pg.TypeName, name schema.Name) bool {
	if name.Schema != "" && !t.Routine {
		at := int(n.Location)
		if t.Site != analysis.Client || t.asked.Generated || at < 0 || at >= len(t.SQL) ||
			!strings.HasPrefix(strings.ToLower(strings.TrimPrefix(t.SQL[at:], `"`)), strings.ToLower(name.Schema)) {
			return false
		}
	}
	return slices.ContainsFunc(t.Schemas(name), func(in string) bool {
		return slices.ContainsFunc(t.Catalog.Types, func(own *schema.Type) bool { return own.Home() == schema.Name{Schema: in, Name: name.Name} })
	}) && (name.Schema == "" || !t.Routine || writesName(t.written, name))
}

// writesName reports whether a text has a qualified name, outside its comments and strings.
func writesName(text string, name schema.Name) bool {
	scanned, _ := pg.Scan(text)
	tokens := scanned.GetTokens()
	is := func(k *pg.ScanToken, part string) bool {
		return slices.Equal(identifiers(text[k.Start:k.End]), []string{part})
	}
	for i := 2; i < len(tokens); i++ {
		if tokens[i-1].Token == pg.Token_ASCII_46 && is(tokens[i-2], name.Schema) && is(tokens[i], name.Name) {
			return true
		}
	}
	return false
}
