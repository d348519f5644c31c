package land

import (
	"cmp"
	"context"
	"maps"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Descriptions hold no owners or privileges. A branch records its grants, which a merge into main repeats.
// That merge notes the rights which it has changed, or dropped with their object, for its revert to put back.

// A holder is one of main's objects, and its rights.
type holder struct {
	noun         string // as GRANT and ALTER call it
	catalog, oid uint32
	home         uint32 // the OID of its schema, or its own if it is one
	branch.Rights
}

type holders map[branch.Holder]*holder

func (h *holder) number() [2]uint32 { return [2]uint32{h.catalog, h.oid} }

func (all holders) numbers() map[[2]uint32]bool {
	numbers := map[[2]uint32]bool{}
	for _, h := range all {
		numbers[h.number()] = true
	}
	return numbers
}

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
	_, err := pgx.ForEachRow(result, []any{&id.Serial, &id.Name, &h.noun, &h.catalog, &h.oid, &h.home, &h.Owner, &h.ACL, &h.Columns}, func() error {
		all[id], h = new(h), holder{}
		return nil
	})
	return all, err
}

// readLosing is readRights, with what else goes with the tables and schemas that merged lacks.
func (tx *transaction) readLosing(ctx context.Context, merged *schema.Catalog) (holders, error) {
	all, err := tx.readRights(ctx)
	for id, h := range all {
		stays := func(n *schema.Namespace) bool { return n.Name == schema.Unquote(id.Name) || n.OID == h.oid }
		remakes := func(g schema.Grant) bool {
			return g.Remakes() && g.Serial == 0 && g.Part.Schema == schema.Unquote(id.Name)
		}
		restores := func(r branch.Regrant) bool {
			return r.After != nil && r.OID == h.oid && len(r.Before.Defaults)+len(r.After.Defaults) > 0
		}
		if err != nil || h.catalog != pgNamespace {
			continue
		}
		if !slices.ContainsFunc(merged.Schemas, stays) || slices.ContainsFunc(merged.Grants, remakes) || slices.ContainsFunc(tx.regrants(), restores) {
			h.Defaults, err = tx.readDefaults(ctx, h)
		}
	}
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
		if now != nil && was.Defaults != nil {
			if now.Defaults, err = st.readDefaults(ctx, now); err != nil {
				return err
			}
		}
		if now == nil {
			st.Written.Rights = append(st.Written.Rights, branch.Regrant{Holder: id, Before: was.Rights})
		} else if !reflect.DeepEqual(was.Rights, now.Rights) && (granted[now.oid] || was.oid != now.oid || lostColumn(was, now)) {
			st.Written.Rights = append(st.Written.Rights, branch.Regrant{Holder: id, Before: was.Rights, After: &now.Rights, OID: now.oid})
		}
	}
	var catalogs, oids []uint32
	var made []bool
	old, named := before.numbers(), map[[2]uint32]bool{}
	for _, r := range st.named {
		named[[2]uint32{r.Catalog, r.Object}] = true
	}
	for _, h := range after {
		if granted[h.oid] || !old[h.number()] || named[h.number()] {
			catalogs, oids, made = append(catalogs, h.catalog), append(oids, h.oid), append(made, !old[h.number()])
		}
		if h.catalog == pgNamespace && (st.defaultsChanged || granted[h.oid] || !old[h.number()]) {
			catalogs, oids, made = append(catalogs, pgDefaultACL), append(oids, h.oid), append(made, !old[h.number()])
		}
	}
	if st.defaultsChanged {
		catalogs, oids, made = append(catalogs, pgDefaultACL), append(oids, 0), append(made, false)
	}
	if oids != nil {
		_, err = st.conn.Exec(ctx, `SELECT tine.note_landed_rights($1, $2, $3, $4)`, catalogs, oids, made, append([]namedRight{}, st.named...))
	}
	return err
}

func lostColumn(was, now *holder) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(was.Columns)), func(id string) bool { return now.Columns[id] == nil })
}

func compareHolders(a, b branch.Holder) int {
	return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Name, b.Name))
}
