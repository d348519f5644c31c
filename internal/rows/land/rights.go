package land

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Descriptions hold no owners or privileges. A branch records its grants, which a merge into main repeats.
// That merge notes the rights which it has changed, or dropped with their object, for its revert to put back.

// A holder is one of main's objects, and its rights.
type holder struct {
	noun         string // as GRANT and ALTER call it
	catalog, oid uint32
	branch.Rights
}

type holders map[branch.Holder]*holder

// find returns an object that had this id in another reading. A rename or an attach changes that, but not its OID.
func (all holders) find(id branch.Holder, other *holder) *holder {
	if all[id] != nil && (id.Serial != 0 || all[id].oid == other.oid) {
		return all[id]
	}
	for _, h := range all {
		if h.catalog == other.catalog && h.oid == other.oid {
			return h
		}
	}
	return all[id]
}

func (tx *transaction) readRights(ctx context.Context) (holders, error) {
	all := holders{}
	var id branch.Holder
	var h holder
	result, _ := tx.conn.Query(ctx, script("rights"))
	_, err := pgx.ForEachRow(result, []any{&id.Serial, &id.Name, &h.noun, &h.catalog, &h.oid, &h.Owner, &h.ACL, &h.Columns}, func() error {
		all[id], h = new(h), holder{}
		return nil
	})
	return all, err
}

// readLosing is readRights, with what else goes with the tables that merged lacks.
func (tx *transaction) readLosing(ctx context.Context, merged *schema.Catalog) (holders, error) {
	all, err := tx.readRights(ctx)
	var going []uint32
	for _, table := range tx.found.Tables {
		if schema.Counterpart(merged.Tables, table) == nil {
			for _, p := range table.Parts() {
				going = append(going, p.OID)
			}
		}
	}
	if err != nil || going == nil {
		return all, err
	}
	relations := map[uint32]*holder{}
	for _, h := range all {
		if h.noun == "TABLE" {
			relations[h.oid] = h
		}
	}
	var oid uint32
	var more branch.Rights
	result, _ := tx.conn.Query(ctx, script("undescribed"), going)
	_, err = pgx.ForEachRow(result, []any{&oid, &more.Publications, &more.Trimmings}, func() error {
		if h := relations[oid]; h != nil {
			h.Publications, h.Trimmings = more.Publications, more.Trimmings
		}
		more = branch.Rights{}
		return nil
	})
	return all, err
}

// noteRights records how the merge has changed those that main had before it. Any difference that it did not make is an engineer's.
func (st *staging) noteRights(ctx context.Context, before holders, granted map[uint32]bool) error {
	if st.plan.ID == 0 {
		return nil
	}
	after, err := st.readRights(ctx)
	if err != nil {
		return err
	}
	st.Written.HasRights, st.Written.Defaults = true, st.defaultsChanged
	for _, id := range slices.SortedFunc(maps.Keys(before), compareHolders) {
		was, now := before[id], after.find(id, before[id])
		if now == nil {
			st.Written.Rights = append(st.Written.Rights, branch.Regrant{Holder: id, Before: was.Rights})
		} else if !reflect.DeepEqual(was.Rights, now.Rights) && (granted[now.oid] || was.oid != now.oid || lostColumn(was, now)) {
			st.Written.Rights = append(st.Written.Rights, branch.Regrant{Holder: id, Before: was.Rights, After: &now.Rights, OID: now.oid})
		}
	}
	return nil
}

func lostColumn(was, now *holder) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(was.Columns)), func(id string) bool { return now.Columns[id] == nil })
}

func compareHolders(a, b branch.Holder) int {
	return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Name, b.Name))
}

// grant repeats the source's grants and changes of owner, and adds their objects to granted.
// One on a relation runs as its owner, since another's would only draw a warning.
func (st *staging) grant(ctx context.Context, owner string, grants []schema.Grant, granted map[uint32]bool) error {
	grants, err := st.unreceived(ctx, grants)
	if err != nil || len(grants) == 0 {
		return err
	}
	before, err := st.readRights(ctx)
	if err != nil {
		return err
	}
	for _, g := range grants {
		statement, oid := ddl.SpellGrant(st.theirs, g)
		if statement == "" || st.excluded[g.Serial] {
			continue
		}
		grantor, err := ask.One[string](ctx, st.conn, `SELECT coalesce((SELECT pg_get_userbyid(relowner) FROM pg_class WHERE oid = $1), $2)`, oid, owner)
		if err != nil {
			return err
		}
		if g.Maker != "" && g.Defaults == "" && g.Maker != owner { // another role has made the object
			continue
		}
		if g.Defaults != "" {
			if err := st.vetDefaults(ctx, grantor, g); err != nil || len(st.Conflicts) > 0 {
				return err
			}
		}
		if _, err := st.confine(ctx, grantor, kindDDL, statement); err != nil {
			return err
		}
		if g.Defaults != "" {
			st.defaultsChanged = true
		}
	}
	after, err := st.readRights(ctx)
	if err != nil {
		return err
	}
	for id, now := range after {
		if before[id] != nil && !reflect.DeepEqual(before[id].Rights, now.Rights) {
			granted[now.oid] = true
		}
	}
	return st.closeCells(ctx)
}

// vetDefaults refuses default privileges that would reach further than the owner's own objects, and those of its roles.
func (st *staging) vetDefaults(ctx context.Context, owner string, g schema.Grant) error {
	maker := cmp.Or(g.Maker, owner)
	member, err := ask.One[bool](ctx, st.conn, script("memberships")+`SELECT $2::name IN (SELECT pg_get_userbyid(role) FROM memberships)`, owner, maker)
	if err != nil {
		return err
	}
	own, err := ask.One[bool](ctx, st.conn, makesOwnObjects, maker)
	switch {
	case err != nil:
	case own && g.Part.Schema == "":
		st.refuse("", "default privileges", "those of role "+maker+" for all schemas would reach Tine's own objects; use IN SCHEMA, or make this change on main yourself")
	case !member:
		st.refuse("", "default privileges", "the tables' owner "+owner+" has not been made a member of role "+maker+"; make this change on main yourself")
	}
	return err
}

// makesOwnObjects asks whether Tine makes its tables, schemas and functions as a role.
const makesOwnObjects = `SELECT $1::name IN (session_user, pg_get_userbyid(nspowner)) OR starts_with($1::name, 'tine_branch') FROM pg_namespace WHERE nspname = 'tine'`

// unreceived leaves out the grants that main has had from any branch. Its own schema has no record of them.
func (of *offer) unreceived(ctx context.Context, grants []schema.Grant) ([]schema.Grant, error) {
	main := lineage.Of(of.plan.Source, of.plan.Layers[0]).Main()
	for _, stretch := range of.plan.Received.Stretches().Union(of.plan.Theirs.Any) {
		id, cut := stretch.Branch, stretch.Through
		if len(grants) == 0 || id == branch.Main {
			continue
		}
		own := *cut
		own.Rows.Marker = 0 // these layers lack its ancestors, so what they show must not be remembered as its schema
		had, err := of.CatalogAt(ctx, lineage.Layers{{Branch: id, Cut: &own}, main})
		if err != nil {
			return nil, err
		}
		grants = slices.DeleteFunc(slices.Clone(grants), func(g schema.Grant) bool {
			return slices.ContainsFunc(had.Grants, func(other schema.Grant) bool { return other.ID == g.ID })
		})
	}
	return grants, nil
}
