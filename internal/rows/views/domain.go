package views

import (
	"slices"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Main can alter, rename or drop a domain at any time. So a branch checks a
// column against the domain's description, and does not cast to the domain.

// A domainRule is one thing that a column's domain demands of tine_new.
type domainRule struct {
	Domain     schema.Name
	Constraint string // empty for NOT NULL
	Broken     string // an expression
}

const qualified = `(?:"(?:[^"]|"")+"|[^ ".]+)\.(?:"(?:[^"]|"")+"|[^ ".(\[]+)`

var baseDomain = lazy.Compile(`^CREATE DOMAIN ` + qualified + ` (` + qualified + `)(?: |$)`)

// sameType reports whether two spellings of a type differ in their quotes at most.
func sameType(a, b string) bool {
	aName, aRest := schema.SplitName(a)
	bName, bRest := schema.SplitName(b)
	return aName == bName && aRest == bRest
}

// MainsDomain returns the inherited domain that a type is, or nil. base is empty unless that may be over another domain.
func (b *Builder) MainsDomain(name string) (domain *schema.Type, base string) {
	i := slices.IndexFunc(b.Catalog.Types, func(d *schema.Type) bool { return d.Domain != nil && d.Inherited() && d.Home().Is(name) })
	if i < 0 {
		return nil, ""
	}
	if found := baseDomain.FindStringSubmatch(b.Catalog.Types[i].Definition); found != nil {
		base = b.Catalog.Respell(found[1])
	}
	return b.Catalog.Types[i], base
}

// DomainRules returns the rules of a column's domain, in the order in which PostgreSQL applies them.
func (t table) DomainRules(c schema.Column) (rules []domainRule) {
	value := t.field("tine_new", c.Name)
	var outermost schema.Name
	notNull := false
	for name := c.Type; name != "" && !sameType(name, c.Stored); {
		domain, base := t.b.MainsDomain(name)
		if domain == nil { // a branch's or an extension's, whose cast raises its own errors
			cast := t.Expression(schema.Quote(c.Name)+"::"+name+" IS NULL", "tine_new")
			rules = slices.Insert(rules, 0, domainRule{Broken: "(" + cast + ") IS NULL"})
			break
		}
		if name == c.Type {
			outermost = domain.Name
		}
		var own []domainRule
		for _, check := range domain.Domain.Checks {
			holds := t.b.translator.Expression(check.Expression, nil, func([]string) string { return value })
			own = append(own, domainRule{outermost, check.Name, "(" + holds + ") IS FALSE"})
		}
		rules, notNull, name = append(own, rules...), notNull || domain.Domain.NotNull, base
	}
	if notNull {
		rules = slices.Insert(rules, 0, domainRule{Domain: outermost, Broken: "pg_catalog.num_nulls(" + value + ") = 1"})
	}
	return rules
}
