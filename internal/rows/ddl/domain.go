package ddl

import (
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Side tables hold a domain's values as its base type. So a branch changes one by making another, and casting to that from then on.

func (e *evolution) validateDomain(before, after *schema.Type) error {
	v := validator{catalog: e.after, rows: schema.Name.SQL}
	for _, table := range e.after.Tables {
		for _, c := range table.Columns {
			if slices.Contains(mentions(c.Stored), after.Name) {
				return refuse("changing domain %q, of which column %q holds arrays, is not supported", after.Name.Name, c.Name)
			} else if !slices.Contains(mentions(c.Type), after.Name) {
				continue
			}
			if after.Domain.NotNull && !before.Domain.NotNull {
				v.expectNone(table.Name, "", containsNulls(table, &c), "SELECT FROM %s t WHERE num_nulls(%s) = 1", table.SQL(), schema.Quote(c.Name))
			}
			for _, check := range after.Domain.Checks {
				if !slices.Contains(before.Domain.Checks, check) {
					v.expectNone(table.Name, "", failure("23514", "column %q of table %q contains values that violate the new constraint", c.Name, table.Name.Name),
						"SELECT FROM (SELECT %s AS value FROM %s) t WHERE NOT (%s)", schema.Quote(c.Name), table.SQL(), check.Expression)
				}
			}
		}
	}
	e.last = append(e.last, v.steps...)
	return nil
}

// rebindDomains returns the table with each column of a domain cast to the one that it has in catalog.
func rebindDomains(table *schema.Table, catalog *schema.Catalog) *schema.Table {
	for i, c := range table.Columns {
		real, domain := Realize(catalog, declared(&c)), domainOf(catalog, &c)
		if c.Type != c.Stored && real != c.Type && (real != declared(&c) || domain != nil && givesWay(&c, domain)) {
			copied := *table
			copied.Columns = slices.Clone(table.Columns)
			copied.Columns[i].Declared, copied.Columns[i].Type, table = declared(&c), real, &copied
		}
	}
	return table
}

// domainOf returns a column's type, if that is a domain.
func domainOf(catalog *schema.Catalog, c *schema.Column) *schema.Type {
	name, rest := schema.SplitName(declared(c))
	if i := slices.IndexFunc(catalog.Types, func(t *schema.Type) bool { return t.Name == name && t.Domain != nil }); i >= 0 && rest == "" {
		return catalog.Types[i]
	}
	return nil
}

// beganNull reports whether a branch's earlier rows hold NULL in a column that it added, although its domain now has a default.
// A domain that has since come to refuse NULL leaves no such row.
func beganNull(catalog *schema.Catalog, c *schema.Column) bool {
	t := domainOf(catalog, c)
	if t == nil || t.Domain.Default == "" || !Root(c).Extra || Root(c).Missing != "" || c.Generated != "" {
		return false
	}
	return !refusesNull(catalog.Types, t)
}

// refusesNull reports whether a domain, or one beneath it, plainly does.
func refusesNull(types []*schema.Type, t *schema.Type) bool {
	if t.Domain.NotNull || slices.ContainsFunc(t.Domain.Checks, func(check schema.Check) bool {
		return check.Definition == "CHECK ((VALUE IS NOT NULL))" || strings.HasPrefix(check.Definition, "CHECK (((VALUE IS NOT NULL) AND ")
	}) {
		return true
	}
	_, rest := schema.SplitName(strings.TrimPrefix(t.Definition, "CREATE DOMAIN "))
	name, rest := schema.SplitName(strings.TrimPrefix(rest, " "))
	i := slices.IndexFunc(types, func(base *schema.Type) bool { return base.Name == name && base.Domain != nil })
	return i >= 0 && !strings.HasPrefix(rest, "[") && refusesNull(slices.Concat(types[:i], types[i+1:]), types[i])
}

// withDomainDefaults returns the table with the default of its domain in catalog for each column that has none of its own.
// No definition of a table shows those, so no merge of tables brings them.
func withDomainDefaults(table *schema.Table, catalog *schema.Catalog) *schema.Table {
	follow := func(columns []schema.Column) (_ []schema.Column, changed bool) {
		for i, c := range columns {
			typed := table.Column(c.Name)
			if typed == nil || typed.Generated != "" || plainDefault(&c) != "" {
				continue
			}
			if t := domainOf(catalog, typed); t != nil && t.Domain.Default != c.Default {
				columns, changed = slices.Clone(columns), true
				columns[i].Default, columns[i].DomainDefault = t.Domain.Default, t.Domain.Default != ""
			}
		}
		return columns, changed
	}
	followed := *table
	columns, changed := follow(table.Columns)
	followed.Columns = columns
	for i, p := range table.Partitions {
		if own, differs := follow(p.Own); differs {
			followed.Partitions, changed = slices.Clone(followed.Partitions), true
			followed.Partitions[i].Own = own
		}
	}
	if !changed {
		return table
	}
	return &followed
}

// Unchecked reports whether rows that were written under one catalog may break the domains that the table has under another.
func Unchecked(table *schema.Table, written, now *schema.Catalog) bool {
	return usesDomain(table, written, now, func(_, _ *schema.Domain) bool { return true })
}

// Tightened is like Unchecked, but counts only a domain that has gained a constraint.
func Tightened(table *schema.Table, written, now *schema.Catalog) bool {
	return usesDomain(table, written, now, tightens)
}

func tightens(was, is *schema.Domain) bool {
	return was == nil || is == nil || is.NotNull && !was.NotNull || slices.ContainsFunc(is.Checks, func(check schema.Check) bool {
		return !slices.ContainsFunc(was.Checks, func(had schema.Check) bool { return had.Definition == check.Definition })
	})
}

// usesDomain reports whether a table has a column of a domain that has changed in a way that counts,
// or of a type that is made from one which has gained a constraint.
func usesDomain(table *schema.Table, written, now *schema.Catalog, counts func(was, is *schema.Domain) bool) bool {
	return slices.ContainsFunc(now.Types, func(t *schema.Type) bool {
		was := schema.Counterpart(written.Types, t)
		if t.Kind != "d" || was == nil || was.Name != t.Name || was.Definition == t.Definition || !counts(was.Domain, t.Domain) {
			return false
		}
		names := []schema.Name{t.Name}
		if tightens(was.Domain, t.Domain) {
			names = madeFrom(now.Types, t.Name)
		}
		return slices.ContainsFunc(table.Columns, func(c schema.Column) bool {
			return slices.ContainsFunc(mentions(declared(&c)), func(name schema.Name) bool { return slices.Contains(names, name) })
		})
	})
}

// madeFrom returns a type's name, and those of the domains and composite types that hold it at any depth.
func madeFrom(types []*schema.Type, name schema.Name) []schema.Name {
	names := []schema.Name{name}
	for i := 0; i < len(names); i++ {
		for _, t := range types {
			if t.Kind != "e" && !slices.Contains(names, t.Name) && slices.Contains(mentions(t.Definition), names[i]) {
				names = append(names, t.Name)
			}
		}
	}
	return names
}

var domainConstraint = lazy.Compile(` CONSTRAINT ` + identifier + ` CHECK `)

// domain goes by the old one's text, since main's description may be of format 1.
func (b *builder) domain(was, t *schema.Type) {
	if t.Domain == nil || was.Definition == t.Definition {
		return
	}
	for _, table := range b.from.Tables {
		if slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return slices.Contains(mentions(c.Type), t.Name) }) {
			b.Guarded = append(b.Guarded, table.Name)
		}
	}
	alter := "ALTER DOMAIN " + t.SQL()
	kept := map[string]bool{}
	for _, check := range t.Domain.Checks {
		kept[check.Name] = slices.ContainsFunc([]string{check.Name, schema.Quote(check.Name)}, func(name string) bool {
			return strings.Contains(was.Definition+" ", " CONSTRAINT "+name+" "+check.Definition+" ")
		})
		if !kept[check.Name] {
			b.after("%s ADD CONSTRAINT %s %s", alter, schema.Quote(check.Name), check.Definition)
		}
	}
	for _, match := range domainConstraint.FindAllStringSubmatch(was.Definition, -1) {
		if name := unquote(match[1]); !kept[name] {
			b.before("%s DROP CONSTRAINT IF EXISTS %s", alter, schema.Quote(name))
		}
	}
	b.before("%s DROP DEFAULT", alter)
	if t.Domain.Default != "" {
		b.before("%s SET DEFAULT %s", alter, t.Domain.Default)
	}
	name := t.Domain.NotNullName
	renamed := was.Domain != nil && was.Domain.NotNullName != name
	if !t.Domain.NotNull || renamed {
		b.before("%s DROP NOT NULL", alter)
	}
	if renamed && name != "" {
		b.after("%s ADD CONSTRAINT %s NOT NULL", alter, schema.Quote(name))
	} else if t.Domain.NotNull {
		b.after("%s SET NOT NULL", alter)
	}
}
