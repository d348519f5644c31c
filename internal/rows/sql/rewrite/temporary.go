package rewrite

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/temporary"
)

// createsTemp reports whether r is to be a temporary relation, and notes it if so.
func (t *Translation) createsTemp(r *pg.RangeVar) bool {
	if r.Relpersistence != "t" && r.Schemaname != "pg_temp" {
		return false
	}
	if _, hides := t.Relations[t.Find(schema.Name{Name: r.Relname}).Name]; hides && t.Routine {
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
		if !t.createsTemp(v.CreateStmt.Relation) {
			return false
		}
		t.createTempTable(n)
	case *pg.Node_CompositeTypeStmt:
		if !t.createsTemp(v.CompositeTypeStmt.Typevar) {
			return false
		}
		t.walkAll(v.CompositeTypeStmt.Coldeflist)
	case *pg.Node_CreateFunctionStmt:
		return t.createTempFunction(n)
	case *pg.Node_CreateTrigStmt:
		if !isTemp(v.CreateTrigStmt.Relation) {
			return false
		}
		t.createTempTrigger(v.CreateTrigStmt)
		t.noteTempUser(tempUser{v.CreateTrigStmt.Relation.Relname, v.CreateTrigStmt.Trigname})
		return t.alterTemp(n)
	case *pg.Node_AlterSeqStmt:
		return isTemp(v.AlterSeqStmt.Sequence) && t.alterTemp(n)
	case *pg.Node_AlterObjectSchemaStmt:
		return isTemp(v.AlterObjectSchemaStmt.Relation) && t.alterTemp(n)
	case *pg.Node_CommentStmt:
		return t.pointAtTemp(v.CommentStmt.Objtype, v.CommentStmt.Object)
	case *pg.Node_GrantStmt:
		return t.grantOnTemp(v.GrantStmt)
	case *pg.Node_CreateSeqStmt:
		return t.createsTemp(v.CreateSeqStmt.Sequence)
	case *pg.Node_CreateTableAsStmt:
		s := v.CreateTableAsStmt
		if s.Query.GetSelectStmt() == nil || !t.createsTemp(s.Into.Rel) {
			return false
		}
		t.query(s.Query)
	case *pg.Node_ViewStmt:
		if v.ViewStmt.View.Schemaname == "" && temporary.ReadBy(&t.Statement, v.ViewStmt.Query) {
			v.ViewStmt.View.Relpersistence = "t"
		}
		if !t.createsTemp(v.ViewStmt.View) {
			return false
		}
		// A guard would show in the view's definition, and make it a join, which cannot be written through.
		t.surveyed.versioned = t.surveyed.versioned && (t.Routine || contains(v.ViewStmt.Query, t.mayBeVersioned))
		t.selection(v.ViewStmt.Query.GetSelectStmt(), true)
		t.noteTempUser(tempUser{relation: v.ViewStmt.View.Relname})
	case *pg.Node_IndexStmt:
		return isTemp(v.IndexStmt.Relation) && t.alterTemp(n)
	case *pg.Node_AlterTableStmt:
		if !isTemp(v.AlterTableStmt.Relation) {
			return false
		}
		checks := t.sharing.Unwritten(t.Bound.NoteRetyped(v.AlterTableStmt))
		t.alterTemp(n)
		if checks != nil { // afterwards too, since main may commit in between
			check := "PERFORM " + strings.Join(checks, " AND ")
			t.block(n, "ALTER TABLE", []string{check, deparse(n), check})
		}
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

func (t *Translation) createTempTable(n *pg.Node) {
	s := n.GetCreateStmt()
	t.clause = tempDefinition
	if slices.ContainsFunc(s.InhRelations, func(n *pg.Node) bool { return !t.Existing(n.GetRangeVar()).Temp }) {
		panic(unsupported("a temporary table that inherits from one that is not"))
	}
	elements, indexes := temporary.ExpandLike(&t.Statement, s.TableElts, t.view)
	t.Temp = append(slices.Clip(t.Temp), s.Relation.Relname)
	for _, n := range slices.Concat(elements, indexes) {
		if !slices.Contains(s.TableElts, n) {
			t.admitCopied(n)
		}
	}
	s.TableElts = slices.DeleteFunc(slices.Clone(elements), func(n *pg.Node) bool { return n.GetTableLikeClause() != nil }) // which are translated
	eachChild(s, t.walk)
	s.TableElts = elements
	if indexes == nil {
		return
	} else if s.IfNotExists {
		panic(unsupported("CREATE TEMP TABLE IF NOT EXISTS with another table's indexes"))
	}
	statements := []string{deparse(n)}
	for _, index := range indexes {
		index.GetIndexStmt().Idxname, index.GetIndexStmt().Relation = "", s.Relation
		t.walk(index)
		statements = append(statements, deparse(index))
	}
	t.block(n, "CREATE TABLE", statements)
}

// admitCopied has the user's casts and operators checked, in what LIKE has brought.
func (t *Translation) admitCopied(n *pg.Node) {
	inner := t.nested(nil)
	inner.Bind(n)
	if len(impliedIn(inner)) > 0 {
		inner.admit()
		t.Bound.Include(inner.Bound)
	}
}

func (t *Translation) alterTemp(n *pg.Node) bool {
	t.result.Writes, t.clause = true, tempDefinition
	t.walk(n)
	return true
}

const isTempTable = `SELECT 1 FROM pg_catalog.pg_class WHERE relnamespace OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema()
	AND relname OPERATOR(pg_catalog.=) $1::pg_catalog.name AND relkind OPERATOR(pg_catalog.=) 'r'`

// mayBeVersioned reports whether n may bring versioned rows into a query, as a temporary view can.
func (t *Translation) mayBeVersioned(n *pg.Node) bool {
	r := n.GetRangeVar()
	if r == nil {
		return n.GetFuncCall() != nil && len(t.Bound.Of(n).Routines) > 0
	}
	relation := t.Find(schema.Name{Schema: r.Schemaname, Name: r.Relname})
	return relation.Table != nil || relation.View != nil || relation.Temp && len(t.Ask(isTempTable, r.Relname)) == 0
}

var routineKinds = []pg.ObjectType{pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_ROUTINE}

func (t *Translation) dropTemp(s *pg.DropStmt) bool {
	if slices.Contains(routineKinds, s.RemoveType) {
		return t.dropTempFunctions(s)
	}
	if slices.ContainsFunc(s.Objects, func(n *pg.Node) bool { return !t.pointAtTemp(s.RemoveType, n) }) {
		return false
	}
	if names := nameParts(s.Objects[0].GetList().GetItems()); s.RemoveType == pg.ObjectType_OBJECT_TRIGGER && !t.session.Describing && !t.Routine {
		delete(t.branch.tempUsers, tempUser{names[1], names[2]})
		t.ties.session = true
	}
	return true
}

func (t *Translation) grantOnTemp(s *pg.GrantStmt) bool {
	found := 0
	for _, n := range s.Objects {
		if r := n.GetRangeVar(); r != nil && t.IsTemp(schema.Name{Schema: r.Schemaname, Name: r.Relname}) {
			r.Schemaname = "pg_temp"
			found++
		}
	}
	if found > 0 && found < len(s.Objects) {
		panic(unsupported("one GRANT on both temporary and other tables"))
	}
	t.result.Writes = t.result.Writes || found > 0
	return found > 0
}

// pointAtTemp reports whether DROP or COMMENT names something temporary.
func (t *Translation) pointAtTemp(kind pg.ObjectType, object *pg.Node) bool {
	found := temporary.Point(&t.Statement, kind, object)
	t.result.Writes, t.result.Opaque = t.result.Writes || found, t.result.Opaque || found
	return found
}
