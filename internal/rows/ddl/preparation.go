package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
)

// A Preparation is an index or a constraint whose reading of main's rows needs no lock. Until the merge adopts it, it must
// reject nobody's write. So a constraint is only proved by queries, and an index is built without whatever could fail: it
// is not unique, and leaves out the rows that might be too large for it. See land/online.go.
type Preparation struct {
	Statement  string        // of the Migration, whose work this does
	Was, Table *schema.Table // on main, and merged
	Name       string
	Reads      []*schema.Column // of Table
	Computes   string           // all its expressions, which must be Plannable

	// One of these is set.
	Index   *PreparedIndex
	Check   *schema.Check
	Key     *schema.ForeignKey
	NotNull *schema.Column

	// Parent is main's table that Key refers to, and Referred the IDs of the columns. It is nil if no row of main's can refer to anything yet.
	Parent   *schema.Table
	Referred []string
}

// A PreparedIndex says how one is built.
type PreparedIndex struct {
	schema.Index
	Using   string   // its definition from that word on, without its predicate
	Fits    string   // true of the rows that are surely small enough; empty if all are
	Columns []string // from which PostgreSQL would make up its name
}

// Built returns the predicate that the index has until it is adopted.
func (i *PreparedIndex) Built() string {
	if i.Predicate == "" || i.Fits == "" {
		return i.Predicate + i.Fits
	}
	return "(" + i.Predicate + ") AND " + i.Fits
}

// Proves reports whether adopting it tells PostgreSQL's catalogs something that queries have found, which only a superuser can.
func (p *Preparation) Proves() bool { return p.Index == nil || p.Index.Unique || p.Index.Fits != "" }

// begin returns nil unless the columns of some SQL have values now, that the merge leaves as they are.
func (c comparison) begin(statement, name string, reads []*schema.Column, computes string) *Preparation {
	if !c.steady[c.was.Serial()] || c.was.Inherited || len(c.was.Inherits) > 0 || strings.Contains(computes, ".*") || strings.Contains(computes, "tableoid") ||
		!slices.EqualFunc(c.was.Partitions, c.table.Partitions, func(a, b schema.Partition) bool { return a.Name == b.Name && a.Bound == b.Bound }) {
		return nil
	}
	for _, column := range reads {
		old := c.old(column)
		if column.Generated == "v" || old == nil && (column.Generated != "" || domainOf(c.merged, column) != nil) || old != nil && columnType(old) != columnType(column) {
			return nil
		}
	}
	// A regclass or a row can come to read otherwise with no write, as when the merge renames something.
	if strings.Contains(computes, "::reg") || computes != "" && slices.ContainsFunc(reads, func(column *schema.Column) bool {
		return strings.HasPrefix(column.Stored, "reg") || mayHoldDomain(c.merged, column.Stored)
	}) {
		return nil
	}
	// Tine computes it with its own rights and search path, so it must be as Inert as main now is.
	if impliesEquality.MatchString(computes) && slices.ContainsFunc(reads, func(column *schema.Column) bool { return isUndescribed(c.merged, column.Type) }) {
		return nil
	}
	for _, name := range mentions(computes) {
		if !slices.ContainsFunc(c.merged.Types, func(t *schema.Type) bool {
			had := schema.Counterpart(c.main.Types, t)
			return t.Name == name && t.Kind == "e" && had != nil && had.Name == name && slices.Equal(had.Labels, t.Labels)
		}) {
			return nil
		}
	}
	return &Preparation{Statement: statement, Was: c.was, Table: c.table, Name: name, Reads: reads, Computes: computes}
}

// followed returns p if main's history tells which rows may come to break it. A ledger may not, since an addition
// there can cancel against a removal. That does not matter to columns which nobody else can write yet.
func (c comparison) followed(p *Preparation) *Preparation {
	if p != nil && p.Proves() && (defersKey(c.was) ||
		len(c.was.Key) == 0 && slices.ContainsFunc(p.Reads, func(column *schema.Column) bool { return c.old(column) != nil })) {
		return nil
	}
	return p
}

// defersKey reports whether a table's key is deferrable. Reclaim keeps the history of a key that was written last, and
// the writers of such a key do not wait for each other. So it may drop that of one who commits after a proof.
func defersKey(table *schema.Table) bool {
	return slices.ContainsFunc(table.Indexes, func(index schema.Index) bool {
		return index.Deferrable && len(index.Keys) == len(table.Key) &&
			!slices.ContainsFunc(index.Keys, func(k schema.IndexKey) bool { return !slices.Contains(table.Key, k.Column) })
	})
}

// comparesPlainly reports whether = between two columns means what it does to a foreign key, which casts the child's value to
// the parent's type. A query may cast the other way, and so find a char(3) equal to a varchar that ends in a space.
func comparesPlainly(child, parent *schema.Column) bool {
	kind := func(c *schema.Column) string {
		switch name := modifier.ReplaceAllString(c.Stored, ""); {
		case slices.Contains(integers, name):
			return "integer"
		case name == "character varying":
			return "text"
		default:
			return name
		}
	}
	return child.Collation == parent.Collation && kind(child) == kind(parent)
}

func (c comparison) prepareNotNull(column, old *schema.Column) *Preparation {
	p := c.begin(addNotNull(c.table.Name, column), cmp.Or(column.Required.Name, column.Name), []*schema.Column{column}, "")
	if p == nil || old != nil && old.NotNull { // which is validated in another way
		return nil
	}
	p.NotNull = column
	return c.followed(p)
}

func (c comparison) prepare(made part) (p *Preparation) {
	switch {
	case made.on != c.table.Name:
	case made.check != nil:
		p = c.begin(made.create, made.name, c.read(made.check.Expression), made.check.Expression)
		if p != nil {
			p.Check = made.check
		}
	case made.key != nil:
		p = c.prepareKey(made)
	default:
		p = c.prepareIndex(made)
	}
	return c.followed(p)
}

func (c comparison) prepareKey(made part) *Preparation {
	key, parent := made.key, c.merged.Table(made.key.Parent)
	// Before PostgreSQL 18, a partitioned table takes no foreign key that is NOT VALID.
	if parent == nil || parent.Name != key.Parent || parent.Inherited || parent.PartitionBy+c.table.PartitionBy != "" || key.Period || key.MatchFull && len(key.Columns) > 1 {
		return nil
	}
	var reads []*schema.Column
	var referred []string
	var restsNull bool
	for i, name := range key.Columns {
		column, target := c.table.Column(name), parent.Column(key.ParentColumns[i])
		if column == nil || target == nil || !comparesPlainly(column, target) { // main may have renamed either
			return nil
		}
		reads, referred = append(reads, column), append(referred, parent.ColumnID(target))
		restsNull = restsNull || c.old(column) == nil && column.Missing == ""
	}
	p := c.begin(made.create, made.name, reads, strings.Join(key.Operators, " "))
	if p == nil {
		return nil
	}
	p.Key = key
	if restsNull {
		return p
	}
	// Of a row that has changed twice, the history may keep only its key.
	p.Parent, p.Referred = schema.Counterpart(c.main.Tables, parent), referred
	if p.Parent == nil || !c.steady[parent.Serial()] || defersKey(p.Parent) || len(referred) != len(p.Parent.Key) ||
		slices.ContainsFunc(p.Parent.KeyColumns(), func(column *schema.Column) bool { return !slices.Contains(referred, p.Parent.ColumnID(column)) }) {
		return nil
	}
	return p
}

func (c comparison) prepareIndex(made part) *Preparation {
	index := &PreparedIndex{Index: *made.index}
	var keys []string
	for _, key := range index.Keys {
		keys = append(keys, key.Expression)
	}
	definition := index.Definition
	if index.Constraint != "" {
		list := "(" + strings.Join(keys, ", ") + ")"
		if definition != "UNIQUE "+list {
			return nil
		}
		definition = "CREATE INDEX ON t USING btree " + list
	}
	all, _ := lex(definition)
	i := slices.IndexFunc(all, func(t token) bool { return t.kind == pg.Token_USING })
	if i < 0 || index.Excludes() || index.Peculiar() || index.NullsNotDistinct {
		return nil
	}
	using, cut := strings.CutSuffix(definition[all[i].start:], clause(" WHERE ", index.Predicate))
	if !cut {
		return nil
	}
	index.Using = using
	p := c.begin(made.create, made.name, c.read(definition[all[i].start:]), strings.Join(keys, " ")+" "+index.Predicate)
	// It is built on main as it is. And PostgreSQL would take a partition's own index in place of the one that was built for it.
	if p == nil || slices.ContainsFunc(p.Reads, func(column *schema.Column) bool { return c.old(column) == nil || c.old(column).Name != column.Name }) ||
		slices.ContainsFunc(partsOf(c.was), func(had part) bool { return had.on != c.was.Name && had.body == made.body }) {
		return nil
	}
	var takesAll bool
	if err := syntax.Attempt(func() { takesAll = c.measure(index, syntax.Parse(definition).GetIndexStmt()) }); err != nil || !takesAll {
		return nil
	}
	p.Index = index
	return p
}

// entryBytes is a little less than the 2,704 that an entry of a b-tree may have.
const entryBytes = 2600

var (
	fixedType = lazy.Compile(`^(smallint|integer|bigint|boolean|uuid|date|real|double precision|oid|money|inet|cidr|macaddr8?|(time(stamp)?|interval)([ (][^[]*)?)$`)
	textType  = lazy.Compile(`^(?:text|bytea|bpchar|character(?: varying)?(?:\((\d+)\))?)$`)
	modifier  = lazy.Compile(`\([\d,]+\)`)
	// The items that GIN takes from these are small, or hashed.
	itemizedType = lazy.Compile(`^(jsonb|tsvector|(smallint|integer|bigint|uuid)\[\])$`)
)

// measure sets an index's Fits and Columns, and reports whether no row can then make it fail.
func (c comparison) measure(index *PreparedIndex, s *pg.IndexStmt) bool {
	var lengths []string
	room, longest := entryBytes, 0
	for _, n := range slices.Concat(s.IndexParams, s.IndexIncludingParams) {
		element := n.GetIndexElem()
		kind, value := "text", schema.Quote(element.Name)
		if e := element.Expr; e == nil {
			kind = c.table.Column(element.Name).Stored
		} else if c.neverFails(e) && (e.GetFuncCall() != nil || e.GetTypeCast() != nil || syntax.Qualified(e.GetAExpr().GetName()).Name == "->>") { // so it is text
			value = syntax.DeparseExpression(e)
		} else {
			return false
		}
		index.Columns = append(index.Columns, cmp.Or(element.Name, syntax.Qualified(element.Expr.GetFuncCall().GetFuncname()).Name, "expr"))
		isEnum := slices.ContainsFunc(c.main.Types, func(t *schema.Type) bool {
			name, _ := schema.SplitName(kind)
			return t.Kind == "e" && t.Name == name && !strings.HasSuffix(kind, "]")
		})
		room -= 24 // its header and padding, or all of a small value
		switch text := textType.FindStringSubmatch(kind); {
		case index.Method == "gin":
			// Another class may refuse a value, as intarray's does one with a null.
			if class := syntax.Qualified(element.Opclass).Name; class != "gin_trgm_ops" && class != "jsonb_path_ops" && (class != "" || !itemizedType.MatchString(kind)) {
				return false
			}
		case index.Method != "btree" && index.Method != "hash" && index.Method != "brin":
			return false
		case fixedType.MatchString(kind) || isEnum:
		case text != nil && index.Method == "hash":
		case text != nil && index.Method == "btree":
			characters, _ := strconv.Atoi(text[1])
			lengths, longest = append(lengths, value), longest+cmp.Or(4*characters, entryBytes)
		case index.Method == "btree" && strings.HasPrefix(kind, "numeric") && !strings.HasSuffix(kind, "]"):
			lengths, longest = append(lengths, value+"::text"), longest+map[bool]int{true: entryBytes, false: 512}[kind == "numeric"]
		default:
			return false
		}
	}
	if longest > room {
		for i, value := range lengths {
			lengths[i] = "COALESCE(octet_length(" + value + "), 0)::bigint"
		}
		index.Fits = fmt.Sprintf("%s <= %d", strings.Join(lengths, " + "), room)
	}
	return s.WhereClause == nil || c.neverFails(s.WhereClause)
}

// neverFails reports whether a deparsed expression has a value for every row.
func (c comparison) neverFails(e *pg.Node) bool {
	return !syntax.Contains(e, func(n *pg.Node) bool {
		switch v := n.Node.(type) {
		case *pg.Node_ColumnRef: // json is parsed anew by each operator, and some that is valid fails then
			column := c.table.Column(syntax.Qualified(v.ColumnRef.Fields).Name)
			return column == nil || column.Stored == "json"
		case *pg.Node_TypeCast:
			return v.TypeCast.Arg.GetAConst() == nil && !slices.Equal(syntax.NameParts(v.TypeCast.TypeName.Names), []string{"text"})
		case *pg.Node_FuncCall:
			return !slices.Contains([]string{"lower", "upper"}, strings.Join(syntax.NameParts(v.FuncCall.Funcname), "."))
		case *pg.Node_AExpr:
			return !slices.Contains([]string{"=", "<>", "<", "<=", ">", ">=", "->", "->>"}, strings.Join(syntax.NameParts(v.AExpr.Name), "."))
		case *pg.Node_AConst, *pg.Node_String_, *pg.Node_Integer, *pg.Node_AArrayExpr, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_CoalesceExpr:
			return false
		}
		return true
	})
}

// PartitionIndexName returns the name that PostgreSQL gives to a partition's part of the index, once it has found so many taken.
func (i *PreparedIndex) PartitionIndexName(partition string, taken int) string {
	columns, label := strings.Join(i.Columns, "_"), map[bool]string{true: "idx", false: "key"}[i.Constraint == ""]
	if taken > 0 {
		label += strconv.Itoa(taken)
	}
	for len(partition)+len(columns)+len(label)+2 > longestName {
		if len(partition) > len(columns) {
			partition = partition[:len(partition)-1]
		} else {
			columns = columns[:len(columns)-1]
		}
	}
	return strings.ToValidUTF8(partition, "") + "_" + strings.ToValidUTF8(columns, "") + "_" + label
}
