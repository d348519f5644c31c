package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// What is not listed here gets the widest reach, and a scratch database to itself.

var (
	// additions are the forms of ALTER TABLE that change nothing but the table.
	additions = slices.Concat(trimmingAlterations, []pg.AlterTableType{
		pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_SetNotNull,
		pg.AlterTableType_AT_AddConstraint, pg.AlterTableType_AT_AlterConstraint, pg.AlterTableType_AT_ValidateConstraint,
		pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions,
	})
	// columnChanges change another table only if it refers to what they name.
	columnChanges = slices.Concat(additions, []pg.AlterTableType{pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_AlterColumnType, pg.AlterTableType_AT_DropConstraint})

	// PostgreSQL reads these as times when it parses a literal.
	relativeTime = lazy.Compile(`(?i)\b(now|today|tomorrow|yesterday)\b`)
)

// bound works out how far an admitted statement reaches, and whether its trial can be shared.
func (s *statement) bound(node *pg.Node) {
	s.names, s.namesColumns = stringsOf(node.ProtoReflect(), nil), true
	syntax.Inspect(node, func(n *pg.Node) bool {
		s.timely = s.timely || relativeTime.MatchString(n.GetAConst().GetSval().GetSval())
		s.namesColumns = s.namesColumns && n.GetTableLikeClause() == nil && n.GetConstraint().GetIndexname() == "" && n.GetIndexElem().GetExpr() == nil
		return true
	})
	switch n := node.Node.(type) {
	case *pg.Node_CreateStmt:
		if n.CreateStmt.Partbound != nil {
			s.timely = true // a bound is any expression
		} else {
			s.reach, s.subject = reachesTable, n.CreateStmt.Relation.Relname
		}
	case *pg.Node_IndexStmt:
		s.reach, s.subject = reachesTable, n.IndexStmt.Relation.Relname
	case *pg.Node_CreateTrigStmt:
		s.reach, s.subject = reachesTable, n.CreateTrigStmt.Relation.Relname
	case *pg.Node_AlterTableStmt:
		s.boundAlteration(n.AlterTableStmt)
	case *pg.Node_RenameStmt:
		s.reach = reachesNamed
		if n.RenameStmt.RenameType == pg.ObjectType_OBJECT_COLUMN {
			s.reach, s.subject = reachesColumns, n.RenameStmt.Relation.Relname
		}
	case *pg.Node_CommentStmt:
		s.reach, s.solitary = reachesNamed, n.CommentStmt.Objtype == pg.ObjectType_OBJECT_SCHEMA
	case *pg.Node_DropStmt, *pg.Node_ViewStmt, *pg.Node_CreateFunctionStmt, *pg.Node_CreateEnumStmt, *pg.Node_CompositeTypeStmt, *pg.Node_CreateDomainStmt:
		s.reach = reachesNamed
	case *pg.Node_CreateSeqStmt, *pg.Node_CreateTableAsStmt, *pg.Node_AlterFunctionStmt:
	case *pg.Node_AlterSeqStmt:
		s.solitary = s.restarts
	default:
		s.solitary = true
	}
	if s.trims != nil && s.trims.table.Name != "" && node.GetAlterTableStmt() == nil {
		s.reach, s.subject, s.solitary = reachesTable, s.trims.table.Name, false
	}
	s.solitary = s.solitary || s.grant != nil || s.restarts || s.absent != nil || s.extension != nil || s.dropsSchemas || s.switching != nil
	if s.solitary {
		s.reach = reachesSelection
	}
	s.namesColumns = s.namesColumns && s.reach >= reachesColumns
}

func (s *statement) boundAlteration(alter *pg.AlterTableStmt) {
	only := func(kinds []pg.AlterTableType) bool {
		return !slices.ContainsFunc(alter.Cmds, func(n *pg.Node) bool { return !slices.Contains(kinds, n.GetAlterTableCmd().Subtype) })
	}
	switch {
	case only(additions):
		s.reach, s.subject = reachesTable, alter.Relation.Relname
	case only(columnChanges):
		s.reach, s.subject = reachesColumns, alter.Relation.Relname
	default:
		s.timely = true // it may have a partition's bound
	}
}

// stringsOf appends those of a tree. They hold its names as PostgreSQL reads them, however the text quotes or escapes them.
func stringsOf(m protoreflect.Message, found []string) []string {
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Kind() == protoreflect.StringKind:
			found = append(found, value.String())
		case field.Kind() != protoreflect.MessageKind:
		case field.IsList():
			for i := range value.List().Len() {
				found = stringsOf(value.List().Get(i).Message(), found)
			}
		default:
			found = stringsOf(value.Message(), found)
		}
		return true
	})
	return found
}
