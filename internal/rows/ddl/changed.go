package ddl

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Changed returns the names of the objects of which PostgreSQL's catalogs may say something else under later than under earlier,
// when read with a search path. A foreign key's triggers count as its table's. It reports false if that cannot be narrowed down.
func Changed(earlier, later *schema.Catalog, path []string) (_ []schema.Name, narrow bool) {
	if !slices.EqualFunc(earlier.Schemas, later.Schemas, func(a, b *schema.Namespace) bool { return *a == *b }) || earlier.Era != later.Era ||
		!slices.Equal(earlier.Extensions, later.Extensions) {
		return nil, false
	}
	gone, come := differing(earlier, later)
	if len(gone)+len(come) == 0 {
		return nil, true
	}
	if shadows(earlier, path) || shadows(later, path) {
		return nil, false
	}
	names, shaken := map[schema.Name]bool{}, map[schema.Name]bool{}
	for _, o := range slices.Concat(gone, come) {
		names[o.Head().Name] = true
	}
	for _, was := range gone {
		for _, name := range linksOf(was).takes {
			shaken[name] = shaken[name] || !slices.ContainsFunc(come, func(now object) bool { return extends(now, was) })
		}
	}
	addReferenced(names, earlier, later, slices.Concat(gone, come))
	all := objectsOf(later)
	for grew := len(gone) > 0; grew; {
		grew = false
		for _, o := range all {
			_, isView := o.(*schema.View) // whose text, and whether it can be written, follow what it reads
			if !names[o.Head().Name] && slices.ContainsFunc(linksOf(o).needs, func(n schema.Name) bool { return shaken[n] || isView && names[n] }) {
				names[o.Head().Name], grew = true, grew || isView
			}
		}
	}
	if slices.ContainsFunc(slices.Concat(gone, all), func(o object) bool { return names[o.Head().Name] && !standsAlone(o) }) {
		return nil, false
	}
	return slices.Collect(maps.Keys(names)), true
}

// differing returns the objects that only one of two catalogs has, as far as PostgreSQL's catalogs would show.
func differing(earlier, later *schema.Catalog) (gone, come []object) {
	had := map[object]bool{}
	for _, o := range objectsOf(earlier) {
		had[o] = true
	}
	come = slices.DeleteFunc(objectsOf(later), func(o object) bool {
		kept := had[o]
		delete(had, o)
		return kept
	})
	twins := map[string]object{}
	for o := range had {
		twins[shown(o)] = o
	}
	come = slices.DeleteFunc(come, func(o object) bool {
		twin := twins[shown(o)]
		delete(had, twin)
		return twin != nil
	})
	return slices.Collect(maps.Keys(had)), come
}

// shown adds to an object's digest what a copy of the catalogs takes from its description.
func shown(o object) string {
	text := fmt.Sprint(linksOf(o).digest, o.Head().OID)
	switch o := o.(type) {
	case *schema.Type:
		text += o.Home().SQL()
	case *schema.View:
		text += fmt.Sprint(o.Unfilled)
	case *schema.Table:
		for _, p := range o.Partitions {
			text += fmt.Sprint(" ", p.OID)
		}
	}
	return text
}

// extends reports whether all that other objects' rows can refer to in was is still there, under the same names and numbers.
func extends(now, was object) bool {
	if now.Head().OID != was.Head().OID || signature(now) != signature(was) {
		return false
	}
	switch was := was.(type) {
	case *schema.Function:
		return withoutBody(was) == withoutBody(now.(*schema.Function))
	case *schema.Table:
		table := now.(*schema.Table)
		return len(was.Partitions)+len(table.Partitions) == 0 && slices.Equal(was.Dropped, table.Dropped) && len(was.Columns) <= len(table.Columns) &&
			slices.EqualFunc(was.Columns, table.Columns[:len(was.Columns)], func(a, b schema.Column) bool { return a.Name == b.Name }) &&
			!slices.ContainsFunc(was.Indexes, func(index schema.Index) bool {
				return index.Unique && !slices.ContainsFunc(table.Indexes, func(kept schema.Index) bool { return kept.Name == index.Name })
			})
	}
	return false
}

// Referenced returns the tables and partitions at which some foreign key points.
func Referenced(c *schema.Catalog) map[schema.Name]bool {
	parents := map[schema.Name]bool{}
	for _, table := range c.Tables {
		for _, p := range table.Parts() {
			for _, key := range p.ForeignKeys {
				parents[key.Parent] = true
			}
		}
	}
	for _, table := range c.Tables {
		for _, p := range table.Partitions {
			parents[p.Name] = parents[p.Name] || parents[p.Parent]
		}
	}
	return parents
}

// addReferenced adds the tables that the changed ones have given their first triggers, or left with none.
func addReferenced(names map[schema.Name]bool, earlier, later *schema.Catalog, changed []object) {
	was, now := Referenced(earlier), Referenced(later)
	for _, o := range changed {
		for _, p := range partsOf(o) {
			if p.key != nil && was[p.key.Parent] != now[p.key.Parent] && later.Table(p.key.Parent) != nil {
				names[later.Table(p.key.Parent).Name] = true
			}
		}
	}
}

// shadows reports whether two schemas of a path have a name in common, so that one object decides how another is spelled.
func shadows(c *schema.Catalog, path []string) bool {
	if len(slices.DeleteFunc(slices.Clone(path), func(name string) bool { return !hasSchema(c, name) })) < 2 {
		return false
	}
	homes := map[string]string{}
	for _, o := range objectsOf(c) {
		for _, name := range linksOf(o).takes {
			if !slices.Contains(path, name.Schema) {
				continue
			} else if home := homes[name.Name]; home != "" && home != name.Schema {
				return true
			}
			homes[name.Name] = name.Schema
		}
	}
	return false
}

// standsAlone reports whether a scratch database that has just an object and its needs says all that there is to say of it.
func standsAlone(o object) bool {
	switch o := o.(type) {
	case *schema.Function:
		return o.Interpreted()
	case *schema.View:
		return creatable(o)
	case *schema.Table:
		return !o.Inherited && len(o.Inherits) == 0
	}
	return true
}

// A Part is the objects of a catalog that have some names, and those that they need, perhaps not whole.
type Part struct {
	// Digest is the same for any two parts of which a scratch database makes the same.
	Digest string

	planner *Planner
	loan    loan
}

// Inspect is Planner.Inspect for the part.
func (p *Part) Inspect(ctx context.Context, fn func(*pgx.Conn) error) error {
	return p.planner.lend(ctx, p.loan, func(h *holding) error { return fn(h.conn) })
}

// Part selects one.
func (p *Planner) Part(ctx context.Context, catalog *schema.Catalog, names []schema.Name) (*Part, error) {
	around, err := p.surroundings(ctx, false) // recent ones may be older than the catalog, and nobody tries a part again
	if err != nil {
		return nil, err
	}
	loadable := around.loadable(catalog)
	sel, wanted := newSelection(loadable), map[schema.Name]bool{}
	for _, name := range names {
		wanted[name] = true
	}
	for _, o := range sel.all {
		if f, ok := o.(*schema.Function); wanted[o.Head().Name] || ok && f.Kind == kindImplicit {
			sel.raise(o, asWhole)
		}
	}
	for o := range maps.Clone(sel.presence) { // what only a policy or the like mentions
		for _, statement := range trimmingsOf(o) {
			sel.addMentioned(statement)
		}
	}
	sel.addNeeds(asBare)
	sel.Catalog = sel.part(loadable, func(string) bool { return true })
	l := loan{selection: sel, around: around, solitary: true}
	return &Part{Digest: fmt.Sprintf("%x", l.digest()), planner: p, loan: l}, nil
}

func (sel *selection) addMentioned(text string) {
	names := mentions(text)
	for i, o := range sel.all {
		if slices.ContainsFunc(sel.links[i].takes, func(n schema.Name) bool { return slices.Contains(names, n) }) {
			sel.raise(o, asBare)
		}
	}
}
