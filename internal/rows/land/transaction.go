package land

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// transaction is the one in which a try reads and writes its target.
type transaction struct {
	offer
	*lessons
	conn       *connection
	xid        uint64
	began      string          // its first snapshot
	clock      uint64          // at which it had locked the target, if that is a branch
	found      *schema.Catalog // the target's, at the start
	theirs     *schema.Catalog // and now
	merged     *schema.Catalog // and at the end, if the merge alters it
	cells      []cell
	bringsCode bool // main may run what the source wrote

	defaultsChanged bool // it has changed main's default privileges
	makers          makers
	received        map[uint32]bool // the source's grants that main has had
	named           []namedRight    // by those that it has repeated
	events          map[event]bool  // of its DDL
	listening       bool            // main's event triggers hear of that

	generations map[int64][]*schema.Table // see findGenerations
}

// lessons is all that a try leaves for the next.
type lessons struct {
	replace   map[uint32]bool // main's tables, by OID, whose rows cannot be updated in place
	copied    map[uint32]bool // by serial, the tables that a branch must copy: see checkIdleRows
	overtaken int             // how often the target's schema has changed under one
	online    online          // see online.go
	mended    bool            // see describeAfresh
	silent    bool            // main's event triggers may not listen: see heed
	raced     bool            // an insert has met a row that the checks did not see
}

// TagClass and a merge's Tag are the keys of an advisory lock by which other nodes can find its open transaction.
const TagClass = 0x74696e6d

// Tag is described at TagClass.
func Tag(id branch.MergeID) int32 { return int32(id & math.MaxInt32) }

// begin reads the target's schema. A merge that main's DDL keeps overtaking holds that DDL off first.
func (tx *transaction) begin(ctx context.Context) error {
	begin := "BEGIN"
	// Two that alter main would deadlock, since each locks its own tables and then lends all the others to its stand-in.
	if tx.plan.ID != 0 && tx.target.IsMainNow() && tx.altering() {
		begin += "; SELECT pg_advisory_xact_lock(hashtextextended('tine alter', 0))"
	}
	if tx.overtaken >= 2 && tx.target.IsMainNow() {
		begin += "; SELECT pg_advisory_xact_lock(tine.schema_lock())"
	}
	if tx.plan.ID != 0 {
		begin += fmt.Sprintf("; SELECT pg_advisory_xact_lock_shared(%d, %d)", TagClass, Tag(tx.plan.ID))
	}
	results, err := tx.conn.readAll(ctx, begin+"; SELECT pg_current_xact_id(), pg_current_snapshot()")
	if err != nil {
		return err
	}
	now := results[len(results)-1].Rows[0]
	tx.began = string(now[1])
	if tx.xid, err = strconv.ParseUint(string(now[0]), 10, 64); err != nil {
		return err
	}
	tx.found, err = tx.CatalogAt(ctx, tx.target)
	tx.theirs = tx.found
	return err
}

// others returns the target without the merge's own writes.
func (tx *transaction) others() lineage.Layers {
	layers := slices.Clone(tx.target)
	layers[0].Cut = &branch.Cut{Rows: branch.RowCut{Snapshot: branch.Snapshot{Xmin: tx.xid, Xmax: math.MaxInt64, Running: []uint64{tx.xid}}}}
	return layers
}

// lockBranch keeps the target's writers out.
func (tx *transaction) lockBranch(ctx context.Context) error {
	lock := fmt.Sprintf(`SELECT tine.exclude_writers(%d); SELECT pg_current_snapshot()`, tx.plan.Target.Branch)
	results, err := tx.conn.readAll(ctx, lock)
	if err != nil {
		return err
	}
	locked, err := branch.ParseSnapshot(string(results[1].Rows[0][0]))
	tx.clock = clockIn(locked, tx.xid)
	return err
}

// checkSchema returns errAgain if anyone else has changed the target's schema.
func (tx *transaction) checkSchema(ctx context.Context) error {
	generation, err := tx.others().Generation(ctx, tx.conn)
	if err == nil && generation != tx.found.Generation {
		tx.overtaken++
		return errAgain
	}
	return err
}
