package footprint

// A door can work out a write of one row (see answers.Change). This file picks those out. Like walk.go it allows, and denies
// nothing: a write has a Change only if each of its parts, and each constraint that it could break, has been put into that.

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/analysis"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

const plainEqual = "OPERATOR(pg_catalog.=)"

// changing builds a Change. Its methods report whether they could.
type changing struct {
	*walking
	change *answers.Change
	table  *answers.Table
}

// changeOf returns nil for any other write. It is given one that runs no code and changes no other table, before hidden results are added.
// The Change may be used only if the write has a direct form, which leaves out those whose rows others refer to.
func (p *pass) changeOf(n *pg.Node, src *analysis.Source, table *answers.Table) *answers.Change {
	if !isPlain(table) || slices.ContainsFunc(table.Held, func(c *schema.Column) bool { return !answers.Copiable(c) }) ||
		len(table.Held) != len(table.Columns) || fault.Slow("drafts") {
		return nil
	}
	returning := &pg.SelectStmt{TargetList: *syntax.ReturningOf(n)}
	w := &walking{needs: &needs{pass: p, query: returning, sources: []*analysis.Source{src}}, tables: []*answers.Table{table}}
	c := &changing{w, &answers.Change{Read: answers.Read{Sources: []answers.Source{{Table: table}}}}, table}
	var ok bool
	switch insert, update := n.GetInsertStmt(), n.GetUpdateStmt(); {
	case insert != nil:
		c.change.Verb, ok = answers.Insert, c.addInserted(insert) && c.addConstraints()
	case update != nil:
		c.change.Verb, ok = answers.Update, c.addKey(src.Terms) && c.addAssigned(update.TargetList) && c.addConstraints()
	default:
		c.change.Verb, ok = answers.Delete, c.addKey(src.Terms)
	}
	if !ok || !c.addReturning() || !c.usesEveryParam() {
		return nil
	}
	walk := &c.change.Walk
	walk.Params, walk.Givens, walk.Results = w.Params, w.Givens, w.Results
	for _, result := range w.Results {
		walk.Senders = append(walk.Senders, answers.SenderOf(table.Held[result.Column]))
	}
	return c.change
}

func isPlain(t *answers.Table) bool {
	return len(t.Held) > 0 && t.PartitionBy == "" && !t.Spread && !t.Inherited && len(t.Inherits) == 0 && !t.RowSecurity && !t.HasRules
}

func (c *changing) addReturning() bool {
	for _, result := range c.query.TargetList {
		value := result.GetResTarget().Val
		if parts := syntax.NameParts(value.GetColumnRef().GetFields()); syntax.IsStar(value) && len(parts) > 1 && parts[0] != c.sources[0].Alias {
			return false
		}
	}
	return len(c.query.TargetList) == 0 || c.addResults()
}

// addKey takes one equality for each column of the key, and no other condition.
func (c *changing) addKey(terms []*pg.Node) bool {
	c.change.Key = make([]answers.Input, len(c.table.Key))
	for _, term := range terms {
		test, ok := c.test(term)
		column := test.Left.Column
		if !ok || test.Holds != answers.Same || test.Right.Given == 0 || column >= len(c.change.Key) || c.change.Key[column].Given > 0 {
			return false
		}
		c.change.Key[column] = answers.Input{Column: column, Given: test.Right.Given, Reader: answers.ReaderOf(c.table.Held[column])}
	}
	return len(terms) == len(c.change.Key)
}

func (c *changing) addAssigned(targets []*pg.Node) bool {
	for _, n := range targets {
		target := n.GetResTarget()
		if len(target.Indirection) > 0 || slices.Contains(c.table.Key, target.Name) || !c.addInput(c.table.Column(target.Name), target.Val) {
			return false
		}
	}
	return true
}

func (c *changing) addInserted(s *pg.InsertStmt) bool {
	source := s.SelectStmt.GetSelectStmt()
	if s.OnConflictClause != nil || s.Override != pg.OverridingKind_OVERRIDING_NOT_SET || len(source.GetValuesLists()) != 1 {
		return false
	}
	names, values := syntax.TargetNames(s.Cols), source.ValuesLists[0].GetList().Items
	if len(names) == 0 {
		names = analysis.ColumnNames(c.table.Table)[:min(len(values), len(c.table.Columns))]
	}
	for _, column := range c.table.Held {
		if i := slices.Index(names, column.Name); i >= 0 && i < len(values) && values[i].GetSetToDefault() == nil {
			if !c.addInput(column, values[i]) {
				return false
			}
		} else if !c.addDefault(column) {
			return false
		}
	}
	return true
}

func (c *changing) addDefault(column *schema.Column) bool {
	if column.Default == "" && column.Identity == "" {
		return true
	}
	if column.Identity == "" && !strings.HasPrefix(column.Default, "nextval(") {
		return c.addInput(column, syntax.Expression(column.Default))
	}
	name, quoted := strings.CutPrefix(strings.TrimSuffix(column.Default, "'::regclass)"), "nextval('")
	if column.Sequence == nil || column.Identity == "" && (!quoted || !column.Sequence.Is(name)) {
		return false
	}
	const farEnough = 1 << 60 // beyond the keys that a door takes, by more than branches' share
	for _, s := range c.Catalog.Sequences {
		if shape := s.Shape(); s.Name == *column.Sequence && s.Real == nil && shape.Increment == 1 && !shape.Cycle && shape.Max > farEnough {
			first := c.change.Drawn == nil
			c.change.Drawn = &answers.Drawn{Column: slices.Index(c.table.Held, column), Sequence: s.OID}
			return first && column.Stored == "bigint"
		}
	}
	return false
}

// otherTypes has the name and OID of each type that has a Reader and is of no Kind.
var otherTypes = map[string]struct {
	name string
	oid  uint32
}{
	"numeric": {"numeric", pgtype.NumericOID}, "boolean": {"bool", pgtype.BoolOID}, "date": {"date", pgtype.DateOID},
	"timestamp without time zone": {"timestamp", pgtype.TimestampOID}, "timestamp with time zone": {"timestamptz", pgtype.TimestamptzOID},
}

func (c *changing) addInput(column *schema.Column, e *pg.Node) bool {
	if column == nil {
		return false
	}
	in := answers.Input{Column: slices.Index(c.table.Held, column), Reader: answers.ReaderOf(column)}
	switch kind := answers.KindOf(column); {
	case e.GetAConst().GetIsnull():
	case in.Reader == nil:
		return false
	case kind != answers.Unwatched:
		in.Given = c.addGiven(e, kind, column.Stored)
	default:
		in.Given = c.addOther(e, answers.TypeOf(column))
	}
	c.change.Set = append(c.change.Set, in)
	return in.Given > 0 || e.GetAConst().GetIsnull()
}

// addOther is addGiven for a value of one of otherTypes. A numeric may also be given as an integer.
func (c *changing) addOther(e *pg.Node, kind string) int {
	want, whole := otherTypes[kind], e
	declared := func(e *pg.Node) uint32 {
		if n := int(e.GetParamRef().GetNumber()); n > 0 && n <= len(c.pass.Params) {
			return c.pass.Params[n-1]
		}
		return 0
	}
	typed := true
	if cast := e.GetTypeCast(); cast != nil {
		typed, e = c.Builtin(cast.TypeName.Names, want.name) && len(cast.TypeName.Typmods)+len(cast.TypeName.ArrayBounds) == 0, cast.Arg
	}
	var value answers.Value
	switch literal := e.GetAConst(); {
	case !typed, declared(e) != 0 && declared(e) != want.oid, literal.GetIval() != nil:
		if kind != "numeric" {
			return 0
		}
		return c.addGiven(whole, answers.Integer, "bigint")
	case literal.GetSval() != nil:
		value.Literal = append([]byte{}, literal.GetSval().Sval...)
	case literal.GetFval() != nil && kind == "numeric":
		value.Literal = []byte(literal.GetFval().Fval)
	case literal.GetBoolval() != nil && kind == "boolean":
		value.Literal = map[bool][]byte{true: []byte("t"), false: []byte("f")}[literal.GetBoolval().Boolval]
	case e.GetParamRef() != nil:
		value.Param = int(e.GetParamRef().Number)
	default:
		return 0
	}
	c.Givens = append(c.Givens, answers.Given{Value: value})
	return len(c.Givens)
}

// sets reports whether the write gives a value to a column.
func (c *changing) sets(name string) bool {
	return c.change.Verb == answers.Insert || slices.ContainsFunc(c.change.Set, func(in answers.Input) bool { return c.table.Held[in.Column].Name == name })
}

func (c *changing) addConstraints() bool {
	return !slices.ContainsFunc(c.table.Checks, func(check schema.Check) bool { return !c.addCheck(check) }) &&
		!slices.ContainsFunc(c.table.Indexes, func(index schema.Index) bool { return !c.addIndex(index) }) &&
		!slices.ContainsFunc(c.table.ForeignKeys, func(key schema.ForeignKey) bool { return !c.addReference(key) })
}

// addCheck takes comparisons of integer or numeric columns with constants.
func (c *changing) addCheck(check schema.Check) bool {
	for _, term := range syntax.Conjuncts(syntax.Expression(check.Expression)) {
		e := term.GetAExpr()
		if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || len(e.Name) != 1 || len(e.Lexpr.GetColumnRef().GetFields()) != 1 {
			return false
		}
		cell, column, ok := c.cell(e.Lexpr)
		if !ok || answers.KindOf(column) != answers.Integer && answers.TypeOf(column) != "numeric" {
			return false
		}
		than, holds := c.number(e.Rexpr), outcomes[syntax.Qualified(e.Name).Name][0]
		if than == nil || holds == 0 {
			return false
		}
		c.change.Checks = append(c.change.Checks, answers.Check{Column: cell.Column, Holds: holds, Than: than})
	}
	return true
}

// number returns the text of a constant that PostgreSQL has printed, if it is an integer or a numeric that no cast changes.
func (c *changing) number(e *pg.Node) []byte {
	cast := e.GetTypeCast()
	switch {
	case cast == nil:
		value, _ := c.given(e, answers.Integer)
		return value.Literal
	case len(cast.TypeName.Typmods)+len(cast.TypeName.ArrayBounds) > 0:
	case c.Builtin(cast.TypeName.Names, "numeric"):
		return c.number(cast.Arg)
	case c.Builtin(cast.TypeName.Names, kindTypes[answers.Integer].names...) && !slices.Contains(c.number(cast.Arg), '.'):
		return c.number(cast.Arg)
	}
	return nil
}

// addIndex takes one that cannot refuse the row, or a unique one whose values the door can search and compare.
func (c *changing) addIndex(index schema.Index) bool {
	var columns []int
	touched := false
	for _, key := range index.Keys {
		column := c.table.Column(key.Column)
		if column == nil {
			return false
		}
		touched = touched || c.sets(key.Column)
		if key.Operator == plainEqual && key.As == "" && key.Collation == column.Collation && answers.KindOf(column) != answers.Unwatched {
			columns = append(columns, slices.Index(c.table.Held, column))
		}
	}
	switch {
	case index.Computable() != "", index.Predicate != "" && (index.Unique || index.Excludes()):
		return false
	case !touched:
		return true
	case !index.Unique:
		return index.Method == "btree" && !index.Excludes()
	}
	c.change.Uniques = append(c.change.Uniques, columns)
	return len(columns) == len(index.Keys) && slices.Contains(c.table.Searched, columns[0]) && !index.NullsNotDistinct && !index.Excludes()
}

// addReference takes a foreign key to another table's primary key.
func (c *changing) addReference(key schema.ForeignKey) bool {
	if !slices.ContainsFunc(key.Columns, c.sets) {
		return true
	}
	described := c.Catalog.Table(key.Parent)
	if described == nil || key.Period || key.MatchFull || len(key.Switches) > 0 || len(key.ParentColumns) != len(described.Key) {
		return false
	}
	parent := answers.TableOf(c.Catalog.Generation, described)
	var columns []int
	for _, theirs := range parent.KeyColumns() {
		i := slices.Index(key.ParentColumns, theirs.Name)
		if i < 0 || key.Operators[i] != plainEqual {
			return false
		}
		ours := c.table.Column(key.Columns[i])
		if answers.KindOf(ours) != answers.KindOf(theirs) {
			return false
		}
		columns = append(columns, slices.Index(c.table.Held, ours))
	}
	c.change.References, c.change.Read.Sources = append(c.change.References, columns), append(c.change.Read.Sources, answers.Source{Table: parent})
	return isPlain(parent)
}
