package land

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// regrants returns what the merge that is being reverted, if any, did to rights.
func (of *offer) regrants() []branch.Regrant {
	if of.plan.Undo == nil {
		return nil
	}
	return of.plan.Undo.Rows.Rights
}

// rightsUnknown reports whether this is the revert of a merge that may have changed rights on main, and noted none.
func (of *offer) rightsUnknown() bool {
	undo := of.plan.Undo
	return undo != nil && of.target.IsMainNow() && undo.Rows.Generation != "" && !undo.Rows.HasRights
}

func (st *staging) checkRightsKnown() {
	if undo := st.plan.Undo; undo != nil && undo.Rows.Defaults {
		st.choose("default privileges", "a revert cannot undo the merge's ALTER DEFAULT PRIVILEGES; take ours to revert the rest, and undo that on main yourself", false)
	}
	if st.rightsUnknown() {
		st.choose("privileges", "the release that made this merge did not note its grants and changes of owner; take ours to revert the rest, and undo any of those on main yourself", false)
	}
}

// restoreTrimmings brings back the rules of what has been made again, and the policies and statistics of such partitions.
func (tx *transaction) restoreTrimmings(ctx context.Context, owner string, found holders) error {
	if tx.plan.Undo == nil {
		return nil
	}
	statements := ddl.LostTrimmings(tx.ours, tx.agreed, tx.found, tx.theirs)
	now, err := tx.readRights(ctx)
	if err != nil {
		return err
	}
	for _, r := range tx.regrants() {
		if r.After == nil && found[r.Holder] == nil && now[r.Holder] != nil {
			statements = append(statements, ddl.Restorable(r.Before.Trimmings)...)
		}
	}
	return tx.change(ctx, owner, statements)
}

// A goal is the rights that an object is to have.
type goal struct {
	id           branch.Holder
	owner        string
	privileges   []privilege
	publications map[string]string
	defaults     []branch.DefaultPrivilege // to grant
	oldDefaults  []branch.DefaultPrivilege // to revoke
}

// restoreRights undoes what a reverted merge did to rights, and gives back their own to objects and columns that have
// been made again. found has those from the start of this merge. It adds the objects that it changes to granted.
func (st *staging) restoreRights(ctx context.Context, found holders, granted map[uint32]bool) error {
	if st.plan.Undo == nil && len(st.remade) == 0 {
		return nil
	}
	now, err := st.readRights(ctx)
	if err != nil {
		return err
	}
	var goals []goal
	old := found.numbers()
	for _, id := range slices.SortedFunc(maps.Keys(now), compareHolders) {
		g, err := st.goalFor(ctx, id, found.find(id, now[id]), now[id])
		if err != nil {
			return err
		} else if g != nil {
			goals, granted[now[id].oid] = append(goals, *g), true
			if !old[now[id].number()] {
				st.named = append(st.named, namedRight{Catalog: now[id].catalog, Object: now[id].oid, Kind: "r", Privilege: anyRight})
			}
		}
	}
	if len(st.Conflicts) > 0 || goals == nil {
		return nil
	}
	// A table takes its sequences to a new owner, and their privileges are rewritten. So each step looks again.
	for _, step := range []func(context.Context, goal, *holder) error{st.giveTable, st.give, st.revoke, st.regrant} {
		for _, g := range goals {
			if err := step(ctx, g, now[g.id]); err != nil {
				return err
			}
		}
		if now, err = st.readRights(ctx); err != nil {
			return err
		}
	}
	for _, g := range goals {
		if has := privilegesOf(&now[g.id].Rights); len(without(has, g.privileges))+len(without(g.privileges, has)) > 0 {
			name, err := st.spellHolder(ctx, now[g.id])
			if err != nil {
				return err
			}
			st.refuse("", strings.ToLower(now[g.id].noun)+" "+name, "its privileges cannot be put back, because one role has passed them on to another; change those on main first")
		}
	}
	return st.closeCells(ctx)
}

// goalFor returns nil if an object's rights are to stay as they are. found is nil if this merge has made it.
func (st *staging) goalFor(ctx context.Context, id branch.Holder, found, now *holder) (*goal, error) {
	regrants := st.regrants()
	i := slices.IndexFunc(regrants, func(r branch.Regrant) bool { return r.Holder == id || r.Holder.Serial == 0 && r.OID == now.oid })
	unnoted := found == nil && st.plan.Undo != nil && !st.plan.Undo.Rows.HasRights
	if st.leftOut(id, now) || i < 0 && !unnoted && (found == nil || !st.remakes(id, now)) {
		return nil, nil
	}
	name, err := st.spellHolder(ctx, now)
	if err != nil {
		return nil, err
	}
	label := strings.ToLower(now.noun) + " " + name
	from := cmp.Or(found, now)
	g := &goal{id: id, owner: from.Owner, privileges: privilegesOf(&from.Rights)}
	switch {
	case unnoted:
		st.choose(label, "the release that made this merge did not keep its owner and privileges; take ours to have it back with none but its new owner's", false)
		g.privileges = slices.DeleteFunc(g.privileges, func(p privilege) bool { return p.grantee != theOwner })
	case i >= 0 && found == nil:
		g.owner, g.privileges, g.publications = regrants[i].Before.Owner, privilegesOf(&regrants[i].Before), regrants[i].Before.Publications
		g.defaults = slices.Clone(regrants[i].Before.Defaults)
	case i >= 0 && regrants[i].After != nil:
		st.Schema++
		before, after := &regrants[i].Before, regrants[i].After
		had, got := privilegesOf(before), privilegesOf(after)
		g.defaults, g.oldDefaults = without(before.Defaults, after.Defaults), without(after.Defaults, before.Defaults)
		g.oldDefaults = without(g.oldDefaults, without(g.oldDefaults, found.Defaults)) // as far as they are still there
		back, err := st.unrevoked(ctx, id, found, label, without(without(had, got), g.privileges))
		if err != nil {
			return nil, err
		}
		g.privileges = append(without(g.privileges, without(got, had)), back...)
		if before.Owner != after.Owner && found.Owner != before.Owner &&
			(found.Owner == after.Owner || st.choose(label, "the merge changed its owner, and it has been given to "+found.Owner+" since", true) == branch.Ours) {
			g.owner = before.Owner
		}
	}
	return g, st.settleGoal(ctx, g, now, label)
}

// unrevoked returns the privileges that a revert may give back. It asks about each role that has been denied one again since the merge.
func (st *staging) unrevoked(ctx context.Context, id branch.Holder, h *holder, label string, lost []privilege) ([]privilege, error) {
	if len(lost) == 0 {
		return nil, nil
	}
	changed, err := st.changedRights(ctx, h.oid, lineage.At(st.plan.Base).Main().Snapshot(), h.catalog)
	declined := map[string]bool{}
	for _, p := range lost {
		column, _ := st.spellColumn(id, p.column)
		if slices.ContainsFunc(changed, func(r regrant) bool {
			reaches := r.Column == "" || column == " ("+schema.Quote(r.Column)+")"
			return !r.Holds && reaches && r.Role == p.grantee && r.Privilege == privilegeNames[p.letter] && (p.option || !r.Option)
		}) {
			declined[p.grantee] = st.choose("rights of "+cmp.Or(p.grantee, "PUBLIC")+" on "+label,
				"the revert would give back what has been revoked again since; take theirs to leave it as main has it, or ours to give it back", true) == branch.Theirs
		}
	}
	return slices.DeleteFunc(lost, func(p privilege) bool { return declined[p.grantee] }), err
}

// remakes reports whether the merge makes an object again, or columns of it or of the table of which it is a partition.
func (st *staging) remakes(id branch.Holder, h *holder) bool {
	return st.remade[id.Serial] != nil || id.Serial == 0 && slices.ContainsFunc(st.theirs.Tables, func(t *schema.Table) bool {
		return st.remade[t.Serial()] != nil && h.isPartOf(t)
	})
}

func (h *holder) isPartOf(t *schema.Table) bool {
	return slices.ContainsFunc(t.Parts(), func(p schema.Partition) bool { return p.OID == h.oid })
}

// leftOut reports whether an object is an excluded table, or belongs to one.
func (tx *transaction) leftOut(id branch.Holder, h *holder) bool {
	return len(tx.excluded) > 0 && slices.ContainsFunc(tx.theirs.Tables, func(t *schema.Table) bool {
		return tx.excluded[t.Serial()] && (h.isPartOf(t) ||
			slices.ContainsFunc(tx.theirs.Sequences, func(s *schema.Sequence) bool {
				return s.Serial() == id.Serial && s.OwnerTable != nil && *s.OwnerTable == t.Name
			}))
	})
}

// settleGoal spells the privileges as they will read under its owner, and leaves out those of columns and roles that are gone.
func (st *staging) settleGoal(ctx context.Context, g *goal, now *holder, label string) error {
	roles := []string{g.owner}
	for i := range g.privileges {
		for _, role := range []*string{&g.privileges[i].grantee, &g.privileges[i].grantor} {
			if *role == g.owner {
				*role = theOwner
			} else if *role != theOwner && *role != "" {
				roles = append(roles, *role)
			}
		}
	}
	for _, d := range g.defaults {
		roles = append(roles, d.Maker, cmp.Or(d.Grantee, d.Maker))
	}
	gone, err := ask.All[string](ctx, st.conn, `SELECT unnest($1::text[]) EXCEPT SELECT rolname::text FROM pg_roles ORDER BY 1`, roles)
	if len(gone) > 0 {
		st.choose(label, fmt.Sprintf("the role %s has been dropped or renamed since; take ours to restore the other rights", strings.Join(gone, ", ")), false)
	}
	if slices.Contains(gone, g.owner) {
		g.owner = now.Owner
	}
	g.defaults = slices.DeleteFunc(g.defaults, func(d branch.DefaultPrivilege) bool {
		return slices.Contains(gone, d.Maker) || slices.Contains(gone, d.Grantee)
	})
	g.privileges = slices.DeleteFunc(g.privileges, func(p privilege) bool {
		_, exists := st.spellColumn(g.id, p.column)
		return !exists || slices.Contains(gone, p.grantee) || slices.Contains(gone, p.grantor)
	})
	return err
}

// choose reports a conflict that ours settles, or either side, unless the plan has chosen.
func (st *staging) choose(key, detail string, either bool) branch.Side {
	side := st.choices[branch.ConflictID(branch.Schema, "", key, detail)]
	if side != branch.Ours && (side == "" || !either) {
		st.refuse("", key, detail)
	}
	return side
}

func (tx *transaction) spellHolder(ctx context.Context, h *holder) (string, error) {
	return ask.One[string](ctx, tx.conn, `SELECT identity FROM pg_identify_object($1, $2, 0)`, h.catalog, h.oid)
}

// spellColumn returns what follows a privilege's name, unless the object no longer has that column.
func (tx *transaction) spellColumn(id branch.Holder, column string) (string, bool) {
	if column == "" {
		return "", true
	}
	name, exists := strings.CutPrefix(column, "=")
	head := schema.Object{OID: id.Serial}
	if view := schema.Counterpart(tx.theirs.Views, &schema.View{Object: head}); view != nil {
		exists = slices.Contains(view.Columns, name)
	} else if table := schema.Counterpart(tx.theirs.Tables, &schema.Table{Object: head}); table != nil && table.ColumnByID(column) != nil {
		name, exists = table.ColumnByID(column).Name, true
	}
	return " (" + schema.Quote(name) + ")", exists
}

func (tx *transaction) giveTable(ctx context.Context, g goal, h *holder) error {
	if h.noun != "TABLE" {
		return nil
	}
	return tx.give(ctx, g, h)
}

func (tx *transaction) give(ctx context.Context, g goal, h *holder) error {
	if h.Owner == g.owner {
		return nil
	}
	name, err := tx.spellHolder(ctx, h)
	if err != nil {
		return err
	}
	return tx.exec(ctx, []string{"ALTER " + h.noun + " " + name + " OWNER TO " + schema.Quote(g.owner)})
}

func (tx *transaction) revoke(ctx context.Context, g goal, h *holder) error {
	if err := tx.setDefaults(ctx, h, g.oldDefaults, false); err != nil {
		return err
	}
	extra := without(privilegesOf(&h.Rights), g.privileges)
	slices.SortFunc(extra, func(a, b privilege) int { return grantsFirst(b, a) })
	return tx.setPrivileges(ctx, g, h, extra, false)
}

func (tx *transaction) regrant(ctx context.Context, g goal, h *holder) error {
	if err := tx.setDefaults(ctx, h, g.defaults, true); err != nil {
		return err
	}
	lacking := without(g.privileges, privilegesOf(&h.Rights))
	slices.SortFunc(lacking, grantsFirst)
	if err := tx.setPrivileges(ctx, g, h, lacking, true); err != nil || g.publications == nil {
		return err
	}
	name, err := tx.spellHolder(ctx, h)
	if err != nil {
		return err
	}
	publications, err := ask.All[string](ctx, tx.conn, `SELECT pubname::text FROM pg_publication WHERE pubname = ANY ($1)`, slices.Collect(maps.Keys(g.publications)))
	for _, publication := range publications {
		if err := tx.exec(ctx, []string{"ALTER PUBLICATION " + schema.Quote(publication) + " ADD TABLE ONLY " + name + g.publications[publication]}); err != nil {
			return err
		}
	}
	return err
}

// setPrivileges grants or revokes each in its grantor's name. What Tine does counts as the owner's.
func (tx *transaction) setPrivileges(ctx context.Context, g goal, h *holder, privileges []privilege, grant bool) error {
	if len(privileges) == 0 {
		return nil
	}
	name, err := tx.spellHolder(ctx, h)
	for _, p := range privileges {
		if err != nil {
			return err
		}
		column, _ := tx.spellColumn(g.id, p.column)
		statement := p.spell(grant, h.noun+" "+name, column, g.owner)
		if tx.plan.Undo != nil {
			tx.noteEvents(statement)
		}
		if p.grantor == theOwner {
			_, err = tx.conn.Exec(ctx, statement)
		} else {
			_, err = tx.confine(ctx, p.grantor, kindDDL, statement)
		}
	}
	return err
}
