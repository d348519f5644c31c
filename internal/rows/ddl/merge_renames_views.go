package ddl

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// viewSpeller gives a deparsed query the new names of its tables and their columns. Its own columns keep theirs.
//
// PostgreSQL qualifies each column unless its query reads one relation, and hides no alias behind another. A name
// that only a join gives stays as it is, and the scratch database then refuses the view.
type viewSpeller struct {
	renaming
	all   tokens
	words map[string]bool
	using map[string]bool // the columns that any join merges
	spelt map[int]string  // by token
}

// renamedItem has the new names of a table in a FROM clause.
type renamedItem struct {
	alias   string // empty if that stays
	columns newNames
}

func (r renaming) query(sql string) string {
	var tree *pg.Node
	if syntax.Attempt(func() { tree = syntax.Parse(sql) }) != nil {
		return sql
	}
	all, _ := lex(sql)
	s := viewSpeller{r, all, wordsOf(sql), map[string]bool{}, map[int]string{}}
	s.walk(tree, map[string]renamedItem{}, "")
	for i, t := range slices.Backward(all) {
		if text, ok := s.spelt[i]; ok {
			sql = sql[:t.start] + text + sql[t.end:]
		}
	}
	return sql
}

func (s viewSpeller) at(location int32) int {
	i, _ := slices.BinarySearchFunc(s.all, int(location), func(t token, start int) int { return t.start - start })
	return i
}

// walk is given the tables in scope, by alias, and the alias of its query's table if that reads nothing else.
func (s viewSpeller) walk(m proto.Message, scope map[string]renamedItem, sole string) {
	switch m := m.(type) {
	case *pg.SelectStmt:
		scope, sole = s.enter(m.FromClause, scope)
	case *pg.ResTarget:
		if ref := m.Val.GetColumnRef(); ref != nil && m.Name == "" {
			if i, renamed := s.column(ref, scope, sole); renamed {
				s.spelt[i] += " AS " + s.all[i].text
			}
			return
		}
	case *pg.ColumnRef:
		s.column(m, scope, sole)
	}
	syntax.EachChild(m, func(child proto.Message) { s.walk(child, scope, sole) })
}

// enter spells the tables of a FROM clause, and returns walk's arguments for its query.
func (s viewSpeller) enter(from []*pg.Node, outer map[string]renamedItem) (scope map[string]renamedItem, sole string) {
	for _, join := range syntax.Joins(from...) {
		for _, name := range syntax.NameParts(join.GetJoinExpr().UsingClause) {
			s.using[name] = true
		}
	}
	scope, items := maps.Clone(outer), syntax.Leaves(from...)
	for _, item := range items {
		relation := item.GetRangeVar()
		name := schema.Name{Schema: relation.GetSchemaname(), Name: relation.GetRelname()}
		had := s.side.Table(name)
		if had == nil {
			continue
		}
		var renamed renamedItem
		if now := s.table(name); now != name {
			i := s.at(relation.Location)
			s.spelt[i], s.spelt[i+2] = deparsedName(now.Schema), deparsedName(now.Name)
			switch {
			case relation.Alias != nil || now.Name == name.Name:
			case s.words[now.Name]: // it may be another's alias
				s.spelt[i+2] += " " + deparsedName(name.Name)
			default:
				renamed.alias = now.Name
			}
		}
		if relation.Alias.GetColnames() == nil {
			renamed.columns = renamedColumns(had, schema.Counterpart(s.merged.Tables, had))
		}
		scope[syntax.AliasOf(relation)] = renamed
		if len(items) == 1 {
			sole = syntax.AliasOf(relation)
		}
	}
	return scope, sole
}

// column spells one, and returns the token of its name.
func (s viewSpeller) column(ref *pg.ColumnRef, scope map[string]renamedItem, sole string) (i int, renamed bool) {
	parts, i := syntax.NameParts(ref.Fields), s.at(ref.Location)
	item := scope[parts[0]]
	if len(ref.Fields) == 2 && item.alias != "" {
		s.spelt[i] = deparsedName(item.alias)
	}
	if len(parts) == 2 && item.columns[parts[1]] != "" {
		s.spelt[i+2] = deparsedName(item.columns[parts[1]])
		return i + 2, true
	}
	name := scope[sole].columns[parts[0]]
	if len(ref.Fields) != 1 || name == "" || s.using[parts[0]] {
		return i, false
	}
	s.spelt[i] = deparsedName(name)
	if s.words[name] { // ORDER BY would prefer a result of that name
		s.spelt[i] = deparsedName(cmp.Or(scope[sole].alias, sole)) + "." + s.spelt[i]
	}
	return i, true
}
