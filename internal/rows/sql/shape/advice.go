package shape

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/views"
)

// PostgreSQL has no statistics for a union of layers, and those of the versions are every branch's. So how a table is read is not
// left to its plan for the union, nor guessed from the text. It is taken from its plan for main's own tables: see outline.go.
//
// What must hold: this is only advice. Each form is right whatever the plan was, and for any values of the parameters.

// Advice is what main's plan says of a statement.
type Advice struct {
	Ways []Way // by the numbers that uses gives
	// Rows is about how many the plan reads in all.
	Rows float64
	// Fickle says that other values of the parameters could make this plan read far more than their own would.
	Fickle bool
	Joins  bool
	// Unused are the planner's methods that the plan does without, as their settings are named after enable_.
	Unused []string
}

// methods are those by which a plan for the layers could come to read all of a table, with their nodes.
var methods = [][2]string{{"hashjoin", "Hash Join"}, {"mergejoin", "Merge Join"}, {"material", "Materialize"}, {"sort", "Sort"}}

// A Way is how main's plan reads one use of a table. The zero Way is that of one which it does not read.
type Way struct {
	Table  *schema.Table
	Whole  bool             // it scans much of the table
	Dense  bool             // and keeps much of that
	Wide   bool             // or it searches once, for all of many rows
	Inner  bool             // it searches once for each row of another
	Index  []*schema.Column // the keys of the index that it takes
	Open   bool             // and it may read that up to its end
	Walk   *views.Walk      // if it stops early. Its Layers is not set.
	Midway bool             // that begins at a value which the statement gives
}

// Key tells apart those that lead to different translations.
func (a *Advice) Key() string {
	var key strings.Builder
	fmt.Fprintln(&key, a.Joins, a.Unused)
	for _, w := range a.Ways {
		fmt.Fprintln(&key, w.Table != nil, w.Whole, w.Dense, w.Wide, w.Inner, w.Open, w.Midway, w.Walk)
		for _, c := range w.Index {
			key.WriteString(c.Field)
		}
	}
	return key.String()
}

// Walks reports whether the translation depends on the length of the lineage.
func (a *Advice) Walks() bool {
	return slices.ContainsFunc(a.Ways, func(w Way) bool { return w.Walk != nil })
}

// planNode is a node of EXPLAIN's JSON.
type planNode struct {
	Type         string     `json:"Node Type"`
	Relationship string     `json:"Parent Relationship"`
	SubplanName  string     `json:"Subplan Name"`
	Strategy     string     `json:"Strategy"`
	Schema       string     `json:"Schema"`
	Index        string     `json:"Index Name"`
	Direction    string     `json:"Scan Direction"`
	Condition    string     `json:"Index Cond"`
	Filter       string     `json:"Filter"`
	Once         string     `json:"One-Time Filter"`
	JoinFilter   string     `json:"Join Filter"`
	Startup      float64    `json:"Startup Cost"`
	Total        float64    `json:"Total Cost"`
	Rows         float64    `json:"Plan Rows"`
	Plans        []planNode `json:"Plans"`
}

// plannedIndex is what tine_run.with_indexes says of one.
type plannedIndex struct {
	Schema, Name string
	Keys         []struct {
		Column                 string
		Descending, NullsFirst bool
	}
	Columns []struct {
		Name  string
		Sorts bool
	}
}

// A demand is what is asked of a node of the plan.
type demand struct {
	loops float64
	share float64 // of its rows, in each loop
	stops bool    // it may be left before its end, or must give its rows in order
	inner bool
	first bool // only the first rows of a sort of it are wanted
}

// TinyTable is a number of rows that any form reads in less time than a plan takes.
const TinyTable = 256

// wideSearch is a number of rows for which it may pay to hash what hides them.
const wideSearch = 1000

// much is the share of a table from which a scan beats a search for each row.
const much = 0.1

// unknownBound matches a comparison with the result of a subquery.
var unknownBound = regexp.MustCompile(`[<>]=? .*(\$\d|InitPlan)`)

type planReader struct {
	outline *Outline
	rows    func(*schema.Table) int64
	indexes []plannedIndex
	advice  Advice

	types   []string // of the nodes
	filters bool     // a scan passes over rows by a condition
	gambles bool     // one counts on stopping early
	// peculiar says that it scans a table that is not tiny, sorts a range that it takes for narrow, or has found a condition false.
	peculiar bool
}

// Advise takes the result of views.OutlineSQL, and the number of rows in what stood for each table.
func (o *Outline) Advise(answer string, rows func(*schema.Table) int64) (*Advice, error) {
	var explained struct {
		Plan    planNode
		Indexes []plannedIndex
	}
	if err := json.Unmarshal([]byte(answer), &explained); err != nil {
		return nil, err
	}
	r := &planReader{outline: o, rows: rows, indexes: explained.Indexes, advice: Advice{Ways: make([]Way, len(o.tables))}}
	r.node(&explained.Plan, demand{loops: 1, share: 1, stops: o.cursor})
	for _, method := range methods {
		if !slices.Contains(r.types, method[1]) {
			r.advice.Unused = append(r.advice.Unused, method[0])
		}
	}
	r.advice.Joins = slices.ContainsFunc(r.types, func(t string) bool { return t == "Nested Loop" || strings.HasSuffix(t, " Join") })
	r.advice.Fickle = r.filters && r.gambles || r.peculiar
	return &r.advice, nil
}

func (r *planReader) node(n *planNode, d demand) {
	if use, ok := r.outline.tagged(n.Filter); ok {
		r.scan(n, d, use)
	}
	r.types, r.peculiar = append(r.types, n.Type), r.peculiar || n.Once == "false"
	outerRows := n.Rows
	for i := range n.Plans {
		child := &n.Plans[i]
		if child.Relationship == "Outer" {
			outerRows = child.Rows
		}
		r.node(child, n.demandOn(child, d, outerRows))
	}
}

// demandOn passes a demand on to one of a node's children.
func (n *planNode) demandOn(child *planNode, d demand, outerRows float64) demand {
	all, repeated := demand{loops: d.loops, share: 1}, demand{loops: d.loops * max(1, outerRows*d.share), share: 1, inner: true}
	switch {
	case child.Relationship == "SubPlan" && !strings.Contains(n.Filter+n.JoinFilter, "hashed "+child.SubplanName):
		return repeated
	case child.Relationship == "SubPlan", child.Relationship == "InitPlan":
		all.share = child.shareWithin(n.Total) // as for EXISTS, which has no node of its own
		all.stops = all.share < much
		return all
	case n.Type == "Nested Loop" && child.Relationship == "Inner" && child.Type == "Materialize":
		return all
	case n.Type == "Nested Loop" && child.Relationship == "Inner":
		return repeated
	case n.Type == "Limit":
		return demand{loops: d.loops, share: d.share * child.shareWithin(n.Total), stops: true}
	case n.Type == "Merge Join":
		return demand{loops: d.loops, share: min(d.share, child.shareWithin(n.Total)), stops: true}
	case n.Type == "Sort", n.Type == "Hash", n.Strategy != "" && n.Strategy != "Sorted":
		all.inner, all.first = d.inner, d.stops || d.first
		return all
	}
	return d
}

// shareWithin is the share of its rows that a node gives for a cost.
func (n *planNode) shareWithin(cost float64) float64 {
	if cost >= n.Total || n.Total <= n.Startup {
		return 1
	}
	return max(0, cost-n.Startup) / (n.Total - n.Startup)
}

// scan notes how one use of a table is read. Of several partitions, the first counts.
func (r *planReader) scan(n *planNode, d demand, use int) {
	way, table := &r.advice.Ways[use], r.outline.tables[use]
	if way.Table != nil {
		return
	}
	search := n
	if n.Type == "Bitmap Heap Scan" {
		search = &n.Plans[len(n.Plans)-1]
	}
	size, read := float64(r.rows(table)), n.Rows
	if n.Type == "Seq Scan" || search.Index != "" && search.Condition == "" && !d.stops {
		read = size
	}
	read = max(read, search.Rows) * d.share
	if unknownBound.MatchString(search.Condition) { // the planner takes a third of the table for any such range
		read = 1
	}
	r.advice.Rows += read * d.loops
	*way = Way{Table: table, Inner: d.inner && n.Type != "Seq Scan"}
	way.Whole = !way.Inner && read >= much*size
	way.Dense = way.Whole && n.Rows*d.share >= much*size
	way.Wide = !d.inner && !d.stops && d.loops == 1 && read >= wideSearch
	sortsRange := d.first && strings.ContainsAny(search.Condition, "<>")
	r.peculiar = r.peculiar || sortsRange || way.Whole && read >= TinyTable
	r.filters = r.filters || strings.Contains(n.Filter, " AND ")

	walk := r.walk(table, n.Schema, search)
	if n.Type == "Seq Scan" && d.stops && !way.Whole { // any order will do, and in that of the key each layer gives its share
		walk = &views.Walk{Open: table.KeyColumns()}
		for _, c := range table.KeyColumns() {
			walk.Steps = append(walk.Steps, views.Step{Column: c})
		}
	}
	if walk == nil || len(walk.Steps) == 0 || len(table.Key) == 0 {
		return
	}
	for _, step := range walk.Steps {
		way.Index = append(way.Index, step.Column)
	}
	way.Open = !strings.Contains(search.Condition, " = ")
	// A search whose rows are sorted for a page is walked too. The branch's plan would otherwise be free to follow the page's order, past all other rows.
	held := d.first && search.Condition != "" && !d.inner && !way.Whole
	// And so is a range of keys, since such a walk needs no search for each row.
	held = held || !d.inner && !d.stops && !way.Dense && strings.ContainsAny(search.Condition, "<>") && walk.MeetsPeers(table)
	if (d.stops && search == n || held) && !slices.ContainsFunc(way.Index, func(c *schema.Column) bool { return c.Extra }) {
		way.Walk, r.gambles = walk, r.gambles || !held
		way.Midway = strings.Contains(search.Condition, map[bool]string{false: " >", true: " <"}[walk.Steps[len(walk.Steps)-1].Descending])
	}
}

// walk returns the order in which a node reads a b-tree, as far as the branch's table has its columns, or nil.
func (r *planReader) walk(table *schema.Table, namespace string, n *planNode) *views.Walk {
	at := slices.IndexFunc(r.indexes, func(i plannedIndex) bool { return i.Schema == namespace && i.Name == n.Index })
	if at < 0 {
		return nil
	}
	column := func(name string) *schema.Column {
		for i, c := range table.Columns {
			if !c.Extra && name == map[bool]string{true: c.Field, false: c.Name}[strings.HasPrefix(namespace, "tine_")] {
				return &table.Columns[i]
			}
		}
		return nil
	}
	walk, backward := new(views.Walk), n.Direction == "Backward"
	for _, key := range r.indexes[at].Keys {
		c := column(key.Column)
		if key.Column == "tine_branch" {
			continue
		} else if c == nil {
			break
		}
		walk.Steps = append(walk.Steps, views.Step{Column: c, Descending: key.Descending != backward, NullsFirst: key.NullsFirst != backward})
		walk.Open = append(walk.Open, c)
	}
	for _, named := range r.indexes[at].Columns {
		switch c := column(named.Name); {
		case c == nil || slices.Contains(walk.Open, c):
		case named.Sorts:
			walk.Open = append(walk.Open, c)
		default:
			walk.Unsorted = true
		}
	}
	return walk
}

// read returns the form that a Way calls for, unless the statement is long enough to be surveyed.
func (w Way) read(layers int) (read views.Read) {
	read.Few, read.Several, read.Dense = !w.Whole, true, w.Dense
	if len(w.Index) > 0 && w.Open && w.Index[0].NeverNull() && views.Appended(w.Table, w.Index[0]) {
		read.Appended = w.Index[0]
	}
	if w.Walk != nil && layers != 0 {
		read.Walk, read.Few, read.Dense = &views.Walk{Steps: w.Walk.Steps, Open: w.Walk.Open, Unsorted: w.Walk.Unsorted, Layers: layers, Brief: layers == views.AnyLayers && !w.Whole && !w.Wide}, true, false
		return read
	}
	var names []string
	for _, c := range w.Index {
		names = append(names, c.Name)
	}
	read.Seek = views.SeekOf(w.Table, names)
	return read
}
