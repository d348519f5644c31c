package land

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A grant conflicts if it is the source's last word on a right, main has changed that right since the grant's author
// last saw main, and it would change it back. install/rights.sql in package rowstore says what main has changed.

// A regrant is one such right of main's.
type regrant struct {
	Column, Maker, Kind, Role, Privilege string // Maker and Kind are those of a default privilege
	Option, Holds                        bool
}

// A namedRight is one that a statement has landed a word on, whether or not that changed it. Whoever has not seen that word may not undo it.
type namedRight struct {
	Catalog   uint32 `json:"catalog"`
	Object    uint32 `json:"object"`
	Kind      string `json:"kind"` // as acldefault takes it
	Column    string `json:"column"`
	Role      string `json:"role"`
	Privilege string `json:"privilege"`
	Option    bool   `json:"option"`
}

// anyRight is the Privilege of a right that stands for all of an object's, once a revert has brought that back. Nothing says when they last changed.
const anyRight = "ANY"

func (g *landingGrant) namedRights() (named []namedRight) {
	r := namedRight{Catalog: g.holder.catalog, Object: g.holder.oid, Kind: strings.Replace(defaultKinds[defaultsFor[g.holder.noun]], "S", "s", 1)}
	for _, r.Role = range g.Roles {
		for _, p := range g.Privileges {
			r.Privilege = p.Name
			if p.Columns == nil {
				p.Columns = []string{""}
			}
			for _, r.Column = range p.Columns {
				r.Option = g.Option
				named = append(named, r)
				if g.Option && g.Grants { // which gives the privilege too
					r.Option = false
					named = append(named, r)
				}
			}
		}
	}
	return named
}

func (r regrant) right() ddl.Right {
	return ddl.Right{Role: r.Role, Column: r.Column, Privilege: r.Privilege, Option: r.Option}
}

var defaultKinds = map[string]string{"TABLES": "r", "SEQUENCES": "S", "FUNCTIONS": "f", "TYPES": "T", "SCHEMAS": "n"}

// decides reports whether a grant bears on a right of its holder's, and if so whether it would change it.
func (g *landingGrant) decides(r regrant) (bears, changes bool) {
	if r.Kind != defaultKinds[g.Defaults] || g.Defaults != "" && r.Maker != g.maker {
		return false, false
	}
	if r.Privilege == anyRight {
		return false, false
	}
	bears, gives := g.Decides(r.right(), r.Holds)
	return bears, gives != r.Holds
}

func (g *landingGrant) label() string {
	if g.Defaults == "" {
		noun, name, _ := strings.Cut(g.on, " ")
		return strings.ToLower(noun) + " " + name
	} else if g.Part.Schema == "" {
		return "new " + strings.ToLower(g.Defaults)
	}
	return "new " + strings.ToLower(g.Defaults) + " in schema " + g.Part.Schema
}

// checkGrants reports those that conflict, and returns what the choices leave of them.
// had are the source's other grants: what main has from those, it has not changed behind the source's back.
func (gr *granting) checkGrants(ctx context.Context, merged *schema.Catalog, landing []*landingGrant, had []schema.Grant) ([]*landingGrant, error) {
	earlier, _, err := gr.locate(ctx, merged, had)
	if err != nil {
		return nil, err
	}
	if landing, err = gr.checkKnown(ctx, landing); err != nil {
		return nil, err
	}
	byHolder := map[[2]uint32][]*landingGrant{}
	for _, g := range slices.Concat(earlier, landing) {
		byHolder[g.holder.number()] = append(byHolder[g.holder.number()], g)
	}
	type party struct {
		holder [2]uint32
		role   string
	}
	declined := map[party]bool{}
	for _, g := range landing {
		if g.made || g.Birth != nil && !g.Remakes() {
			continue
		}
		changed, err := gr.regranted(ctx, g)
		if err != nil {
			return nil, err
		}
		if slices.Contains(changed, regrant{Privilege: anyRight}) && g.Birth == nil {
			changed = append(changed, gr.alterable(g)...)
		}
		all := byHolder[g.holder.number()]
		own := slices.IndexFunc(all, func(other *landingGrant) bool { return !slices.Contains(earlier, other) })
		changed = slices.DeleteFunc(changed, func(r regrant) bool {
			last := lastWord(all[:own], r)
			if r.Kind != "" && g.Remakes() {
				last = lastWord(slices.DeleteFunc(slices.Clone(earlier), func(d *landingGrant) bool { return d.holder.oid != g.holder.oid }), r)
			}
			if last == nil {
				return gr.remadeBefore(g) && (!r.Holds || r.Kind == "" && r.Role == gr.makers.of(0).role)
			}
			_, changes := last.decides(r)
			return !changes
		})
		if g.Remakes() {
			if err := gr.checkRemade(ctx, merged, g, len(changed) > 0); err != nil {
				return nil, err
			}
			continue
		}
		for _, r := range changed {
			if _, changes := g.decides(r); !changes || lastWord(all[own:], r) != g {
				continue
			}
			key, role := "rights of "+cmp.Or(r.Role, "PUBLIC")+" on "+g.label(), r.Role
			if g.GivesAway {
				key, role = "owner of "+g.label(), ddl.OwnRole
			}
			side := gr.choose(key, "the source would undo what main has changed here since; take theirs to leave it as main has it, or ours to repeat the source's change", true)
			declined[party{g.holder.number(), role}] = side == branch.Theirs
		}
	}
	return slices.DeleteFunc(landing, func(g *landingGrant) bool {
		if g.GivesAway {
			return declined[party{g.holder.number(), ddl.OwnRole}] || !gr.mayKeep(g)
		}
		g.Roles = slices.DeleteFunc(slices.Clone(g.Roles), func(role string) bool { return declined[party{g.holder.number(), role}] })
		return g.Birth == nil && len(g.Roles) == 0
	}), nil
}

// alterable returns the rights that a grant may change: all that are held on its object, and those that it names and are not.
func (gr *granting) alterable(g *landingGrant) []regrant {
	all := []regrant{{Role: g.holder.Owner, Privilege: ddl.Ownership, Holds: true}}
	for _, p := range privilegesOf(&g.holder.Rights) {
		column, _ := gr.spellColumn(g.id, p.column)
		r := regrant{Role: strings.Replace(p.grantee, theOwner, g.holder.Owner, 1), Privilege: privilegeNames[p.letter], Option: p.option, Holds: true}
		if column != "" {
			r.Column = schema.Unquote(column[len(" (") : len(column)-1])
		}
		all = append(all, r)
	}
	for _, n := range g.namedRights() {
		if r := (regrant{Column: n.Column, Role: n.Role, Privilege: n.Privilege, Option: n.Option}); !slices.ContainsFunc(all, func(held regrant) bool { return held.right() == r.right() }) {
			all = append(all, r)
		}
	}
	return all
}

// remadeBefore reports whether a schema that is made again is one whose making the source has landed. That took main's old rights, and gave it an owner.
func (gr *granting) remadeBefore(g *landingGrant) bool {
	return g.Remakes() && g.Serial == 0 && slices.ContainsFunc(gr.agreed.Grants, func(had schema.Grant) bool {
		return had.Birth != nil && had.Serial == 0 && *had.Part == *g.Part
	})
}

func lastWord(grants []*landingGrant, r regrant) *landingGrant {
	for _, g := range slices.Backward(grants) {
		if bears, _ := g.decides(r); bears {
			return g
		}
	}
	return nil
}

// regranted returns what main has changed on a grant's holder. A schema that is made again also loses its default privileges.
func (gr *granting) regranted(ctx context.Context, g *landingGrant) ([]regrant, error) {
	catalogs := []uint32{g.holder.catalog}
	if g.Remakes() && g.holder.catalog == pgNamespace {
		catalogs = append(catalogs, pgDefaultACL)
	}
	return gr.changedRights(ctx, g.holder.oid, g.Seen, catalogs...)
}

func (tx *transaction) changedRights(ctx context.Context, oid uint32, since string, catalogs ...uint32) ([]regrant, error) {
	result, _ := tx.conn.Query(ctx, `SELECT r.* FROM unnest($1::oid[]) catalog, tine.rights_changed(catalog, $2, $3::text::pg_snapshot) r`, catalogs, oid, since)
	return pgx.CollectRows(result, pgx.RowToStructByPos[regrant])
}

// checkSucceeded asks about each object whose name goes to a new one, if main has changed its rights since that one's maker last saw main.
func (st *staging) checkSucceeded(ctx context.Context, merged *schema.Catalog, found holders) error {
	successors := ddl.Successors(st.found, merged)
	for _, serial := range slices.Sorted(maps.Keys(successors)) {
		h, next := found[branch.Holder{Serial: serial}], successors[serial]
		if h == nil || st.plan.Undo != nil {
			continue
		}
		seen := st.ours.Seen
		var said []ddl.RightsChange
		for _, g := range slices.Concat(st.agreed.Grants, st.ours.Grants) {
			if g.ID == next.Serial() {
				seen = g.Seen
			} else if (g.Serial == serial || g.Serial == next.Serial()) && g.Part == nil {
				said = append(said, ddl.ReadGrant(g).As(h.Owner))
			}
		}
		changed, err := st.changedRights(ctx, h.oid, cmp.Or(seen, st.sourcesMain()), h.catalog)
		if err != nil {
			return err
		}
		given := slices.ContainsFunc(said, func(c ddl.RightsChange) bool { return c.GivesAway && c.Roles[0] == h.Owner })
		if slices.ContainsFunc(changed, func(r regrant) bool {
			bears, gives := ddl.LastWord(said, r.right(), r.Holds)
			isOwners := r.Role == h.Owner || slices.Contains(changed, regrant{Role: r.Role, Privilege: ddl.Ownership})
			return (!bears || gives != r.Holds) && (!given || !isOwners)
		}) {
			st.choose("rights on "+strings.ToLower(h.noun)+" "+next.Display(),
				"the source has put a new object in its place, and main has changed the old one's rights since; take ours to land the new one without that change", false)
		}
	}
	return nil
}

// mayKeep asks about OWNER TO CURRENT_USER, where the object's owner and its schema's maker are two roles that it could mean.
func (gr *granting) mayKeep(g *landingGrant) bool {
	if ddl.ReadGrant(g.Grant).Roles[0] != ddl.OwnRole || g.made || g.holder.Owner == g.maker {
		return true
	}
	detail := fmt.Sprintf("the source gives it to the branch's own role; take theirs to leave it with %s, or ours to give it to %s", g.holder.Owner, g.maker)
	g.Roles = []string{g.maker}
	return gr.choose("owner of "+g.label(), detail, true) == branch.Ours
}

// checkRemade refuses to take main's schema or partition for the source's new one, if that would lose or keep more than its rights as the source saw them.
func (gr *granting) checkRemade(ctx context.Context, merged *schema.Catalog, g *landingGrant, regranted bool) error {
	if regranted {
		gr.choose(g.label(), "the source has dropped it and made it again, and main has changed its rights since; take ours to discard those too", false)
	}
	if g.holder.catalog == pgNamespace {
		if names := ddl.Strays(gr.ours, merged, g.Part.Schema); names != nil {
			gr.choose(g.label(), "the source has dropped it and made it again, and main has made "+names[0]+" in it since; take ours to keep that in the new one", false)
		}
		return nil
	}
	keeps, err := ask.One[bool](ctx, gr.conn, `SELECT relrowsecurity OR relforcerowsecurity OR relhasrules OR EXISTS (SELECT FROM pg_policy WHERE polrelid = c.oid)
		OR EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = c.oid) FROM pg_class c WHERE oid = $1`, g.holder.oid)
	if keeps {
		gr.choose(g.label(), "the source has dropped this partition and made it again, and main's has row security, rules or a place in a publication; take ours to keep those", false)
	}
	return err
}

// checkKnown asks once about all the grants on main's own objects whose authors saw main before its rights were noted.
func (gr *granting) checkKnown(ctx context.Context, landing []*landingGrant) (_ []*landingGrant, err error) {
	known := map[string]bool{}
	isBlind := func(g *landingGrant) bool { return !g.made && (g.Birth == nil || g.Remakes()) && !known[g.Seen] }
	for _, g := range landing {
		if _, asked := known[g.Seen]; !asked && isBlind(g) {
			if known[g.Seen], err = ask.One[bool](ctx, gr.conn, `SELECT tine.rights_known($1::text::pg_snapshot)`, g.Seen); err != nil {
				return nil, err
			}
		}
	}
	const detail = "the source was forked under an earlier release of Tine or of PostgreSQL, so the merge cannot tell whether main has changed the same rights since; " +
		"take ours to repeat its changes of rights all the same, or theirs to repeat only those on what it makes"
	if slices.ContainsFunc(landing, isBlind) && gr.choose("privileges", detail, true) == branch.Theirs {
		landing = slices.DeleteFunc(landing, isBlind)
	}
	return landing, nil
}

// checkOlderRecords asks about what a release before format 9 recorded by name, or not at all.
func (st *staging) checkOlderRecords(ctx context.Context, merged *schema.Catalog, grants []schema.Grant) error {
	for _, g := range grants {
		switch statement := ddl.SpellGrant(merged, g); {
		case g.Follows || st.excluded[g.Serial]:
		case statement == "":
			st.choose(g.Before+" "+g.Part.Display()+" "+g.After,
				"an earlier release recorded this by a name that is gone; take ours to leave it out, and run it again in the source if its object has a new name", false)
		case !ddl.KeepsPart(st.agreed, st.ours, g.ID):
			st.choose(statement, "an earlier release recorded this by a name that the source may have given to something else since; take ours to go by that name", false)
		case !ddl.KeepsColumns(st.agreed, merged, g):
			st.choose(statement, "an earlier release recorded its columns by name, and they may have been renamed since; take ours to go by the names that they have now", false)
		}
	}
	remade := ddl.MaybeRemade(st.agreed, st.ours)
	if remade == nil || st.plan.Undo != nil {
		return nil
	}
	known, err := ask.One[bool](ctx, st.conn, `SELECT tine.rights_known($1::text::pg_snapshot)`, st.sourcesMain())
	for _, name := range remade {
		if err == nil && !known {
			st.choose(name, "the source may have dropped it and made it again under an earlier release, which did not record that; take ours to keep main's, with its owner and privileges", false)
		}
	}
	return err
}

// checkWithdrawn asks about the grants that main has had from the source, and that the source has reverted since.
func (st *staging) checkWithdrawn(merged *schema.Catalog) {
	if st.plan.Undo != nil {
		return
	}
	for _, g := range ddl.FollowGrants(ddl.Withdrawn(st.agreed, st.ours), st.ours, merged) {
		if statement := ddl.SpellGrant(merged, g); statement != "" && !st.excluded[g.Serial] {
			st.choose(statement, "the source has reverted this since it landed, which a merge cannot repeat; take ours to land the rest, and undo it on main yourself", false)
		}
	}
}
