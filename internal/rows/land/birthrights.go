package land

import (
	"context"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// defaultsFor has the kind of default privileges that each noun of a holder gets.
var defaultsFor = map[string]string{"TABLE": "TABLES", "SEQUENCE": "SEQUENCES", "ROUTINE": "FUNCTIONS", "TYPE": "TYPES", "SCHEMA": "SCHEMAS"}

// giveBirthrights gives an object the privileges that it would get if it were made now. Nothing has been granted on it so far.
func (gr *granting) giveBirthrights(ctx context.Context, g *landingGrant) error {
	has, owner := *g.holder, g.holder.Owner
	if g.Remakes() && g.holder.catalog == pgNamespace {
		owner = gr.makers.of(0).role
	} else if g.Remakes() {
		owner = gr.now[branch.Holder{Serial: g.Serial}].Owner
	}
	if owner != has.Owner {
		if err := gr.give(ctx, goal{owner: owner}, &has); err != nil {
			return err
		}
		now, err := gr.readRights(ctx)
		if err != nil {
			return err
		}
		has = *now[g.id]
	}
	privileges, err := gr.birthrights(ctx, g, gr.makerAtBirth(g, owner))
	if err != nil {
		return err
	}
	aim := goal{id: g.id, owner: owner, privileges: privileges}
	for _, p := range privilegesOf(&has.Rights) {
		if strings.HasPrefix(p.grantee, "tine_branch") { // by which forks use a schema
			aim.privileges = append(aim.privileges, p)
		}
	}
	if err := gr.revoke(ctx, aim, &has); err != nil {
		return err
	}
	return gr.regrant(ctx, aim, &has)
}

// makerAtBirth returns the role whose default privileges an object gets: its owner, unless it has left the schema in which it was made.
func (gr *granting) makerAtBirth(g *landingGrant, owner string) string {
	home := g.Birth.Lost
	for id, h := range gr.now {
		if h.catalog == pgNamespace && schema.Unquote(id.Name) == g.Birth.In {
			home = h.oid
		}
	}
	if home == 0 || home == g.holder.home || g.Part != nil || owner != g.maker {
		return owner
	}
	return gr.makers.of(home).role
}

// birthrights returns those. The branch's role stands for every owner, so what it has said of its defaults for all schemas holds for this one too,
// though on main they become one role's.
func (gr *granting) birthrights(ctx context.Context, g *landingGrant, maker string) ([]privilege, error) {
	kind := defaultsFor[g.holder.noun]
	read := func(role string) (everywhere, here []privilege, err error) {
		all, local := branch.Rights{Owner: role}, branch.Rights{Owner: role}
		err = gr.conn.QueryRow(ctx, script("birthrights"), role, g.Birth.In, g.holder.noun).Scan(&all.ACL, &local.ACL)
		return privilegesOf(&all), privilegesOf(&local), err
	}
	everywhere, here, err := read(maker)
	if err != nil {
		return nil, err
	}
	var said []ddl.RightsChange
	for _, d := range gr.defaultsBefore(g, kind) {
		if d.Part.Schema == "" && d.Maker == "" {
			said = append(said, ddl.ReadGrant(d).As(theOwner))
		}
		leftOut := gr.since != nil && slices.ContainsFunc(gr.since.Grants, func(left schema.Grant) bool { return left.ID == d.ID }) && !gr.received[d.ID]
		if leftOut && !ddl.ReadGrant(d).Grants { // without a grant it lands with less, as with all that is left out
			gr.choose(g.label(), "it was made under default privileges that this merge leaves out; take ours to give it main's", false)
		}
	}
	if usual := gr.makers.of(0).role; said != nil && usual != maker {
		theirs, _, err := read(usual)
		if err != nil {
			return nil, err
		}
		isSaid := func(p privilege) bool {
			bears, _ := ddl.LastWord(said, p.right(), true)
			return bears
		}
		everywhere = append(slices.DeleteFunc(everywhere, isSaid), slices.DeleteFunc(theirs, func(p privilege) bool { return !isSaid(p) })...)
	}
	if g.Birth.Altered {
		gr.choose(g.label(), "it was made in a schema whose default privileges the source changed before dropping it; take ours to give it those that the schema has on main", false)
	}
	return slices.Concat(everywhere, here, gr.lostDefaults(g.Birth.Lost, maker, kind)), nil
}

// defaultsBefore returns the source's changes to the default privileges that applied at a birth.
func (of *offer) defaultsBefore(g *landingGrant, kind string) (earlier []schema.Grant) {
	i := slices.IndexFunc(of.ours.Grants, func(other schema.Grant) bool { return other.ID == g.ID })
	if i < 0 || g.Birth.Earlier {
		return nil
	}
	for _, d := range of.ours.Grants[:i] {
		if d.Defaults == kind && (d.Part.Schema == "" || d.Part.Schema == of.ours.Grants[i].Birth.In) {
			earlier = append(earlier, d)
		}
	}
	return earlier
}

// lostDefaults returns what a schema that the merge has dropped gave to a role's new objects.
func (gr *granting) lostDefaults(home uint32, maker, kind string) (privileges []privilege) {
	for _, h := range gr.found {
		for _, d := range h.Defaults {
			if h.number() != [2]uint32{pgNamespace, home} || d.Maker != maker || d.Kind != kind {
				continue
			}
			p := privilege{letter: letterOf(d.Privilege), grantee: d.Grantee, grantor: theOwner}
			if d.Grantee == maker {
				p.grantee = theOwner
			}
			privileges = append(privileges, p)
			if d.Option {
				p.option = true
				privileges = append(privileges, p)
			}
		}
	}
	return privileges
}
