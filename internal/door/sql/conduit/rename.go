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
	isWhole := false           // or TABLE, which takes no alias
	for word := range sqltext.Words(st.Text, a.backslashes) {
		if st.Text[word.Start] != '.' && st.Text[previous.Start:previous.End] != "." {
			name, isSource = word.Start, previous.Is("from") || previous.Is("join")
			isWhole = previous.Is("table")
		}
		var instead string
		grantees = grantees || grants && (previous.Is("role") || previous.Is("to") || previous.Is("from"))
		switch {
		case word.Is("tableoid"):
			dumps = true
		case word.Spells("has_database_privilege"):
			a.lists = true
		case word.Is("current_catalog") && name == word.Start && !previous.Is("as") && place().has(place().keywords, name, true):
			instead = `pg_catalog."current_catalog"()`
		case st.Kind != sqltext.Query && word.Spells(a.User) && (previous.Is("authorization") || place().has(place().roles, name, grantees)):
			instead = a.at.backend.Owner
		case st.Kind != sqltext.Query && st.Text[word.Start:word.End] == "'"+a.User+"'" && place().roles[name]:
			instead = a.at.backend.Owner
		case slices.ContainsFunc(sharedCatalogs, word.Spells) && place().namesCatalog(name, word.Name(), isSource):
			instead = "tn" + word.Name()[2:]
			if word.Spells("pg_database") {
				a.lists = true
				if dumps {
					instead = "to_database"
				}
			}
			if place().keepsName[name] && !isWhole {
				instead += " " + word.Name()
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
	keepsName       map[int]bool // the catalog is given its own name as an alias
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
	p := &places{catalogs: map[int]string{}, roles: map[int]bool{}, keywords: map[int]bool{}, keepsName: map[int]bool{}}
	var tree *pg.Node
	p.parsed = syntax.Attempt(func() { tree = syntax.Parse(text) }) == nil
	if !p.parsed {
		return p
	}
	var relations, made, sources []*pg.RangeVar
	var columns []*pg.ColumnRef
	var others []string // aliases, and the names of WITH queries
	_ = protorange.Range(tree.ProtoReflect(), func(path protopath.Values) error {
		message, ok := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !ok {
			return nil
		}
		switch n := message.Interface().(type) {
		case *pg.RangeVar:
			if n.Schemaname == "pg_catalog" || n.Schemaname == "" && !seesQuery(path, n.Relname) {
				relations = append(relations, n)
			}
		case *pg.SelectStmt:
			for _, item := range n.FromClause {
				sources = append(sources, item.GetRangeVar())
			}
		case *pg.JoinExpr:
			sources = append(sources, n.Larg.GetRangeVar(), n.Rarg.GetRangeVar())
		case *pg.Alias:
			others = append(others, n.Aliasname)
		case *pg.VariableSetStmt:
			if strings.EqualFold(n.Name, "role") && len(n.Args) == 1 {
				p.roles[int(n.Args[0].GetAConst().GetLocation())] = true
			}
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
			others = append(others, n.Ctename)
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
	p.noteCatalogs(slices.DeleteFunc(relations, func(r *pg.RangeVar) bool { return slices.Contains(made, r) }), sources, columns, others)
	return p
}

// noteCatalogs takes the relations that may be catalogs, and those of SELECT's FROM lists. A column's qualifier is renamed with its catalog,
// which keeps the positions in errors. Where the word may also mean a column or one of others, an alias leaves that to the server.
func (p *places) noteCatalogs(relations, sources []*pg.RangeVar, columns []*pg.ColumnRef, others []string) {
	for _, name := range sharedCatalogs {
		var unaliased, uses []int
		doubtful, mayAlias := slices.Contains(others, name), true
		for _, r := range relations {
			if r.Relname != name {
				continue
			}
			p.catalogs[int(r.Location)] = name
			if r.Alias == nil {
				unaliased, mayAlias = append(unaliased, int(r.Location)), mayAlias && r.Inh && slices.Contains(sources, r) // ONLY may have brackets
			}
		}
		for _, c := range columns {
			switch parts := syntax.NameParts(c.Fields); {
			case unaliased == nil || parts[max(len(parts)-2, 0)] != name:
			case len(parts) == 1:
				doubtful = true
				if len(relations) == 1 {
					uses = append(uses, int(c.Location))
				}
			default:
				uses, mayAlias = append(uses, int(c.Location)), mayAlias && len(parts) == 2 // an alias has no schema
			}
		}
		if doubtful && mayAlias {
			for _, at := range unaliased {
				p.keepsName[at] = true
			}
			continue
		}
		for _, at := range uses {
			p.catalogs[at] = name
		}
	}
}

// seesQuery reports whether a WITH query of that name is in scope at the end of a path. Unless they are recursive, each sees only the earlier ones.
func seesQuery(path protopath.Values, name string) bool {
	var inside *pg.CommonTableExpr
	for _, value := range slices.Backward(path.Values) {
		message, ok := value.Interface().(protoreflect.Message)
		if !ok {
			continue
		}
		switch n := message.Interface().(type) {
		case *pg.CommonTableExpr:
			inside = n
		case interface{ GetWithClause() *pg.WithClause }:
			for _, item := range n.GetWithClause().GetCtes() {
				query := item.GetCommonTableExpr()
				if query == inside && !n.GetWithClause().Recursive {
					break
				}
				if query.Ctename == name {
					return true
				}
			}
		}
	}
	return false
}
