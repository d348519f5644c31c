package rewrite

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
)

// createsTemp reports whether r is to be a temporary relation, and notes it if so.
func (t *Translation) createsTemp(r *pg.RangeVar) bool {
	if r.Relpersistence != "t" && r.Schemaname != "pg_temp" {
		return false
	}
	if _, hides := t.space.names.relations[t.resolve(schema.Name{Name: r.Relname}).Name]; hides && t.inRoutine {
		panic(unsupported("a function's temporary table with the name of another table"))
	}
	t.result.CreatesTemp, t.result.Writes = append(t.result.CreatesTemp, r.Relname), true
	t.noteState()
	return true
}

// temporary translates DDL on a session's temporary relations, which PostgreSQL keeps by itself.
func (t *Translation) temporary(n *pg.Node) bool {
	isTemp := func(r *pg.RangeVar) bool { return r != nil && t.Resolve(r).Temp }
	switch v := n.Node.(type) {
	case *pg.Node_CreateStmt:
		s := v.CreateStmt
		if !t.createsTemp(s.Relation) {
			return false
		}
		t.temp = append(slices.Clip(t.temp), s.Relation.Relname)
		s.TableElts = t.expandLike(s.TableElts)
		eachChild(s, t.walk)
	case *pg.Node_CreateSeqStmt:
		return t.createsTemp(v.CreateSeqStmt.Sequence)
	case *pg.Node_CreateTableAsStmt:
		s := v.CreateTableAsStmt
		if s.Query.GetSelectStmt() == nil || !t.createsTemp(s.Into.Rel) {
			return false
		}
		t.query(s.Query)
	case *pg.Node_ViewStmt:
		if !t.createsTemp(v.ViewStmt.View) {
			return false
		}
		t.selection(v.ViewStmt.Query.GetSelectStmt(), true)
	case *pg.Node_IndexStmt:
		return isTemp(v.IndexStmt.Relation) && t.alterTemp(n)
	case *pg.Node_AlterTableStmt:
		return isTemp(v.AlterTableStmt.Relation) && t.alterTemp(n)
	case *pg.Node_RenameStmt:
		if !isTemp(v.RenameStmt.Relation) {
			return false
		}
		t.result.CreatesTemp = []string{v.RenameStmt.Newname}
		return t.alterTemp(n)
	case *pg.Node_DropStmt:
		return t.dropTemp(v.DropStmt)
	default:
		return false
	}
	return true
}

func (t *Translation) alterTemp(n *pg.Node) bool {
	t.result.Writes = true
	t.walk(n)
	return true
}

func (t *Translation) dropTemp(s *pg.DropStmt) bool {
	kinds := []pg.ObjectType{pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_INDEX}
	if !slices.Contains(kinds, s.RemoveType) ||
		slices.ContainsFunc(s.Objects, func(n *pg.Node) bool { return !t.resolve(qualified(n.GetList().GetItems())).Temp }) {
		return false
	}
	for _, n := range s.Objects {
		n.GetList().Items = nameNodes("pg_temp", qualified(n.GetList().Items).Name)
	}
	t.result.Writes, t.result.Opaque = true, true
	return true
}

// The bits of TableLikeClause.Options.
const (
	likeConstraints = 1 << 2
	likeDefaults    = 1 << 3
	likeGenerated   = 1 << 4
	likeIdentity    = 1 << 5
	likeIndexes     = 1 << 6
)

// expandLike spells out each LIKE of a versioned table, from the branch's description of it.
func (t *Translation) expandLike(elements []*pg.Node) (expanded []*pg.Node) {
	for _, element := range elements {
		like := element.GetTableLikeClause()
		if like == nil || t.existing(like.Relation).Table == nil {
			expanded = append(expanded, element)
			continue
		}
		for _, definition := range likeElements(t.existing(like.Relation).Table, like.Options) {
			expanded = append(expanded, parse("CREATE TABLE t ("+definition+")").GetCreateStmt().TableElts...)
		}
	}
	return expanded
}

func likeElements(table *schema.Table, options uint32) (definitions []string) {
	for _, c := range table.Columns {
		definition := schema.Quote(c.Name) + " " + c.Type
		if c.Collation != "" {
			definition += " COLLATE " + c.Collation
		}
		if c.NotNull {
			definition += " NOT NULL"
		}
		switch {
		case c.Generated != "" && options&likeGenerated != 0:
			definition += " GENERATED ALWAYS AS (" + c.Default + ") STORED"
		case c.Identity != "" && options&likeIdentity != 0:
			definition += " GENERATED " + map[string]string{"a": "ALWAYS", "d": "BY DEFAULT"}[c.Identity] + " AS IDENTITY"
		case c.Generated == "" && c.Default != "" && options&likeDefaults != 0:
			definition += " DEFAULT (" + c.Default + ")"
		}
		definitions = append(definitions, definition)
	}
	for _, check := range table.Checks {
		if options&likeConstraints != 0 {
			definitions = append(definitions, "CONSTRAINT "+schema.Quote(check.Name)+" "+check.Definition)
		}
	}
	for _, index := range table.Indexes {
		switch {
		case options&likeIndexes == 0:
		case index.Constraint != "":
			definitions = append(definitions, index.Definition)
		case index.Unique:
			panic(unsupported("LIKE ... INCLUDING INDEXES of a table with a unique index that is no constraint"))
		}
	}
	return definitions
}
