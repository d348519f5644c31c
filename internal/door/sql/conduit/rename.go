package conduit

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// rename replaces the words that mean something else on the server. If the statement grants, it also notes those that may be roles.
func (a *admission) rename(st sqltext.Statement, grants bool) {
	var previous sqltext.Word
	var found *places // only a statement with such a word is parsed
	place := func() *places {
		if found == nil {
			found = findPlaces(st.Text)
		}
		return found
	}
	dumps, grantees := false, false
	name, isSource := 0, false // where the dotted name began, and whether FROM or JOIN came before it
	for word := range sqltext.Words(st.Text, a.backslashes) {
		if st.Text[word.Start] != '.' && st.Text[previous.Start:previous.End] != "." {
			name, isSource = word.Start, previous.Is("from") || previous.Is("join")
		}
		var instead string
		grantees = grantees || grants && (previous.Is("role") || previous.Is("to") || previous.Is("from"))
		switch {
		case word.Is("tableoid"):
			dumps = true
		case word.Is("current_catalog") && name == word.Start && !previous.Is("as") && place().has(place().keywords, name, true):
			instead = `pg_catalog."current_catalog"()`
		case st.Kind != sqltext.Query && word.Spells(a.User) && (previous.Is("authorization") || place().has(place().roles, name, grantees)):
			instead = a.backend.Owner
		case slices.ContainsFunc(sharedCatalogs, word.Spells) && place().namesCatalog(name, word.Name(), isSource):
			instead = "tn" + word.Name()[2:]
			if word.Spells("pg_database") {
				a.lists = true
				if dumps {
					instead = "to_database"
				}
			}
		case grantees && word.Name() != "" && len(word.Name()) < 64 && !word.Is("public") && len(a.roles) < mostRoles:
			a.roles = append(a.roles, strings.Clone(word.Name()))
		}
		if instead != "" {
			a.edits = append(a.edits, edit{st.Offset + word.Start, st.Offset + word.End, instead})
		}
		previous = word
	}
}

// places says what the names of a statement are, by the offsets at which they begin.
type places struct {
	parsed          bool // the server's grammar may be newer
	catalogs        map[int]string
	roles, keywords map[int]bool
}

// has goes by the neighbouring words if the statement could not be parsed.
func (p *places) has(offsets map[int]bool, at int, byNeighbours bool) bool {
	return offsets[at] || !p.parsed && byNeighbours
}

// namesCatalog is like has. A catalog that keeps its name is closed, so to miss one is only to refuse.
func (p *places) namesCatalog(at int, name string, byNeighbours bool) bool {
	return p.catalogs[at] == name || !p.parsed && byNeighbours
}

func findPlaces(text string) *places {
	p := &places{catalogs: map[int]string{}, roles: map[int]bool{}, keywords: map[int]bool{}}
	var tree *pg.Node
	p.parsed = syntax.Attempt(func() { tree = syntax.Parse(text) }) == nil
	if !p.parsed {
		return p
	}
	var relations, made []*pg.RangeVar
	var columns []*pg.ColumnRef
	var queries []string // of WITH
	_ = protorange.Range(tree.ProtoReflect(), func(path protopath.Values) error {
		message, ok := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !ok {
			return nil
		}
		switch n := message.Interface().(type) {
		case *pg.RangeVar:
			relations = append(relations, n)
		case *pg.CreateStmt:
			made = append(made, n.Relation)
		case *pg.IntoClause:
			made = append(made, n.Rel)
		case *pg.ViewStmt:
			made = append(made, n.View)
		case *pg.CreateSeqStmt:
			made = append(made, n.Sequence)
		case *pg.CompositeTypeStmt:
			made = append(made, n.Typevar)
		case *pg.CommonTableExpr:
			queries = append(queries, n.Ctename)
		case *pg.ColumnRef:
			columns = append(columns, n)
		case *pg.TypeName:
			if name := syntax.Qualified(n.Names); !n.PctType && (name.Schema == "" || name.Schema == "pg_catalog") {
				p.catalogs[int(n.Location)] = name.Name
			}
		case *pg.RoleSpec:
			p.roles[int(n.Location)] = true
		case *pg.SQLValueFunction:
			p.keywords[int(n.Location)] = true
		}
		return nil
	})
	var unaliased []string
	for _, r := range relations {
		if !slices.Contains(made, r) && (r.Schemaname == "pg_catalog" || r.Schemaname == "" && !slices.Contains(queries, r.Relname)) {
			p.catalogs[int(r.Location)] = r.Relname
			if r.Alias == nil {
				unaliased = append(unaliased, r.Relname)
			}
		}
	}
	for _, c := range columns {
		parts := syntax.NameParts(c.Fields)
		mayBeColumn := len(parts) == 1 && len(relations) > 1
		if qualifier := parts[max(len(parts)-2, 0)]; !mayBeColumn && slices.Contains(unaliased, qualifier) {
			p.catalogs[int(c.Location)] = qualifier
		}
	}
	return p
}
