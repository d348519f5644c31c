package ddl

import (
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// AmbientCall is a function of main's that PostgreSQL calls for whoever uses a domain, operator, cast or the like.
type AmbientCall struct {
	Function uint32
	Caller   string
}

// Unconfinable reports the code that merged would add or change within reach of an index, statistics, a partition key
// or an AmbientCall. PostgreSQL may run it with the rights of whoever reads the table, Tine included.
//
// It passes over a new caller on a table that an ordinary role owns, which may do the same on main. ANALYZE and the like then run the code as
// that role, and main refuses an expression that a planner would fold: see planned.sql in package rowstore. What the code says does not matter.
// On any other table it passes over only formulas.
// An old caller may hold what its functions used to return. ordinary is given the OIDs of the table and its partitions, some of which main may lack.
func Unconfinable(main, merged *schema.Catalog, ambient []AmbientCall, ordinary func(relations []uint32) (bool, error),
	isFormula func(*schema.Function) (bool, error),
) (conflicts []branch.Conflict, err error) {
	known, calls, had := reachable(main, main, ambient), reachable(merged, main, ambient), bySerial(main)
	for call, found := range calls {
		if _, ok := known[call]; ok {
			continue
		}
		safe := call.table != 0 && !slices.ContainsFunc(slices.Collect(maps.Keys(known)), call.hasCallerOf)
		if old := had[found.code.Head().Serial()]; old != nil && bodyOf(old) != call.body { // it keeps its owner, who may be trusted
			safe = false
		}
		if safe {
			relations := found.relations
			if old := had[call.table]; old != nil {
				relations = append(slices.Clip(relations), old.Head().OID)
			}
			if safe, err = ordinary(relations); err != nil {
				return nil, err
			}
			if f, isFunction := found.code.(*schema.Function); !safe && isFunction {
				if safe, err = isFormula(f); err != nil {
					return nil, err
				}
			}
		}
		if !safe {
			conflicts = append(conflicts, branch.Conflict{
				ID: branch.ConflictID(branch.Schema, found.table, call.caller, call.body), Store: branch.Schema, Kind: branch.Constraint, Table: found.table, Key: call.caller,
				Detail: "it calls a function that would run with the rights of whoever reads the table, or as its owner, who has Tine's rights; review it and make this change on main yourself",
				Base:   document(""), Ours: document(call.body), Theirs: document(""),
			})
		}
	}
	slices.SortFunc(conflicts, func(a, b branch.Conflict) int { return strings.Compare(a.ID, b.ID) })
	return conflicts, nil
}

// reached is the code of a call, and the name and the parts of its caller's table.
type reached struct {
	code      object
	table     string
	relations []uint32
}

// call is a function or view that a caller may come to run.
type call struct {
	table        uint32
	caller, body string
}

func (c call) hasCallerOf(other call) bool { return c.table == other.table && c.caller == other.caller }

// reachable returns the calls of a catalog.
func reachable(c, main *schema.Catalog, ambient []AmbientCall) map[call]reached {
	calls := map[call]reached{}
	code := appendAll(appendAll(nil, c.Functions), c.Views)
	var follow func(from call, at reached, reaches func(*schema.Object) bool)
	follow = func(from call, at reached, reaches func(*schema.Object) bool) {
		for _, o := range code {
			if !reaches(o.Head()) {
				continue
			}
			from.body = bodyOf(o)
			if _, seen := calls[from]; !seen {
				calls[from] = reached{o, at.table, at.relations}
				words := wordsOf(from.body) // a body is not deparsed, and its names resolve only when it runs
				follow(from, at, func(o *schema.Object) bool { return words[o.Name.Name] || words[anything] })
			}
		}
	}
	followParts := func(holder *schema.Object, table *schema.Table) {
		at := reached{table: holder.Display()}
		for _, part := range table.Parts() {
			at.relations = append(at.relations, part.OID)
		}
		note := func(caller, expression string) {
			if names := mentions(expression); names != nil {
				follow(call{table: holder.Serial(), caller: caller}, at, func(o *schema.Object) bool { return slices.Contains(names, o.Name) })
			}
		}
		for _, t := range carried(table) {
			if t.isStatistics() { // the planner folds their expressions too
				note(t.label, strings.TrimPrefix(t.head, "CREATE STATISTICS "))
			}
		}
		for _, part := range table.Parts() {
			note("partition key", part.PartitionBy)
			for _, index := range part.Indexes {
				note("index "+index.Name, index.Predicate)
				for _, key := range index.Keys {
					note("index "+index.Name, key.Expression)
				}
			}
		}
	}
	for _, table := range c.Tables {
		followParts(table.Head(), table)
	}
	for _, view := range c.Views {
		if view.Layout != nil {
			followParts(view.Head(), view.Layout)
		}
	}
	for _, a := range ambient {
		if i := slices.IndexFunc(main.Functions, func(f *schema.Function) bool { return f.OID == a.Function }); i >= 0 {
			follow(call{caller: a.Caller}, reached{}, func(o *schema.Object) bool { return o.Serial() == main.Functions[i].Serial() })
		}
	}
	return calls
}

func bodyOf(o object) string {
	if view, ok := o.(*schema.View); ok {
		return createView(view)
	}
	return o.(*schema.Function).Definition
}
