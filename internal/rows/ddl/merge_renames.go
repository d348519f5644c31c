package ddl

import (
	"reflect"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Main's indexes, constraints and views follow a rename, since PostgreSQL has bound their names. A branch's are text. So a merge
// into a branch spells those that one side has made as PostgreSQL would after the other side's renames.

// renaming takes one side's names to those of the merged schema. If something else has taken one, the whole
// definition stays as it is: checkNames reports only a side's own text.
type renaming struct{ side, merged *schema.Catalog }

// followRenames does that for the tables and views of merged, but for what partitions have. A materialized view with a new text would land as a new view.
func (m *Merge) followRenames(merged *schema.Catalog) {
	for _, side := range []*schema.Catalog{m.Theirs, m.Ours} {
		r, inSide := renaming{side, merged}, schema.Counterparts(side.Tables)
		if !slices.ContainsFunc(merged.Tables, func(t *schema.Table) bool {
			had := inSide(t)
			return had != nil && had != t && (had.Name != t.Name || len(renamedColumns(had, t)) > 0)
		}) {
			continue
		}
		passed := passedNames(side, merged)
		for i, table := range merged.Tables {
			had := inSide(table)
			if had == nil {
				continue
			}
			next, columns := *table, renamedColumns(had, table)
			follows := func(definition string) bool {
				return rebound(reference{text: definition, ofColumns: true}, had, side, merged, passed) == ""
			}
			next.Indexes = respelled(table.Indexes, had.Indexes, func(index *schema.Index) {
				if follows(index.Definition) {
					r.index(index, columns)
				}
			})
			next.ForeignKeys = respelled(table.ForeignKeys, had.ForeignKeys, func(key *schema.ForeignKey) {
				if follows(key.Definition) {
					r.foreignKey(key, columns)
				}
			})
			next.Checks = respelled(table.Checks, had.Checks, func(check *schema.Check) {
				if follows(check.Definition) {
					check.Expression, check.Definition = columns.in(check.Expression), columns.in(check.Definition)
				}
			})
			next.Trimmings = respelled(table.Trimmings, had.Trimmings, func(statement *string) {
				if t := readTrimming(*statement); t.isPolicy() && follows(t.tail) && !strings.Contains(t.tail, "( SELECT ") { // whose columns may be another table's
					head, conditions := cutAt(*statement, bracket)
					*statement = head + columns.in(conditions)
				}
			})
			if !reflect.DeepEqual(&next, table) {
				merged.Tables[i] = &next
			}
		}
		inSideViews := schema.Counterparts(side.Views)
		for i, view := range merged.Views {
			had := inSideViews(view)
			if view.Kind != "v" || had == nil || had.Definition != view.Definition || rebound(reference{text: view.Definition, ofColumns: true}, nil, side, merged, passed) != "" {
				continue
			}
			next := *view
			next.Definition = r.query(view.Definition)
			if next.Definition != view.Definition {
				merged.Views[i] = &next
			}
		}
	}
}

// respelled returns a copy of merged, with a change to each item that one side has as it is.
func respelled[T any](merged, side []T, change func(*T)) []T {
	merged = slices.Clone(merged)
	for i, item := range merged {
		if slices.ContainsFunc(side, func(own T) bool { return reflect.DeepEqual(own, item) }) {
			change(&merged[i])
		}
	}
	return merged
}

func (r renaming) index(index *schema.Index, columns newNames) {
	head, rest := cutAt(index.Definition, bracket)
	index.Definition, index.Predicate, index.Keys = r.tablesIn(head)+columns.in(rest), columns.in(index.Predicate), slices.Clone(index.Keys)
	for i, key := range index.Keys {
		index.Keys[i].Column, index.Keys[i].Expression = columns.of([]string{key.Column})[0], columns.in(key.Expression)
	}
}

func (r renaming) foreignKey(key *schema.ForeignKey, columns newNames) {
	var parents newNames
	if had := r.side.Table(key.Parent); had != nil {
		parents = renamedColumns(had, schema.Counterpart(r.merged.Tables, had))
	}
	child, rest := cutAt(key.Definition, pg.Token_REFERENCES)
	parent, actions := cutAt(rest, pg.Token_ASCII_41)
	key.Definition, key.Parent = columns.in(child)+r.tablesIn(parents.in(parent))+columns.in(actions), r.table(key.Parent)
	key.Columns, key.SetColumns, key.ParentColumns = columns.of(key.Columns), columns.of(key.SetColumns), parents.of(key.ParentColumns)
}

func (r renaming) table(name schema.Name) schema.Name {
	if had := r.side.Table(name); had != nil && had.Name == name && r.merged.Table(name) == nil {
		if now := schema.Counterpart(r.merged.Tables, had); now != nil {
			return now.Name
		}
	}
	return name
}

func (r renaming) tablesIn(sql string) string {
	return replaceNames(sql, func(text string) string {
		parts, _ := lex(text)
		was := schema.Name{Schema: unquote(parts[0].text), Name: unquote(parts[2].text)}
		if now := r.table(was); now != was {
			return deparsedName(now.Schema) + "." + deparsedName(now.Name)
		}
		return text
	})
}

// cutAt parts some SQL before its first token of a kind.
func cutAt(sql string, kind pg.Token) (before, rest string) {
	all, _ := lex(sql)
	if i := slices.IndexFunc(all, func(t token) bool { return t.kind == kind }); i >= 0 {
		return sql[:all[i].start], sql[all[i].start:]
	}
	return sql, ""
}

// newNames are those of one table's columns, by their old ones.
type newNames map[string]string

// renamedColumns returns none if now is nil.
func renamedColumns(had, now *schema.Table) newNames {
	names := newNames{}
	for i, c := range had.Columns {
		if now == nil || now.Column(c.Name) != nil {
			continue
		}
		if same := now.ColumnByID(had.ColumnID(&had.Columns[i])); same != nil {
			names[c.Name] = same.Name
		}
	}
	return names
}

func (n newNames) of(names []string) []string {
	names = slices.Clone(names)
	for i, name := range names {
		if n[name] != "" {
			names[i] = n[name]
		}
	}
	return names
}

// in gives them to the columns in a deparsed expression or list.
func (n newNames) in(sql string) string {
	if len(n) == 0 {
		return sql
	}
	all, _ := lex(sql)
	for i, t := range slices.Backward(all) {
		if all.isColumn(i) && n[unquote(t.text)] != "" {
			sql = sql[:t.start] + deparsedName(n[unquote(t.text)]) + sql[t.end:]
		}
	}
	return sql
}

// isColumn tells a column from a function, a field, an option, a collation, an operator class and each word of a type.
// PostgreSQL deparses its keywords in capitals, and quotes each name that has any.
func (all tokens) isColumn(i int) bool {
	isName := func(i int) bool {
		return all.are(i, pg.Token_IDENT) && (all[i].text[0] == '"' || all[i].text == strings.ToLower(all[i].text))
	}
	isOption := all.are(i+1, pg.Token_ASCII_61) && all[i+1].start == all[i].end
	return isName(i) && !isName(i-1) && !isOption && !all.are(i-2, pg.Token_EXTRACT, bracket) &&
		!slices.ContainsFunc([]pg.Token{dot, pg.Token_TYPECAST, pg.Token_COLLATE, pg.Token_ASCII_41}, func(kind pg.Token) bool { return all.are(i-1, kind) }) &&
		!slices.ContainsFunc([]pg.Token{dot, bracket, pg.Token_EQUALS_GREATER}, func(kind pg.Token) bool { return all.are(i+1, kind) })
}

var needsNoQuotes = lazy.Compile(`^[a-z_][a-z0-9_]*$`)

// deparsedName quotes a name just where quote_ident does.
func deparsedName(name string) string {
	if scanned, err := pg.Scan(name); err == nil && needsNoQuotes.MatchString(name) && scanned.Tokens[0].KeywordKind <= pg.KeywordKind_UNRESERVED_KEYWORD {
		return name
	}
	return schema.Quote(name)
}
