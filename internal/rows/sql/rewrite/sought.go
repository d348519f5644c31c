package rewrite

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sql/bind"
)

// PostgreSQL finds a function's names as it runs, and Tine when it makes the copy. Most callers are translated for the
// lookup that will be in force, but a deferred trigger, a cursor or a temporary view can outlast theirs. So a translation notes
// each name that it seeks without a schema, and the copy checks on entry that they still mean the same. See runtime_lookup.sql.

// sought is what one body has looked up. A nil one notes nothing.
type sought struct {
	names []soughtName
	// anything is set if the body reads the path in some other way, as to print a regclass.
	anything bool
	// The temporary relations that it reads, those that it puts rows in, and those from which it only removes them.
	read, written, emptied []string
	made                   []string // those whose view or trigger it has defined so far, which are then up to date

	calls []*schema.Function
	reads []*schema.View
}

type soughtName struct {
	kind nameKind
	word string
}

type nameKind int

const (
	relationName nameKind = iota
	typeName
	functionName
	// overloadName is a function's that PostgreSQL has too, so that a call may stand without any of the user's. Their own copies seek a functionName.
	overloadName
)

func (s *sought) note(kind nameKind, name schema.Name) {
	if s != nil && name.Schema == "" && !slices.Contains(s.names, soughtName{kind, name.Name}) {
		s.names = append(s.names, soughtName{kind, name.Name})
	}
}

// noteReached takes the functions and views whose own names the body relies on.
func (s *sought) noteReached(calls []*schema.Function, reads ...*schema.View) {
	if s != nil {
		s.calls, s.reads = append(s.calls, calls...), append(s.reads, reads...)
	}
}

// noteUse takes a command on a temporary relation.
func (s *sought) noteUse(name, command string) {
	switch {
	case s == nil, command == "SELECT" && slices.Contains(s.made, name):
	case command == "CREATE":
		s.made = append(s.made, name)
	case command == "SELECT":
		s.read = append(s.read, name)
	case command == "DELETE", command == "TRUNCATE":
		s.emptied = append(s.emptied, name)
	default:
		s.written = append(s.written, name)
	}
}

// A meaning is what a search path makes of a name.
type meaning struct {
	Name  string   `json:"name"`
	Homes []string `json:"homes"` // the schemas that have it
	Found []string `json:"found"` // those that count, in the path's order
	Every bool     `json:"every"` // all on the path do, and not only the first
	Spare bool     `json:"spare"` // it may also find none

	hides bool // a temporary relation can take the name
}

// meanings leaves out the names that no path can give another meaning.
func (t *Translation) meanings(s *sought, path []string) (all []meaning) {
	add := func(m meaning, has func(in string) bool) {
		for _, in := range t.Catalog.Schemas {
			if has(in.Name) {
				m.Homes = append(m.Homes, in.Name)
			}
		}
		if m.Homes == nil {
			return
		}
		if in := t.Server.Relations[m.Name]; m.hides && in != "" { // an extension's
			m.Homes = append(m.Homes, in)
		}
		m.Found = []string{}
		for _, in := range path {
			if slices.Contains(m.Homes, in) && !slices.Contains(m.Found, in) && (m.Every || len(m.Found) == 0) {
				m.Found = append(m.Found, in)
			}
		}
		all = append(all, m)
	}
	for _, n := range s.names {
		isFunction := n.kind >= functionName
		if !isFunction && t.Server.Relations[n.word] == "pg_catalog" && !slices.Contains(path, "pg_catalog") {
			continue
		}
		add(meaning{Name: n.word, Every: isFunction, Spare: n.kind == overloadName, hides: !isFunction}, func(in string) bool {
			name := schema.Name{Schema: in, Name: n.word}
			if isFunction {
				return t.Routines[name] != nil
			}
			_, found := t.Relations[name]
			return found || n.kind == typeName && t.Types[name] != nil
		})
	}
	if s.anything {
		add(meaning{Every: true}, func(string) bool { return true })
	}
	return all
}

// hidden reports whether one of some temporary relations comes before what a path finds.
func (m meaning) hidden(path, temporary []string) bool {
	return m.hides && slices.Contains(temporary, m.Name) && (len(m.Found) == 0 || slices.Index(path, "pg_temp") < slices.Index(path, m.Found[0]))
}

// pathCheck returns a condition that fails unless the search path in force finds what the translation's did, or "".
func (t *Translation) pathCheck(temporary []string) string {
	meanings := slices.DeleteFunc(t.meanings(t.sought, t.Path), func(m meaning) bool { return m.hidden(t.Path, temporary) && len(m.Found) == 0 })
	if len(meanings) == 0 {
		return ""
	}
	// It is spared for the likeliest spellings of that path.
	spellings := []string{schema.Literal(strings.Join(t.deciding(t.Path), ", "))}
	if slices.ContainsFunc(t.deciding(t.Path), func(name string) bool { return !plainName.MatchString(name) }) {
		spellings[0] = schema.Literal(quoteAll(t.deciding(t.Path)))
	}
	if t.builder.Lookup.Path == nil {
		spellings = append(spellings, schema.Literal(t.space.setting))
	}
	return fmt.Sprintf("(pg_catalog.current_setting('search_path') OPERATOR(pg_catalog.=) ANY (ARRAY[%s]) OR tine_run.same_path(%s, %s))",
		strings.Join(spellings, ", "), schema.Literal(t.User), schema.Literal(string(must(json.Marshal(meanings)))))
}

var plainName = lazy.Compile(`^[a-z_][a-z\d_]*$`)

// temporaryNeeds is what a translation takes for granted of the session's temporary relations. It is the argument of tine_run.same_temporary.
type temporaryNeeds struct {
	Login   string     `json:"login,omitempty"`
	Names   []hideable `json:"names,omitempty"`
	Read    []string   `json:"read,omitempty"`
	Written []string   `json:"written,omitempty"`
	Emptied []string   `json:"emptied,omitempty"`
	// Bound is set for code that runs as an owner whom row security binds. Of the views and triggers, it may use only those that it has Made.
	Bound bool     `json:"bound,omitempty"`
	Made  []string `json:"made,omitempty"`
}

func (s *sought) usesTemporary() bool { return len(s.read)+len(s.written)+len(s.emptied) > 0 }

func (s *sought) uses() temporaryNeeds {
	return temporaryNeeds{Read: s.read, Written: s.written, Emptied: s.emptied}
}

type hideable struct {
	Name   string `json:"name"`
	Home   string `json:"home"`
	Hidden bool   `json:"hidden,omitempty"`
}

// needsOfTemporary returns that as JSON, or "", and a quick condition under which it surely holds.
func (t *Translation) needsOfTemporary(temporary []string) (needs, quick string) {
	s := t.sought
	all, absent := s.uses(), []string{}
	all.Login, all.Bound, all.Made = t.User, t.RunsAsOther(), s.made
	for _, m := range t.meanings(s, t.Path) {
		if m.hides && len(m.Found) > 0 {
			all.Names = append(all.Names, hideable{m.Name, m.Found[0], m.hidden(t.Path, temporary)})
			absent = append(absent, fmt.Sprintf("pg_catalog.to_regclass(%s) IS NULL", schema.Literal("pg_temp."+schema.Quote(m.Name))))
		}
	}
	if len(all.Names) == 0 && !s.usesTemporary() {
		return "", ""
	}
	quick = "pg_catalog.pg_my_temp_schema() OPERATOR(pg_catalog.=) 0"
	if !s.usesTemporary() && !slices.ContainsFunc(all.Names, func(n hideable) bool { return n.Hidden }) {
		quick += " OR " + strings.Join(absent, " AND ")
	}
	return string(must(json.Marshal(all))), quick
}

// entryCheck returns the condition that a copy tests first, or "". It fails or is true. A function that sets its own path need not check that.
func (t *Translation) entryCheck(ownPath bool) string {
	var checks []string
	temporary := t.builder.Lookup.Hiding
	if check := t.pathCheck(temporary); check != "" && !ownPath {
		checks = append(checks, check)
	}
	if needs, quick := t.needsOfTemporary(temporary); needs != "" {
		checks = append(checks, fmt.Sprintf("(%s OR tine_run.same_temporary(%s))", quick, schema.Literal(needs)))
	}
	return strings.Join(checks, " AND ")
}

// checkInPlace puts such a check in the first statement of an SQL function, or reports that it has no place there.
// A statement of its own would keep PostgreSQL from inlining the function, and change the numbers in its errors.
// isValue says that it is the only one, and selects no set.
func checkInPlace(f *schema.Function, statement *pg.Node, check string, isValue bool) bool {
	s := statement.GetSelectStmt()
	switch {
	case s == nil:
		return checkInWrite(statement, check)
	case s.Larg != nil || s.ValuesLists != nil:
		if s.LimitOffset != nil {
			return false
		}
		s.LimitOffset = expression("CASE WHEN " + check + " THEN 0 END")
		s.LimitOption = max(s.LimitOption, pg.LimitOption_LIMIT_OPTION_COUNT)
	case isValue && len(s.TargetList) == 1 && s.FromClause == nil && !bind.ReturnsSet(f) && !isStar(s.TargetList[0].GetResTarget().Val) &&
		!strings.Contains(f.Result, ".") && !strings.HasPrefix(f.Result, "any") && f.Result != "record": // CASE would lose a domain
		result := s.TargetList[0].GetResTarget()
		result.Val = expression("CASE WHEN "+check+" THEN $1 END", result.Val)
	default:
		s.WhereClause = and(s.WhereClause, expression(check))
	}
	return true
}

// checkInWrite has a write test a true condition, whatever its plan. It reports false for another statement.
func checkInWrite(statement *pg.Node, check string) bool {
	with := withOf(statement)
	if with != nil {
		name := fmt.Sprint("tine_entered", len((*with).GetCtes()))
		*with = addCTE(*with, name, parse("INSERT INTO tine_run.tally SELECT WHERE NOT ("+check+")"))
	}
	return with != nil
}

// checkTemporary comes before a client's statement that uses temporary relations. A function's copy checks by itself.
func (b *Branch) checkTemporary(statement *Statement, scope Scope) error {
	if len(scope.Ask(`SELECT CASE WHEN pg_catalog.set_config('tine.context', pg_catalog.split_part($1, E'\n', 1), true) IS NOT NULL
		THEN tine_run.same_temporary($2, nullif($3, '')::pg_catalog.jsonb) END`, b.Token, statement.tempNeeds, b.outdated)) == 0 { // the session has the server's own error
		return unsupported("using a temporary relation whose definition is outdated")
	}
	return nil
}
