package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A table's policies, row security, extended statistics and ways of storing are described as the statements that make them.
// None changes what the table's owner reads or writes, so a branch only keeps the text, and a merge carries each as a piece of its own.
// Rules, unfinished indexes and constraints that are not enforced are listed with them, and are not carried.

// A trimming is one that is carried. Its statement is head, the name of its table, and tail.
type trimming struct {
	label      string // no other of its table has it
	head, tail string
	table      string      // as the statement spells it
	name       schema.Name // of a policy, which has no schema, or of statistics
	undo       string      // with %s for the table
	column     string      // that it sets, if any
	key        string      // by which a merge matches it
	restsOn    string      // the label of the policy, statistics or index with which it goes, if any
}

const (
	labelRowSecurity = "row security"
	labelForced      = "forced row security"
	kindPolicy       = "policy "
	kindStatistics   = "statistics "
)

const anyQualified = `((?:"(?:[^"]|"")+"|[^ ".]+)\.(?:"(?:[^"]|"")+"|[^ ".]+))`

var (
	makesPolicy     = lazy.Compile(`(?s)^((CREATE|COMMENT ON) POLICY ` + identifier + ` ON )` + anyQualified + `(.*)$`)
	makesStatistics = lazy.Compile(`(?s)^(CREATE STATISTICS ` + anyQualified + ` .* FROM )` + anyQualified + `$`)
	setsStatistics  = lazy.Compile(`(?s)^((ALTER|COMMENT ON) STATISTICS ` + anyQualified + `) .*$`)
	setsIndex       = lazy.Compile(`(?s)^ALTER INDEX ` + anyQualified + ` SET \(` + identifier + ` = .*$`)
	setsTable       = lazy.Compile(`(?s)^(ALTER TABLE (?:ONLY )?)` + anyQualified + `( .*)$`)
	setsColumn      = lazy.Compile(`^ ALTER ` + identifier + ` SET (STATISTICS|COMPRESSION|STORAGE|\()`)
	setsToast       = lazy.Compile(`^ SET \((toast\.\w+) = `)
	namesIndex      = lazy.Compile(`^ (?:CLUSTER ON|REPLICA IDENTITY USING INDEX) ` + identifier + `$`)
)

var columnSettings = map[string]struct{ noun, undo string }{
	"STATISTICS":  {"statistics target", "SET STATISTICS -1"},
	"COMPRESSION": {"compression", "SET COMPRESSION DEFAULT"},
	"STORAGE":     {"storage", "SET STORAGE DEFAULT"},
	"(":           {"distinct values", "RESET (n_distinct, n_distinct_inherited)"},
}

// readTrimming returns one with no label for a statement that is not carried.
func readTrimming(statement string) (t trimming) {
	escape := strings.NewReplacer("%", "%%").Replace
	if m := makesPolicy.FindStringSubmatch(statement); m != nil {
		t = trimming{label: kindPolicy + unquote(m[3]), head: m[1], table: m[4], tail: m[5], undo: "DROP POLICY " + escape(m[3]) + " ON %s"}
		t.name.Name = unquote(m[3])
		if m[2] != "CREATE" {
			t.label, t.restsOn, t.undo = "comment on "+t.label, t.label, escape(m[1])+"%s IS NULL"
		}
		return t
	}
	if m := makesStatistics.FindStringSubmatch(statement); m != nil {
		name, _ := schema.SplitName(m[2])
		return trimming{label: kindStatistics + name.Display(), head: m[1], table: m[3], name: name, undo: "DROP STATISTICS " + escape(m[2])}
	}
	if m := setsStatistics.FindStringSubmatch(statement); m != nil {
		name, _ := schema.SplitName(m[3])
		t = trimming{head: statement, restsOn: kindStatistics + name.Display()}
		t.label, t.undo = "comment on "+t.restsOn, escape(m[1])+" IS NULL"
		if m[2] == "ALTER" {
			t.label, t.undo = "target of "+t.restsOn, escape(m[1])+" SET STATISTICS -1"
		}
		return t
	}
	if m := setsIndex.FindStringSubmatch(statement); m != nil {
		index, _ := schema.SplitName(m[1])
		return trimming{label: m[2] + " of index " + index.Name, head: statement, restsOn: kindIndex + " " + index.Name, undo: escape("ALTER INDEX " + m[1] + " RESET (" + m[2] + ")")}
	}
	m := setsTable.FindStringSubmatch(statement)
	if m == nil {
		return trimming{}
	}
	t = trimming{head: m[1], table: m[2], tail: m[3]}
	column, toast := setsColumn.FindStringSubmatch(t.tail), setsToast.FindStringSubmatch(t.tail)
	switch {
	case t.tail == " ENABLE ROW LEVEL SECURITY":
		t.label, t.undo = labelRowSecurity, "DISABLE ROW LEVEL SECURITY"
	case t.tail == " FORCE ROW LEVEL SECURITY":
		t.label, t.undo = labelForced, "NO FORCE ROW LEVEL SECURITY"
	case strings.HasPrefix(t.tail, " CLUSTER ON "):
		t.label, t.undo = "clustering", "SET WITHOUT CLUSTER"
	case strings.HasPrefix(t.tail, " REPLICA IDENTITY "):
		t.label, t.undo = "replica identity", "REPLICA IDENTITY DEFAULT"
	case column != nil:
		t.column = unquote(column[1])
		t.label, t.undo = columnSettings[column[2]].noun+" of column "+unquote(column[1]), "ALTER "+column[1]+" "+columnSettings[column[2]].undo
	case toast != nil:
		t.label, t.undo = "option "+toast[1], "RESET ("+toast[1]+")"
	}
	if index := namesIndex.FindStringSubmatch(t.tail); index != nil {
		t.restsOn = kindIndex + " " + unquote(index[1])
	}
	t.undo = t.head + "%s " + escape(t.undo)
	return t
}

func (t trimming) statement() string { return t.head + t.table + t.tail }

// body is its definition, whatever its table is called.
func (t trimming) body() string {
	if t.table == "" {
		return t.head
	}
	return t.head + "…" + t.tail
}

func (t trimming) isPolicy() bool     { return strings.HasPrefix(t.label, kindPolicy) }
func (t trimming) isStatistics() bool { return strings.HasPrefix(t.label, kindStatistics) }

// ofPolicy reports whether it is a policy or the comment on one.
func (t trimming) ofPolicy() bool { return t.isPolicy() || strings.HasPrefix(t.restsOn, kindPolicy) }

// roles parts a policy's tail around the list of those whom it binds, which is empty for everyone.
func (t trimming) roles() (before, roles, after string) {
	m := policyRoles.FindStringSubmatch(t.tail)
	if m == nil || !t.isPolicy() {
		return t.tail, "", ""
	}
	return m[1], m[2], t.tail[len(m[0]):]
}

var policyRoles = lazy.Compile(`^((?: AS RESTRICTIVE)? FOR \w+)( TO ` + identifier + `(?:, ` + identifier + `)*)?`)

// policyRolesOf returns the roles that a catalog's policies name.
func policyRolesOf(c *schema.Catalog) (names []string) {
	for _, table := range c.Tables {
		for _, t := range carried(table) {
			_, roles, _ := t.roles()
			for _, name := range anyName.FindAllString(strings.TrimPrefix(roles, " TO "), -1) {
				if name != "CURRENT_USER" && !slices.Contains(names, unquote(name)) {
					names = append(names, unquote(name))
				}
			}
		}
	}
	return names
}

func (t trimming) withRoles(roles string) trimming {
	before, _, after := t.roles()
	t.tail = before + roles + after
	return t
}

// carried returns those of an object, each after what it rests on.
func carried(o object) (all []trimming) {
	if table, ok := o.(*schema.Table); ok && table != nil {
		for _, statement := range table.Trimmings {
			if t := readTrimming(statement); t.label != "" {
				all = append(all, t)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b trimming) int { return cmp.Compare(a.restsOn, b.restsOn) })
	return all
}

// Uncarried returns the other statements of a list.
func Uncarried(trimmings []string) []string {
	return slices.DeleteFunc(slices.Clone(trimmings), func(statement string) bool { return readTrimming(statement).label != "" })
}

// untrimmed returns a copy of a table with only those.
func untrimmed(t *schema.Table) *schema.Table {
	without := *t
	without.Trimmings = Uncarried(t.Trimmings)
	return &without
}

// WithUncarried returns a table's trimmings, with another's in place of those that are not carried.
func WithUncarried(t, from *schema.Table) []string { return listed(carried(t), from.Trimmings) }

// listed returns some trimmings, and what is not carried of others, as a description has them.
func listed(all []trimming, others []string) (statements []string) {
	statements = append(statements, Uncarried(others)...)
	for _, t := range all {
		statements = append(statements, t.statement())
	}
	slices.Sort(statements)
	return statements
}

func labelled(all []trimming, label string) (trimming, bool) {
	if i := slices.IndexFunc(all, func(t trimming) bool { return t.label == label }); i >= 0 {
		return all[i], true
	}
	return trimming{}, false
}

func hasTrimming(t *schema.Table, label string) bool {
	_, found := labelled(carried(t), label)
	return found
}
