package rewrite

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/internal/rows/views"
)

// A Relation is what a name in a statement stands for. At most one of Table,
// View, Sequence, Temp, System and CTE is set; none is if there is no such relation.
type Relation struct {
	Name      schema.Name
	Table     *schema.Table
	Partition *schema.Partition // of Table, if that is what was named
	View      *schema.View
	Sequence  *schema.Sequence
	Temp      bool
	System    bool
	CTE       *pg.CommonTableExpr
}

// names indexes a catalog.
type names struct {
	relations map[schema.Name]Relation
	functions map[schema.Name][]*schema.Function
	types     map[schema.Name]*schema.Type
	indexes   map[string]bool
	// privileged are the names of functions that must never run as main has them.
	privileged   map[string]bool
	inPredicates map[string]bool    // the words of partial indexes' conditions
	typed        map[[2]string]bool // each column's name, with the first word of its type
	anyJSON      bool               // some column has the type json
	oids         map[string]bool    // see mayBeOID
	spelled      map[string]string  // the type of each column that is a regclass or the like
	commits      bool               // some procedure may end its transaction
	neverExact   map[string]bool    // the wide columns that are no numbers
	wide         map[string]bool    // the names of columns that may overflow a float
	// intervalFields is set if a column is like interval hour, which reads a literal 1 as an hour and a parameter as a second.
	intervalFields bool

	expansions expansions
}

var words = regexp.MustCompile(`\w+`)

var endsTransaction = regexp.MustCompile(`(?i)\b(commit|rollback)\b`)

var runsText = regexp.MustCompile(`(?i)\b(execute|set_config|query_to_xml)\b`)

func indexNames(catalog *schema.Catalog, environment *views.Environment) *names {
	n := &names{
		relations: map[schema.Name]Relation{}, functions: map[schema.Name][]*schema.Function{}, types: map[schema.Name]*schema.Type{},
		indexes: map[string]bool{}, privileged: map[string]bool{}, inPredicates: map[string]bool{}, wide: map[string]bool{},
		typed: map[[2]string]bool{}, oids: map[string]bool{}, spelled: map[string]string{}, neverExact: map[string]bool{},
	}
	for _, table := range catalog.Tables {
		n.relations[table.Name] = Relation{Name: table.Name, Table: table}
		for i, partition := range table.Partitions {
			n.relations[partition.Name] = Relation{Name: partition.Name, Table: table, Partition: &table.Partitions[i]}
		}
		for _, index := range table.Indexes {
			n.indexes[index.Name] = true
			for _, word := range words.FindAllString(index.Predicate, -1) {
				n.inPredicates[word] = true
			}
		}
		for _, c := range table.Columns {
			n.intervalFields = n.intervalFields || strings.HasPrefix(c.Stored, "interval ")
			if spelledTypes[c.Stored] != 0 {
				n.spelled[c.Name] = c.Stored
			}
			kind := words.FindString(c.Stored)
			if wide(&c) || environment.Operands[strings.TrimSuffix(c.Stored, "[]")] {
				n.wide[c.Name], n.neverExact[c.Name] = true, n.neverExact[c.Name] || kind != "numeric"
			}
			n.typed[[2]string{c.Name, kind}], n.anyJSON = true, n.anyJSON || kind == "json"
		}
	}
	for _, view := range catalog.Views {
		n.relations[view.Name] = Relation{Name: view.Name, View: view}
	}
	for _, sequence := range catalog.Sequences {
		n.relations[sequence.Name] = Relation{Name: sequence.Name, Sequence: sequence}
	}
	for _, f := range catalog.Functions {
		n.functions[f.Name] = append(n.functions[f.Name], f)
		n.commits = n.commits || f.Kind == "p" && endsTransaction.MatchString(f.Definition)
		if f.Result != "trigger" && (f.SecurityDefiner || runsText.MatchString(f.Definition)) {
			n.privileged[f.Name.Name] = true
		}
	}
	for _, t := range catalog.Types {
		n.types[t.Name] = t
	}
	n.noteOIDs(catalog, environment)
	return n
}

func parsePath(setting, user string) []string {
	path := identifiers(setting)
	if i := slices.Index(path, "$user"); i >= 0 {
		path[i] = user
	}
	return path
}

func reserved(schemaName string) bool {
	return schemaName == "tine" || strings.HasPrefix(schemaName, "tine_")
}

// schemasFor returns the schemas in which to look for a name.
func (t *Translation) schemasFor(name schema.Name) []string {
	if name.Schema != "" {
		return []string{name.Schema}
	}
	return t.Path
}

// Resolve finds a relation as PostgreSQL would, in the branch's schema.
func (t *Translation) Resolve(r *pg.RangeVar) Relation {
	t.spend()
	name := schema.Name{Schema: r.Schemaname, Name: r.Relname}
	if name.Schema == "" {
		for _, cte := range slices.Backward(t.ctes) {
			if cte.Ctename == name.Name {
				return Relation{Name: name, CTE: cte}
			}
		}
	}
	return t.resolve(name)
}

func (t *Translation) resolve(name schema.Name) Relation {
	t.namesObjects = true
	schemas := t.schemasFor(name)
	for _, implicit := range []string{"pg_catalog", "pg_temp"} {
		if name.Schema == "" && !slices.Contains(schemas, implicit) {
			schemas = append([]string{implicit}, schemas...)
		}
	}
	for _, in := range schemas {
		full := schema.Name{Schema: in, Name: name.Name}
		if relation, ok := t.space.names.relations[full]; ok {
			return relation
		}
		switch {
		case in == "pg_temp" && (name.Schema != "" || slices.Contains(t.temp, name.Name)):
			return Relation{Name: full, Temp: true}
		case t.space.environment.Relations[name.Name] == in:
			return Relation{Name: full, System: true}
		}
	}
	if t.inRoutine && name.Schema == "" && !t.space.names.indexes[name.Name] { // it may exist by the time that the routine runs
		return Relation{Name: schema.Name{Schema: "pg_temp", Name: name.Name}, Temp: true}
	}
	return Relation{}
}

// existing is Resolve for a relation that must exist.
func (t *Translation) existing(r *pg.RangeVar) Relation {
	relation := t.Resolve(r)
	if relation.Name.Name == "" {
		err := sqlstate.Errorf(sqlstate.UndefinedTable, `relation "%s"`+" does not exist", strings.TrimPrefix(r.Schemaname+"."+r.Relname, "."))
		err.Position = t.position(r.Location)
		panic(err)
	}
	names := t.space.names
	names.expansions.check(relation.View, func(name schema.Name) *schema.View { return names.relations[name].View })
	if p := relation.Partition; p != nil && len(p.Columns) > 0 && !slices.Equal(p.Columns, columnNames(relation.Table)) {
		panic(sqlstate.Hinted(unsupported("naming a partition whose columns are in another order than its table's"), "Name the table."))
	}
	return relation
}

func (t *Translation) position(location int32) int32 {
	if location < 0 || int(location) >= len(t.text) {
		return 0
	}
	return int32(utf8.RuneCountInString(t.text[:location]) + 1)
}

// point makes r name another relation, under the name that it had.
func point(r *pg.RangeVar, to schema.Name) {
	if r.Alias == nil && r.Relname != to.Name {
		r.Alias = &pg.Alias{Aliasname: r.Relname}
	}
	r.Catalogname, r.Schemaname, r.Relname = "", to.Schema, to.Name
}

// typeName points a table's row type, or a type that a branch has made or changed, at the branch's.
func (t *Translation) typeName(n *pg.TypeName) {
	name := qualified(n.Names)
	if reserved(name.Schema) && !slices.ContainsFunc(t.Catalog.Types, func(own *schema.Type) bool { return own.Real != nil && *own.Real == name }) {
		panic(sqlstate.Errorf(sqlstate.UndefinedSchema, `schema "%s" does not exist`, name.Schema))
	}
	if n.PctType || name.Schema == "pg_catalog" || name.Schema == "" && t.space.environment.Types[name.Name] {
		return
	}
	t.namesObjects = true
	for _, in := range t.schemasFor(name) {
		if own := t.space.names.types[schema.Name{Schema: in, Name: name.Name}]; own != nil {
			real := cmp.Or(own.Real, &own.Name)
			n.Names = nameNodes(real.Schema, real.Name)
			return
		}
	}
	var real schema.Name
	switch relation := t.resolve(name); {
	case relation.Table != nil:
		real = t.builder.Rows(relation.Table)
	case relation.View != nil && relation.View.Kind == "v":
		real = t.view(relation.View)
	default:
		return
	}
	n.Names = nameNodes(real.Schema, real.Name)
}
