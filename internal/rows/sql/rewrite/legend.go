package rewrite

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/alias"
	"github.com/tinedb/tine/internal/rows/views"
)

// A branch runs copies of the user's functions over rows of generated types. Wherever
// PostgreSQL would name one of those, in a stack or by pg_typeof, a legend puts the user's name back.

// homeTag stands for a function's schema in the name of its copy's.
func homeTag(home string) string { return fmt.Sprintf("%.3x", sha256.Sum256([]byte(home))) }

// legend spells names as PostgreSQL does, with no schema if that is on the search path.
func (s *space) legend() views.Legend {
	if known, ok := s.notes.Load(legendNote{}); ok {
		return known.(views.Legend)
	}
	quote := func(name string) string { return deparseExpression(column(name)) }
	qualifier := func(home string) string {
		if slices.Contains(s.path, home) {
			return ""
		}
		return quote(home) + "."
	}
	spell := func(name schema.Name) string { return qualifier(name.Schema) + quote(name.Name) }
	legend := views.Legend(s.Catalog.HiddenWords())
	for _, table := range s.Catalog.Tables {
		legend[fmt.Sprint(table.ID)] = spell(table.Name)
	}
	for _, view := range s.Catalog.Views {
		legend[fmt.Sprint(view.OID)] = spell(view.Name)
		if view.Rows != nil {
			legend[fmt.Sprint(view.Rows.ID)] = spell(view.Name)
		}
	}
	for _, own := range s.Catalog.Types {
		if own.Real != nil {
			legend[own.Real.Schema+"."+quote(own.Real.Name)] = spell(own.Name)
		}
	}
	for _, home := range s.Catalog.Schemas {
		legend["#"+homeTag(home.Name)] = qualifier(home.Name)
	}
	s.notes.Store(legendNote{}, legend)
	return legend
}

type legendNote struct{}

// legend is empty for a statement that has not been translated.
func (s *Statement) legend() views.Legend {
	if s == nil || s.space == nil {
		return nil
	}
	return s.space.legend()
}

// nameObjects puts the user's names in the other fields of an error.
func (s *Statement) nameObjects(e *pgproto3.ErrorResponse) {
	if s != nil && s.space != nil && e.DataTypeName != "" {
		for _, own := range s.space.Catalog.Types {
			if own.Home() == (schema.Name{Schema: e.SchemaName, Name: e.DataTypeName}) {
				e.SchemaName, e.DataTypeName = own.Schema, own.Name.Name
				break
			}
		}
	}
	for _, field := range []*string{&e.Detail, &e.Hint} {
		*field = views.Unhide(*field, s.legend)
	}
	for _, name := range []*string{&e.DataTypeName, &e.ConstraintName} {
		*name = schema.Bare(views.Unhide(*name, s.legend))
	}
}

// Diagnosed implements plpgsql.Translator.
func (p *program) Diagnosed(variable, item string) string {
	function := "client_unhide"
	if item == "message_text" {
		function = "sqlerrm"
	} else if strings.HasSuffix(item, "_context") {
		function = "client_frames"
	}
	return fmt.Sprintf("%s := %s.%s(%[1]s);", variable, p.t.builder.Legend(p.t.space.legend), function)
}

// rewordMessage wraps a routine's reference to SQLERRM, and reports whether n is one.
func (t *Translation) rewordMessage(n *pg.Node) bool {
	if t.objects.Variables == nil || !slices.Equal(nameParts(n.GetColumnRef().Fields), []string{"sqlerrm"}) {
		return false
	}
	n.Node = expression(t.builder.Legend(t.space.legend) + ".sqlerrm(sqlerrm)").Node
	return true
}

// callTypeOf makes pg_typeof give the type that the branch's catalogs show.
func (t *Translation) callTypeOf(n *pg.Node) {
	arguments := n.GetFuncCall().Args
	if !t.spells() || len(arguments) != 1 {
		return
	}
	declared := ""
	if t.Bound != nil {
		declared = t.declaredType(arguments[0])
	}
	if declared == "" && !alias.MayBeRow(arguments[0], t.Bound) {
		return
	}
	known := "NULL"
	if t.Bound != nil && t.Bound.Of(arguments[0]).Partition != nil { // whose rows have no generated type
		known = schema.Literal(t.Bound.Of(arguments[0]).Partition.SQL())
	} else if declared != "" {
		known = schema.Literal(t.usersSpelling(declared))
	}
	n.GetFuncCall().Funcname = nameNodes("pg_catalog", "pg_typeof")
	n.Node = expression(fmt.Sprintf("%s.client_type($1, %s)::pg_catalog.regtype", t.builder.Legend(t.space.legend), known), &pg.Node{Node: n.Node}).Node
	t.hooked(n)
}

// callCollationFor gives the branch's name for a collation that main has since renamed or dropped.
func (t *Translation) callCollationFor(n *pg.Node) {
	t.ties.types, t.Meter.NamedObjects = true, true
	names := map[string]string{}
	for _, move := range t.Catalog.Moved {
		if move.Kind != schema.MovedCollation || move.Lost {
			continue
		}
		parts := []string{move.From.Schema, move.From.Name}
		if slices.Contains(t.Path, move.From.Schema) {
			parts = parts[1:]
		}
		names[move.To.SQL()] = deparseExpression(column(parts...))
	}
	if len(names) > 0 {
		n.Node = expression("tine_run.collation_name($1, $2)", &pg.Node{Node: n.Node}, pg.MakeAConstStrNode(string(must(json.Marshal(names))), -1)).Node
	}
}

// usersSpelling turns the name under which a column's type lives into the one that the branch knows.
func (t *Translation) usersSpelling(declared string) string {
	name, rest := schema.SplitName(declared)
	for _, own := range t.Catalog.Types {
		if own.Home() == name {
			return own.SQL() + rest
		}
	}
	return declared
}
