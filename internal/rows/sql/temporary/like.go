package temporary

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// The bits of TableLikeClause.Options.
const (
	likeConstraints = 1 << 2
	likeDefaults    = 1 << 3
	likeGenerated   = 1 << 4
	likeIdentity    = 1 << 5
	likeIndexes     = 1 << 6
)

// ExpandLike spells out each LIKE of a versioned table, from the branch's description of it, and returns
// too the indexes that no element can express. A LIKE that remains names what PostgreSQL can copy by itself.
func ExpandLike(in *analysis.Statement, elements []*pg.Node, copyOf func(*schema.View) schema.Name) (expanded, indexes []*pg.Node) {
	for _, element := range elements {
		like := element.GetTableLikeClause()
		if like == nil {
			expanded = append(expanded, element)
			continue
		}
		relation := in.Existing(like.Relation)
		if relation.Sequence != nil {
			panic(sqlstate.Errorf(sqlstate.WrongObject, `relation "%s" is invalid in LIKE clause`, relation.Name.Name))
		} else if relation.View != nil {
			relation.Name = copyOf(relation.View)
		}
		if relation.Table == nil {
			like.Relation = &pg.RangeVar{Schemaname: relation.Name.Schema, Relname: relation.Name.Name, Inh: true}
			expanded = append(expanded, element)
			continue
		}
		for _, definition := range likeElements(relation.Table, like.Options) {
			expanded = append(expanded, syntax.Parse("CREATE TABLE t ("+definition+")").GetCreateStmt().TableElts...)
		}
		for _, index := range relation.Table.Indexes {
			if like.Options&likeIndexes != 0 && index.Constraint == "" {
				indexes = append(indexes, syntax.Parse(index.Definition))
			}
		}
	}
	return expanded, indexes
}

func likeElements(table *schema.Table, options uint32) (definitions []string) {
	for _, c := range table.Columns {
		definition := schema.Quote(c.Name) + " " + c.Type
		if c.Collation != "" {
			definition += " COLLATE " + c.Collation
		}
		if c.NotNull {
			definition += nameOfNotNull(c) + " NOT NULL"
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
		if options&likeIndexes != 0 && index.Constraint != "" {
			definitions = append(definitions, index.Definition)
		}
	}
	return definitions
}

// nameOfNotNull spells the name that LIKE copies with a column's NOT NULL.
func nameOfNotNull(c schema.Column) string {
	if c.Required.Name == "" {
		return ""
	}
	return " CONSTRAINT " + schema.Quote(c.Required.Name)
}
