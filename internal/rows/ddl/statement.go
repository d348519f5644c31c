package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// statement is one schema change, and what its text says beyond its outcome.
type statement struct {
	sql       string // as the scratch database runs it
	path      []string
	temporary string // what makes the temporary relations that it may name

	names        []string // every string of its tree
	reach        reach
	subject      string // the name of the table that bounds its reach
	namesColumns bool   // its text has every column that a name which it generates can hold
	solitary     bool   // it needs a scratch database in which nothing else has run, and leaves one that serves no other
	timely       bool   // its outcome may depend on when it runs

	reachesDependants, cascades, dropsSchemas bool
	renames                                   bool              // it changes names, and nothing else
	table                                     schema.Name       // that it alters, as written
	using                                     map[string]string // how it converts columns, by name
	casts                                     map[string]bool   // where that is only a cast to the new type
	redefaulted                               []string          // the columns whose default or identity it changes
	addedNull                                 []string          // the columns that it adds with nothing to give them a value, unless their type does
	addedDefaults                             map[string]string // of the columns that it adds, as written
	fill                                      string            // the query whose rows go in the table that it creates
	grant                                     *grant
	refreshed                                 schema.Name // the materialized view that it refreshes, as written
	detaches                                  bool        // CONCURRENTLY
	labels                                    bool        // it is a RENAME or a COMMENT
	withData                                  bool
	createsExtension                          string
	mustBeNew, choosesVersion                 bool            // of that
	dropsExtensions                           bool            // of the branch's own
	extension                                 *pg.CommentStmt // that it comments on
	restarts                                  bool            // it sets a sequence
	switching                                 *switching
	trims                                     *trimmingChange
	maintains                                 *maintenance
	onRowHost                                 bool
	absent                                    *pg.DropStmt // of what a branch can only find to be missing
	concurrent                                schema.Name  // the relation that it changes CONCURRENTLY, as written
}

func refuse(format string, args ...any) *pgconn.PgError {
	return failure("0A000", format+" in a branch", args...)
}

func failure(code, format string, args ...any) *pgconn.PgError {
	return &pgconn.PgError{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: code, Message: fmt.Sprintf(format, args...)}
}

var (
	// described are the kinds of object of which a schema.Catalog holds everything that a statement can change.
	described = []pg.ObjectType{
		pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_SEQUENCE, pg.ObjectType_OBJECT_TYPE,
		pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_ROUTINE, pg.ObjectType_OBJECT_DOMAIN, pg.ObjectType_OBJECT_MATVIEW,
	}
	describedParts = []pg.ObjectType{pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_TABCONSTRAINT, pg.ObjectType_OBJECT_TRIGGER}

	alterations = []pg.AlterTableType{
		pg.AlterTableType_AT_AddColumn, pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_AlterColumnType,
		pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_SetExpression, pg.AlterTableType_AT_DropExpression,
		pg.AlterTableType_AT_AddIdentity, pg.AlterTableType_AT_SetIdentity, pg.AlterTableType_AT_DropIdentity,
		pg.AlterTableType_AT_AddConstraint, pg.AlterTableType_AT_AlterConstraint, pg.AlterTableType_AT_ValidateConstraint, pg.AlterTableType_AT_DropConstraint,
		pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableAlwaysTrig, pg.AlterTableType_AT_EnableReplicaTrig, pg.AlterTableType_AT_DisableTrig,
		pg.AlterTableType_AT_AttachPartition, pg.AlterTableType_AT_DetachPartition,
		pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions, pg.AlterTableType_AT_EnableTrigUser, pg.AlterTableType_AT_DisableTrigUser,
	}
	reserved = lazy.Compile(`^tine(_|$)`)
)

// Handles reports whether a statement is a schema change that Plan knows. It may still refuse one.
func Handles(node *pg.Node) bool {
	switch n := node.Node.(type) {
	case *pg.Node_CreateStmt, *pg.Node_CreateTableAsStmt, *pg.Node_CreateSchemaStmt, *pg.Node_IndexStmt, *pg.Node_ViewStmt, *pg.Node_CreateFunctionStmt,
		*pg.Node_CreateTrigStmt, *pg.Node_CreateSeqStmt, *pg.Node_CreateEnumStmt, *pg.Node_CompositeTypeStmt, *pg.Node_CreateDomainStmt, *pg.Node_CreateExtensionStmt,
		*pg.Node_AlterTableStmt, *pg.Node_AlterSeqStmt, *pg.Node_AlterEnumStmt, *pg.Node_AlterFunctionStmt, *pg.Node_AlterObjectSchemaStmt,
		*pg.Node_RenameStmt, *pg.Node_DropStmt, *pg.Node_CommentStmt, *pg.Node_GrantStmt, *pg.Node_AlterOwnerStmt, *pg.Node_RefreshMatViewStmt, *pg.Node_AlterDomainStmt,
		*pg.Node_CreatePolicyStmt, *pg.Node_AlterPolicyStmt, *pg.Node_CreateStatsStmt, *pg.Node_ReindexStmt, *pg.Node_ClusterStmt, *pg.Node_AlterDefaultPrivilegesStmt:
		return true
	case *pg.Node_SelectStmt:
		return n.SelectStmt.IntoClause != nil
	}
	return false
}

func parse(sql string, path []string, onRowHost bool) (*statement, error) {
	tree, err := pg.Parse(sql)
	if err != nil || len(tree.Stmts) != 1 || !Handles(tree.Stmts[0].Stmt) {
		return nil, refuse("this statement is not supported")
	}
	s := &statement{sql: sql, path: path, onRowHost: onRowHost, using: map[string]string{}, casts: map[string]bool{}, addedDefaults: map[string]string{}}
	s.labels = tree.Stmts[0].Stmt.GetRenameStmt() != nil || tree.Stmts[0].Stmt.GetCommentStmt() != nil
	before := proto.Clone(tree)
	if err := s.admit(tree.Stmts[0].Stmt); err != nil {
		return nil, err
	}
	s.bound(tree.Stmts[0].Stmt)
	if !proto.Equal(tree, before) {
		s.sql, err = deparse(tree.Stmts[0].Stmt)
	}
	return s, err
}

// admit refuses what a description would not record, and makes the statement fit to run on empty tables in a transaction.
func (s *statement) admit(node *pg.Node) (err error) {
	if s.admitTrimming(node) {
		return nil
	}
	switch n := node.Node.(type) {
	case *pg.Node_CreateStmt:
		if len(n.CreateStmt.InhRelations) > 0 && n.CreateStmt.Partbound == nil || n.CreateStmt.OfTypename != nil {
			return refuse("tables that inherit from a table or a type are not supported")
		}
		return permanent(n.CreateStmt.Relation)
	case *pg.Node_SelectStmt:
		into := n.SelectStmt.IntoClause
		n.SelectStmt.IntoClause = nil
		node.Node = &pg.Node_CreateTableAsStmt{CreateTableAsStmt: &pg.CreateTableAsStmt{Query: &pg.Node{Node: n}, Into: into, Objtype: pg.ObjectType_OBJECT_TABLE}}
		return s.admit(node)
	case *pg.Node_CreateTableAsStmt:
		create := n.CreateTableAsStmt
		if create.Query.GetSelectStmt() == nil {
			return refuse("CREATE TABLE AS EXECUTE is not supported")
		}
		s.withData = !create.Into.SkipData
		if s.withData {
			if s.fill, err = deparse(create.Query); err != nil {
				return err
			}
		}
		create.Into.SkipData = true
		return permanent(create.Into.Rel)
	case *pg.Node_RefreshMatViewStmt:
		refresh := n.RefreshMatViewStmt
		s.refreshed, s.withData = nameOf(refresh.Relation), !refresh.SkipData
		if refresh.Concurrent && s.withData {
			s.concurrent = s.refreshed
		}
		refresh.Concurrent, refresh.SkipData = refresh.Concurrent && refresh.SkipData, true
	case *pg.Node_GrantStmt:
		return s.admitGrant(n.GrantStmt)
	case *pg.Node_AlterDefaultPrivilegesStmt:
		return s.admitDefaults(n.AlterDefaultPrivilegesStmt)
	case *pg.Node_ReindexStmt:
		return s.admitReindex(n.ReindexStmt)
	case *pg.Node_ClusterStmt:
		s.admitCluster(n.ClusterStmt)
	case *pg.Node_AlterOwnerStmt:
		owned := n.AlterOwnerStmt
		return s.admitOwner(owned.ObjectType, owned.Object, owned.Newowner)
	case *pg.Node_CreateSchemaStmt:
		create := n.CreateSchemaStmt
		if create.Schemaname != "" && create.Authrole != nil && isOwn(create.Authrole) {
			create.Authrole = nil
		}
		if reserved.MatchString(create.Schemaname) || create.Authrole != nil || len(create.SchemaElts) > 0 {
			return refuse("schemas named tine or tine_*, or created with another owner or with contents, are not supported")
		}
	case *pg.Node_IndexStmt:
		if n.IndexStmt.Concurrent {
			s.concurrent, n.IndexStmt.Concurrent = nameOf(n.IndexStmt.Relation), false
		}
	case *pg.Node_ViewStmt:
		return permanent(n.ViewStmt.View)
	case *pg.Node_CreateSeqStmt:
		return permanent(n.CreateSeqStmt.Sequence)
	case *pg.Node_CreateExtensionStmt:
		s.admitExtension(n.CreateExtensionStmt)
	case *pg.Node_AlterSeqStmt:
		s.restarts = restarts(n.AlterSeqStmt.Options)
	case *pg.Node_AlterDomainStmt:
		s.reachesDependants = true
		if n.AlterDomainStmt.Def.GetConstraint().GetSkipValidation() {
			return refuse("a domain constraint that is NOT VALID is not supported")
		}
	case *pg.Node_AlterEnumStmt:
		s.reachesDependants, s.renames = true, true
	case *pg.Node_AlterTableStmt:
		if alter := n.AlterTableStmt; len(alter.Cmds) == 1 && alter.Cmds[0].GetAlterTableCmd().GetNewowner() != nil && !alter.MissingOk {
			return s.admitOwner(alter.Objtype, &pg.Node{Node: &pg.Node_RangeVar{RangeVar: alter.Relation}}, alter.Cmds[0].GetAlterTableCmd().Newowner)
		}
		s.reachesDependants = true
		return s.admitAlterations(n.AlterTableStmt)
	case *pg.Node_AlterObjectSchemaStmt:
		s.reachesDependants, s.renames = true, true
		return oneOf("SET SCHEMA", n.AlterObjectSchemaStmt.ObjectType, described)
	case *pg.Node_RenameStmt:
		s.reachesDependants, s.renames = true, true
		s.dropsSchemas = n.RenameStmt.RenameType == pg.ObjectType_OBJECT_SCHEMA
		if s.dropsSchemas && !reserved.MatchString(n.RenameStmt.Newname) {
			return nil
		}
		return oneOf("RENAME", n.RenameStmt.RenameType, described, describedParts)
	case *pg.Node_CommentStmt:
		if n.CommentStmt.Objtype == pg.ObjectType_OBJECT_EXTENSION {
			s.extension = n.CommentStmt
			return nil
		}
		return oneOf("COMMENT", n.CommentStmt.Objtype, described, describedParts, []pg.ObjectType{pg.ObjectType_OBJECT_SCHEMA})
	case *pg.Node_DropStmt:
		drop := n.DropStmt
		s.reachesDependants, s.dropsSchemas = true, drop.RemoveType == pg.ObjectType_OBJECT_SCHEMA
		s.cascades = drop.Behavior == pg.DropBehavior_DROP_CASCADE
		if drop.Concurrent {
			return s.admitConcurrentDrop(drop)
		}
		if slices.Contains(mirrored, drop.RemoveType) {
			s.absent = drop
			return nil
		}
		return oneOf("DROP", drop.RemoveType, described, describedParts, []pg.ObjectType{pg.ObjectType_OBJECT_SCHEMA})
	}
	return nil
}

func oneOf(verb string, kind pg.ObjectType, allowed ...[]pg.ObjectType) error {
	if slices.Contains(slices.Concat(allowed...), kind) {
		return nil
	}
	return refuse("%s of this kind of object (%s) is not supported", verb, strings.ToLower(strings.TrimPrefix(kind.String(), "OBJECT_")))
}

func permanent(relation *pg.RangeVar) error {
	if relation.Relpersistence == "t" || strings.HasPrefix(relation.Schemaname, "pg_temp") {
		return refuse("this kind of temporary object is not supported")
	}
	return nil
}

func restarts(options []*pg.Node) bool {
	return slices.ContainsFunc(options, func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "restart" })
}

func (s *statement) admitAlterations(alter *pg.AlterTableStmt) (err error) {
	if alter.Objtype == pg.ObjectType_OBJECT_INDEX && alter.Cmds[0].GetAlterTableCmd().GetDef().GetPartitionCmd() != nil {
		return nil
	}
	if alter.Objtype != pg.ObjectType_OBJECT_TABLE {
		return oneOf("ALTER", alter.Objtype)
	}
	s.table = nameOf(alter.Relation)
	if s.admitSwitches(alter) {
		return nil
	}
	for _, node := range alter.Cmds {
		command := node.GetAlterTableCmd()
		if slices.Contains(trimmingAlterations, command.Subtype) {
			s.trims = &trimmingChange{table: s.table, columns: slices.Contains(columnAlterations, command.Subtype) || s.trims != nil && s.trims.columns}
		} else if !slices.Contains(alterations, command.Subtype) {
			return refuse("this form of ALTER TABLE (%s) is not supported", strings.TrimPrefix(command.Subtype.String(), "AT_"))
		}
		if command.Subtype == pg.AlterTableType_AT_SetExpression && !alter.Relation.Inh {
			return refuse("SET EXPRESSION with ONLY is not supported")
		}
		if partition := command.Def.GetPartitionCmd(); partition.GetConcurrent() {
			s.concurrent, s.detaches, partition.Concurrent = s.table, true, false
		}
		if command.Subtype == pg.AlterTableType_AT_ColumnDefault || command.Subtype == pg.AlterTableType_AT_AddIdentity || command.Subtype == pg.AlterTableType_AT_DropIdentity {
			s.redefaulted = append(s.redefaulted, command.Name)
		}
		if column := command.Def.GetColumnDef(); command.Subtype == pg.AlterTableType_AT_AddColumn && beginsNull(column) {
			s.addedNull = append(s.addedNull, column.Colname)
		}
		for _, n := range command.Def.GetColumnDef().GetConstraints() {
			if n.GetConstraint().GetContype() == pg.ConstrType_CONSTR_DEFAULT {
				if s.addedDefaults[command.Def.GetColumnDef().Colname], err = deparseExpression(n.GetConstraint().RawExpr); err != nil {
					return err
				}
			}
		}
		s.cascades = s.cascades || command.Behavior == pg.DropBehavior_DROP_CASCADE
		s.restarts = s.restarts || restarts(command.Def.GetList().GetItems())
		if column := command.Def.GetColumnDef(); command.Subtype == pg.AlterTableType_AT_AlterColumnType && column.RawDefault != nil {
			s.casts[command.Name] = isCast(column, command.Name)
			if s.using[command.Name], err = deparseExpression(column.RawDefault); err != nil {
				return err
			}
		}
	}
	return nil
}

func beginsNull(column *pg.ColumnDef) bool {
	return !strings.Contains(syntax.Qualified(column.TypeName.Names).Name, "serial") && !slices.ContainsFunc(column.Constraints, func(n *pg.Node) bool {
		kind := n.GetConstraint().GetContype()
		return kind == pg.ConstrType_CONSTR_IDENTITY || kind == pg.ConstrType_CONSTR_GENERATED ||
			kind == pg.ConstrType_CONSTR_DEFAULT && !n.GetConstraint().RawExpr.GetAConst().GetIsnull()
	})
}

// isCast reports whether a change of type only casts the column to that type.
func isCast(column *pg.ColumnDef, name string) bool {
	using := column.RawDefault
	fields := using.GetTypeCast().GetArg().GetColumnRef().GetFields()
	if len(fields) != 1 || fields[0].GetString_().GetSval() != name {
		return false
	}
	written, _ := deparseExpression(using)
	plain, _ := deparseExpression(&pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: using.GetTypeCast().Arg, TypeName: column.TypeName}}})
	return written == plain
}

func deparse(node *pg.Node) (sql string, err error) {
	err = syntax.Attempt(func() { sql = syntax.Deparse(node) })
	return sql, err
}

func deparseExpression(node *pg.Node) (string, error) {
	query, err := deparse(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(node, 0)}}}})
	return strings.TrimPrefix(query, "SELECT "), err
}
