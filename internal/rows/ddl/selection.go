package ddl

import (
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A selection is the part of a catalog that a statement can read or change, so that its cost does not grow with the schema.
// It must hold all that the statement can change as watched, and all that those need.
type selection struct {
	*schema.Catalog
	all         []object            // of the whole catalog
	everySchema []*schema.Namespace // likewise
	links       []*links            // of each of all
	presence    map[object]presence
}

// presence is how much of an object a scratch database needs.
type presence int

const (
	absent  presence = iota
	asBare           // without foreign keys, triggers and policies, which would bring in ever more
	asWhole          // for the names that it takes
	watched          // the statement may change it
)

// reach is what a statement can change, besides what it creates.
type reach int

const (
	reachesSelection reach = iota // anything that is loaded for it
	reachesNamed                  // what it names, and their dependants
	reachesColumns                // its table, and what depends on the columns or constraints that it names
	reachesTable                  // its table alone
)

// bare returns an object without what presence asBare leaves out.
func bare(o object) object {
	t, ok := o.(*schema.Table)
	if !ok || len(t.Partitions)+len(Uncarried(t.Trimmings))+len(t.Inherits) > 0 {
		return o
	}
	others := slices.DeleteFunc(carried(t), trimming.ofPolicy)
	if len(t.ForeignKeys)+len(t.Triggers) == 0 && len(others) == len(t.Trimmings) {
		return o
	}
	without := *t
	without.ForeignKeys, without.Triggers, without.Trimmings = nil, nil, listed(others, nil)
	return &without
}

func newSelection(c *schema.Catalog) *selection {
	sel := &selection{all: objectsOf(c), everySchema: c.Schemas, presence: map[object]presence{}}
	sel.links = make([]*links, len(sel.all))
	for i, o := range sel.all {
		sel.links[i] = linksOf(o)
	}
	return sel
}

func (sel *selection) raise(o object, to presence) { sel.presence[o] = max(sel.presence[o], to) }

// relevant selects for a statement.
func relevant(c *schema.Catalog, s *statement) *selection {
	sel, words := newSelection(c), wordsOf(s.sql+" "+s.temporary)
	for _, name := range s.names {
		words[name] = true
	}
	sel.addNamed(s, words)
	if s.reachesDependants {
		sel.addDependants(s, words)
	}
	needed := asBare
	if s.reach == reachesSelection {
		needed = watched
	}
	sel.addNeeds(needed)
	if s.reach != reachesSelection && slices.ContainsFunc(among(c.Tables, sel.chosen()), func(t *schema.Table) bool { return t.Inherited || len(t.Inherits) > 0 }) {
		s.reach, s.solitary = reachesSelection, true // loading or dropping a child changes its parent
		return relevant(c, s)
	}
	sel.Catalog = sel.part(c, func(name string) bool { return words[name] || slices.Contains(s.path, name) })
	return sel
}

func (sel *selection) chosen() map[object]bool {
	chosen := make(map[object]bool, len(sel.presence))
	for o := range sel.presence {
		chosen[o] = true
	}
	return chosen
}

// part returns the chosen objects of c, with their schemas and those that are wanted.
func (sel *selection) part(c *schema.Catalog, wanted func(schemaName string) bool) *schema.Catalog {
	schemas := map[string]bool{"public": true}
	for o := range sel.presence {
		for _, name := range linksOf(o).takes {
			schemas[name.Schema] = true
		}
	}
	for _, e := range c.Extensions {
		schemas[e.Schema] = true
	}
	part := subset(c, sel.chosen())
	part.Extensions = c.Extensions
	part.Schemas = slices.DeleteFunc(slices.Clone(c.Schemas), func(n *schema.Namespace) bool { return !schemas[n.Name] && !wanted(n.Name) })
	return part
}

func subset(c *schema.Catalog, chosen map[object]bool) *schema.Catalog {
	return &schema.Catalog{
		Tables: among(c.Tables, chosen), Views: among(c.Views, chosen), Functions: among(c.Functions, chosen),
		Sequences: among(c.Sequences, chosen), Types: among(c.Types, chosen),
	}
}

// addNamed chooses what the statement names, and what has a name that it might generate.
func (sel *selection) addNamed(s *statement, words map[string]bool) {
	stems, bystander := words, asWhole
	if s.reach >= reachesColumns {
		stems = map[string]bool{s.subject: true}
	}
	if s.reach == reachesSelection {
		bystander = watched
	}
	for i, o := range sel.all {
		if f, ok := o.(*schema.Function); ok && f.Kind == kindImplicit || s.dropsExtensions {
			sel.raise(o, bystander)
		}
		for _, name := range sel.links[i].takes {
			switch named := words[name.Name] || s.dropsSchemas && words[name.Schema]; {
			case named && (s.reach < reachesColumns || name.Name == s.subject):
				sel.raise(o, watched)
			case named && name == o.Head().Name:
				sel.raise(o, asBare)
			case named, couldBeGenerated(name.Name, stems, words, s.namesColumns):
				sel.raise(o, bystander)
			}
		}
	}
}

// couldBeGenerated reports whether PostgreSQL might choose this name for an index, sequence or constraint of a table among stems.
// If the statement names all the columns that such a name can hold, the name's second part is the start of one of its words.
func couldBeGenerated(name string, stems, words map[string]bool, namesColumns bool) bool {
	const shortestCut = 25 // of a table's name, to make room for the rest
	for stem := range stems {
		if len(stem) > shortestCut && strings.HasPrefix(name, stem[:shortestCut]) && len(name) > 60 {
			return generatedSuffix.MatchString(name)
		}
		if !strings.HasPrefix(name, stem) || !strings.HasPrefix(name[len(stem):], "_") || !generatedSuffix.MatchString(name) {
			continue
		}
		column, _, _ := strings.Cut(strings.TrimPrefix(generatedSuffix.ReplaceAllString(name[len(stem):], ""), "_"), "_")
		if !namesColumns || column == "" {
			return true
		}
		for word := range words {
			if strings.HasPrefix(word, strings.TrimRight(column, "0123456789")) || strings.HasPrefix(column, "expr") {
				return true
			}
		}
	}
	return false
}

var generatedSuffix = lazy.Compile(`_(pkey|key|idx|excl|seq|check|fkey|not_null|stat)\d*$`)

// addDependants watches what depends on that which the statement names. Beyond the first step, only a cascade changes a table.
func (sel *selection) addDependants(s *statement, words map[string]bool) {
	reached, namesIndex := map[schema.Name]bool{}, false
	var found []int
	for i, o := range sel.all {
		if sel.presence[o] == watched && slices.ContainsFunc(sel.links[i].takes, func(n schema.Name) bool { return words[n.Name] || s.dropsSchemas && words[n.Schema] }) {
			found = append(found, i)
			namesIndex = namesIndex || slices.ContainsFunc(partsOf(o), func(p part) bool { return p.index != nil && words[p.name] })
		}
	}
	isReached := func(n schema.Name) bool { return reached[n] }
	for round := 0; len(found) > 0; round++ {
		for _, i := range found {
			sel.raise(sel.all[i], watched)
			for _, name := range sel.links[i].takes {
				reached[name] = true
			}
		}
		found = nil
		for i, o := range sel.all {
			if !slices.ContainsFunc(sel.links[i].needs, isReached) || reached[o.Head().Name] {
				continue
			}
			table, isTable := o.(*schema.Table)
			onlyRefers := isTable && !slices.ContainsFunc(sel.links[i].bareNeeds, isReached)
			switch {
			case isTable && round > 0 && !s.cascades:
			case s.reach == reachesTable && (!isTable || onlyRefers): // a table that holds its rows must be seen
			case s.reach == reachesColumns && onlyRefers && round == 0 && !namesIndex && !refersToAny(table, words):
			default:
				found = append(found, i)
			}
		}
	}
}

// refersToAny reports whether a foreign key of the table points at a column with one of these names, or a policy may read one.
func refersToAny(t *schema.Table, names map[string]bool) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(key schema.ForeignKey) bool {
		return slices.ContainsFunc(key.ParentColumns, func(column string) bool { return names[column] })
	}) || slices.ContainsFunc(carried(t), func(policy trimming) bool {
		return slices.ContainsFunc(mentions(policy.tail), func(other schema.Name) bool { return names[other.Name] })
	})
}

// addNeeds gives whatever the chosen objects need a presence.
func (sel *selection) addNeeds(needed presence) {
	var queue []object
	for o := range sel.presence {
		sel.raise(o, needed)
		queue = append(queue, o)
	}
	sought := map[schema.Name]bool{}
	for len(queue) > 0 {
		wanted, words := map[schema.Name]bool{}, map[string]bool{}
		for _, o := range queue {
			needs := linksOf(o).needs
			if sel.presence[o] == asBare {
				needs = linksOf(o).bareNeeds
			}
			for _, name := range needs {
				if !sought[name] {
					sought[name], wanted[name] = true, true
				}
			}
			if f, ok := o.(*schema.Function); ok && f.Language == "sql" { // the planner reads its body, to inline it
				maps.Copy(words, wordsOf(f.Definition))
			}
		}
		queue = nil
		for i, o := range sel.all {
			if len(wanted)+len(words) > 0 && slices.ContainsFunc(sel.links[i].takes, func(n schema.Name) bool { return wanted[n] || words[n.Name] }) && sel.presence[o] == absent {
				sel.presence[o], queue = needed, append(queue, o)
			}
		}
	}
}
