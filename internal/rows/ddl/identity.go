package ddl

import (
	"context"
	"reflect"

	"github.com/tinedb/tine/internal/rows/schema"
)

// newOID draws the identity of a new object. Once the server's counter has wrapped around, it offers numbers that are taken.
func (e *evolution) newOID(ctx context.Context) (oid uint32, err error) {
	if e.taken == nil {
		e.taken = numbersOf(e.Catalog)
	}
	for taken := true; taken || e.taken[oid]; {
		err := e.tx.QueryRow(ctx, `
			SELECT oid, EXISTS (SELECT FROM tine.objects WHERE to_xid = '9223372036854775807'
				AND kind = ANY ('{schema,table,view,function,sequence,type}') AND object = oid::int8)
			FROM tine.new_oid() oid`).Scan(&oid, &taken)
		if err != nil {
			return 0, err
		}
	}
	e.taken[oid] = true
	return oid, nil
}

// numbersOf returns all by which a catalog knows anything.
func numbersOf(c *schema.Catalog) map[uint32]bool {
	numbers := map[uint32]bool{}
	for _, n := range c.Schemas {
		numbers[n.OID] = true
	}
	for _, o := range objectsOf(c) {
		numbers[o.Head().OID], numbers[o.Head().Serial()] = true, true
	}
	for _, t := range c.Tables {
		for _, p := range t.Partitions {
			numbers[p.OID] = true
		}
	}
	return numbers
}

// Clashes names each two objects, one of ours and one of theirs, that have one OID and are not in base.
// With mayBeOne, base may lack what both have had, so two of a kind are taken for one that has been renamed.
func Clashes(base, ours, theirs *schema.Catalog, mayBeOne bool) (pairs [][2]string) {
	known, others := bySerial(base), map[uint32]object{}
	for _, t := range objectsOf(theirs) {
		if known[t.Head().Serial()] == nil {
			others[t.Head().OID] = t
		}
	}
	for _, o := range objectsOf(ours) {
		t := others[o.Head().OID]
		if t == nil || known[o.Head().Serial()] != nil {
			continue
		}
		if reflect.TypeOf(o) != reflect.TypeOf(t) || !mayBeOne && signature(o) != signature(t) {
			pairs = append(pairs, [2]string{signature(o), signature(t)})
		}
	}
	return pairs
}
