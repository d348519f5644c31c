package land

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A merge into main repeats its source's grants last, in their order, so PostgreSQL works out what they come to.
// It finds each one's object first, and asks about those that would undo what main has done since: see grants_conflicts.go.

// A landingGrant is one of the source's grants, on one of main's objects. Default privileges are on a holder of their own.
type landingGrant struct {
	schema.Grant
	ddl.RightsChange
	id      branch.Holder
	holder  *holder
	on      string // as a statement names it
	maker   string // of its schema, or the role whose default privileges it changes
	made    bool   // by this merge
	empties bool   // it stands for the drop of a schema that is made again, which takes its default privileges
}

// granting is the state of that step.
type granting struct {
	*staging
	found   holders // before the merge
	now     holders // before its grants
	numbers map[[2]uint32]branch.Holder
	old     map[[2]uint32]bool // the catalogs and OIDs of what main had before the merge
}

// The OIDs of PostgreSQL's catalogs.
const pgDefaultACL, pgType, pgProc, pgClass, pgNamespace = 826, 1247, 1255, 1259, 2615

// grant repeats the source's grants and changes of owner, and adds their objects to granted. found has main's rights from before the merge.
func (st *staging) grant(ctx context.Context, merged *schema.Catalog, found holders, granted map[uint32]bool) error {
	grants, err := st.unreceived(ctx, merged)
	if err != nil {
		return err
	}
	st.checkWithdrawn(merged)
	if err := st.checkOlderRecords(ctx, merged, grants); err != nil || len(grants) == 0 || len(st.Conflicts) > 0 {
		return err
	}
	if ddl.Stated(grants) != nil { // an engineer's GRANT takes no other lock
		if _, err := st.conn.Exec(ctx, `SELECT pg_advisory_xact_lock(tine.grants_lock())`); err != nil {
			return err
		}
	}
	gr := &granting{staging: st, found: found, numbers: map[[2]uint32]branch.Holder{}, old: found.numbers()}
	if gr.now, err = st.readRights(ctx); err != nil {
		return err
	}
	for id, h := range gr.now {
		gr.numbers[h.number()] = id
	}
	landing, lost, err := gr.locate(ctx, merged, grants)
	for _, g := range lost {
		gr.refuse("", ddl.SpellGrant(merged, g), "the merge cannot find its object on main; make this change on main yourself")
	}
	if err != nil || lost != nil {
		return err
	}
	if landing, err = gr.checkGrants(ctx, merged, landing, st.earlierGrants(merged, grants)); err != nil || len(st.Conflicts) > 0 {
		return err
	}
	for _, g := range gr.withBirthsInPlace(landing) {
		if g.empties {
			granted[g.holder.oid] = true
		}
		gr.noteOwnEvents(g)
		if err := gr.repeat(ctx, g); err != nil || len(st.Conflicts) > 0 {
			return err
		}
	}
	after, err := st.readRights(ctx)
	if err != nil {
		return err
	}
	for id, now := range after {
		if gr.now[id] != nil && !reflect.DeepEqual(gr.now[id].Rights, now.Rights) {
			granted[now.oid] = true
		}
	}
	return st.closeCells(ctx)
}

// earlierGrants returns the source's that main has had and that are not landing, in merged's names. It has those on a schema or partition that it has since made again.
func (tx *transaction) earlierGrants(merged *schema.Catalog, landing []schema.Grant) (earlier []schema.Grant) {
	known := map[uint32]bool{}
	for _, g := range landing {
		known[g.ID] = true
	}
	for _, c := range []*schema.Catalog{tx.agreed, tx.ours} {
		for _, g := range ddl.FollowGrants(ddl.Stated(c.Grants), c, merged) {
			if !known[g.ID] && tx.received[g.ID] {
				earlier, known[g.ID] = append(earlier, g), true
			}
		}
	}
	return earlier
}

// locate finds the objects of merged's grants on main, which has merged's names by now.
func (gr *granting) locate(ctx context.Context, merged *schema.Catalog, grants []schema.Grant) (located []*landingGrant, lost []schema.Grant, err error) {
	for _, g := range grants {
		if gr.excluded[g.Serial] || !g.Follows && ddl.SpellGrant(merged, g) == "" { // see checkOlderRecords
			continue
		}
		l := &landingGrant{Grant: g, RightsChange: ddl.ReadGrant(g)}
		l.Seen = cmp.Or(g.Seen, gr.sourcesMain())
		on, oid := ddl.GrantedOn(gr.theirs, g)
		catalog := cmp.Or(map[string]uint32{"ROUTINE": pgProc, "TYPE": pgType}[strings.Split(on, " ")[0]], pgClass)
		if g.Serial == 0 && on != "" {
			if oid, err = ask.One[uint32](ctx, gr.conn, `SELECT oid FROM pg_namespace WHERE nspname = $1`, g.Part.Schema); err != nil {
				return nil, nil, err
			}
			catalog = pgNamespace
		}
		switch {
		case g.Defaults != "" && (on != "" || g.Part.Schema == ""):
			l.holder, l.maker = &holder{catalog: pgDefaultACL, oid: oid}, cmp.Or(g.Maker, gr.makers.of(oid).role)
			l.RightsChange, l.made = l.As(gr.makers.of(oid).role), oid != 0 && !gr.old[[2]uint32{pgNamespace, oid}]
			located = append(located, l)
		case g.Members != "" && on != "":
			members, err := gr.locateMembers(ctx, l, oid)
			if err != nil {
				return nil, nil, err
			}
			located = append(located, members...)
		case gr.place(l, on, catalog, oid):
			located = append(located, l)
		case g.Birth == nil:
			lost = append(lost, g)
		}
	}
	return located, lost, nil
}

// place reports whether main has the object. The branch's role stands for its owner.
func (gr *granting) place(l *landingGrant, on string, catalog, oid uint32) (found bool) {
	l.id, found = gr.numbers[[2]uint32{catalog, oid}]
	if found {
		l.holder, l.on = gr.now[l.id], on
		l.maker, l.made = gr.makers.of(l.holder.home).role, !gr.old[l.holder.number()]
		l.RightsChange = l.As(l.holder.Owner)
	}
	return found
}

// locateMembers returns a grant for each of the extensions' objects that the schema's maker may grant on. PostgreSQL would pass over the others too.
func (gr *granting) locateMembers(ctx context.Context, all *landingGrant, home uint32) (located []*landingGrant, err error) {
	var catalog, oid uint32
	var on string
	result, _ := gr.conn.Query(ctx, script("members"), home, all.Members, all.Extensions, gr.makers.of(home).role)
	_, err = pgx.ForEachRow(result, []any{&catalog, &oid, &on}, func() error {
		if l := *all; gr.place(&l, on, catalog, oid) {
			located = append(located, &l)
		}
		return nil
	})
	return located, err
}

// withBirthsInPlace leaves one birth for each object that this merge has made or leaves in the place of a new one. Those that
// no grant of the source's came before go first, after the schemas that are made again, whose default privileges must be gone by then.
func (gr *granting) withBirthsInPlace(landing []*landingGrant) []*landingGrant {
	var schemas, early, rest []*landingGrant
	born, emptied := map[*holder]bool{}, map[uint32]string{}
	for _, g := range landing {
		switch {
		case g.Birth == nil:
			rest = append(rest, g)
			continue
		case born[g.holder] || !g.made && !g.Remakes():
		case g.Birth.Earlier:
			early = append(early, g)
		case g.Remakes() && g.holder.catalog == pgNamespace:
			emptied[g.holder.oid] = g.Part.Schema
			schemas, rest = append(schemas, &landingGrant{holder: g.holder, empties: true}), append(rest, g)
		default:
			rest = append(rest, g)
		}
		born[g.holder] = true
	}
	for _, id := range slices.SortedFunc(maps.Keys(gr.now), compareHolders) {
		if h := gr.now[id]; emptied[h.home] != "" && h.catalog != pgNamespace && !born[h] && !gr.old[h.number()] {
			early = append(early, &landingGrant{Grant: schema.Grant{Birth: &schema.Birth{In: emptied[h.home]}}, id: id, holder: h, made: true})
		}
	}
	return slices.Concat(schemas, early, rest)
}

func (gr *granting) repeat(ctx context.Context, g *landingGrant) error {
	if g.holder.noun == "SEQUENCE" && g.Privileges != nil { // PostgreSQL passes over the rest, in a statement that names tables too
		g.Privileges = slices.DeleteFunc(slices.Clone(g.Privileges), func(p ddl.Privilege) bool {
			return !slices.Contains([]string{"ALL", "USAGE", "SELECT", "UPDATE"}, p.Name)
		})
		if len(g.Privileges) == 0 {
			return nil
		}
	}
	before, after := g.Around()
	switch {
	case g.Birth != nil:
		return gr.giveBirthrights(ctx, g)
	case g.empties:
		return gr.dropDefaults(ctx, g.holder)
	case g.Defaults != "":
		role := gr.makers.of(g.holder.oid).role
		if err := gr.vetDefaults(ctx, role, g.Grant); err != nil || len(gr.Conflicts) > 0 {
			return err
		}
		record := g.Grant
		record.Before, record.After, gr.defaultsChanged = before, after, true
		return gr.runDDL(ctx, role, ddl.SpellGrant(gr.theirs, record))
	case g.Maker != "" && g.Maker != g.holder.Owner: // an earlier release's, for an object that another role has made
		return nil
	}
	role, err := ask.One[string](ctx, gr.conn, script("grantor"), g.holder.catalog, g.holder.oid, g.maker, g.GivesAway)
	if err != nil {
		return err
	}
	gr.named = append(gr.named, g.namedRights()...)
	return gr.runDDL(ctx, role, before+" "+g.on+" "+after)
}

// sourcesMain returns the snapshot of main from which the source was forked, or which it offers if it is main.
func (of *offer) sourcesMain() string {
	return lineage.Of(of.plan.Source, of.plan.Layers[0]).Main().Snapshot()
}

// unreceived leaves out the grants that main has had from any branch. Its own schema has no record of them. A merge may have left out those of a
// branch's ancestors, and those on a definition that lands only now.
func (tx *transaction) unreceived(ctx context.Context, merged *schema.Catalog) ([]schema.Grant, error) {
	if len(merged.Grants) == 0 {
		return nil, nil
	}
	settled, err := tx.grantsMadeIn(ctx, tx.plan.Received.Stretches().Union(tx.plan.Theirs.Any))
	tx.received = settled
	if err == nil && tx.plan.Since != nil { // which Received has too
		tx.received, err = tx.grantsMadeIn(ctx, tx.plan.Theirs.Any)
	}
	if err != nil {
		return nil, err
	}
	lacking := ddl.Lacking(tx.found, merged)
	return ddl.WithSequels(merged.Grants, func(g schema.Grant) bool {
		return !settled[g.ID] && !settled[g.With] || tx.agreement.brought[g.Serial] || lacking(g)
	}), nil
}

// grantsMadeIn returns the ids of those that some branches had made or taken by some cuts, and had not inherited.
func (of *offer) grantsMadeIn(ctx context.Context, stretches branch.Stretches) (map[uint32]bool, error) {
	main, made := lineage.Of(of.plan.Source, of.plan.Layers[0]).Main(), map[uint32]bool{}
	for _, stretch := range stretches {
		if stretch.Branch == branch.Main {
			continue
		}
		own := *stretch.Through
		own.Rows.Marker = 0 // these layers lack its ancestors, so what they show must not be remembered as its schema
		had, err := of.CatalogAt(ctx, lineage.Layers{{Branch: stretch.Branch, Cut: &own}, main})
		if err != nil {
			return nil, err
		}
		inherited := map[uint32]bool{}
		if len(had.Grants) > 0 && had.Series.Owner == uint64(stretch.Branch) {
			if from, err := of.CatalogOf(ctx, had.Series.From); err == nil {
				inherited = ddl.IDsOf(from.Grants)
			} else if !errors.Is(err, branch.ErrDiscarded) { // as one of main's may be
				return nil, err
			}
		}
		for _, g := range had.Grants {
			made[g.ID] = made[g.ID] || !inherited[g.ID]
		}
	}
	return made, nil
}
