package land

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// An index that a merge builds ahead has the merge's id in its name, and that is its only record. No description, mirror or row host
// has one of such a name (tine.is_prepared). The merge's transaction renames it, so one that outlasts its merge is not wanted.

// PreparingMerges is a query for the merges that have such an index.
const PreparingMerges = `SELECT split_part(relname, '_', 3)::int8 FROM pg_class WHERE relname LIKE 'tine\_prepared\_%' AND relkind = 'i' AND tine.is_prepared(relname)`

// preparedName is that of the index on one of the tables that hold the rows.
func (of *offer) preparedName(p *ddl.Preparation, leaf schema.Partition) string {
	return fmt.Sprintf("tine_prepared_%d_%.8x", of.plan.ID, sha256.Sum256(fmt.Append(nil, leaf.OID, p.Statement, p.Index.Built())))
}

func leavesOf(table *schema.Table) (leaves []schema.Partition) {
	for _, part := range table.Parts() {
		if part.PartitionBy == "" {
			leaves = append(leaves, part)
		}
	}
	return leaves
}

// buildIndexes builds those that are missing, between two transactions. It keeps the merge's tag, by which another node can end it.
func (tx *transaction) buildIndexes(ctx context.Context) (err error) {
	if _, err := tx.conn.Exec(ctx, "ROLLBACK"); err != nil {
		return err
	}
	defer func() {
		_, failed := tx.conn.Exec(ctx, "RESET lock_timeout; RESET enable_sort; SELECT pg_advisory_unlock_shared("+tx.tag()+"); BEGIN")
		if failed != nil {
			err = errors.Join(failed, tx.conn.close(ctx))
		}
	}()
	if _, err := tx.conn.Exec(ctx, "SET lock_timeout = 0; SET enable_sort = on; SELECT pg_advisory_lock_shared("+tx.tag()+")"); err != nil {
		return err
	}
	for _, p := range tx.online.ahead {
		if p.Index == nil {
			continue
		}
		for _, leaf := range leavesOf(p.Was) {
			statement := fmt.Sprintf("CREATE INDEX CONCURRENTLY IF NOT EXISTS %s ON %s %s", tx.preparedName(p, leaf), leaf.SQL(), p.Index.Using)
			if built := p.Index.Built(); built != "" {
				statement += " WHERE " + built
			}
			err := tx.conn.execOne(ctx, statement)
			if refusalBy(err) != nil {
				slog.Warn("a merge could not build an index ahead of its transaction", "merge", tx.plan.ID, "index", p.Name, "error", err)
				return tx.online.giveUp(p)
			} else if err != nil {
				return err
			}
			fault.Point("merge.index-built")
		}
	}
	return nil
}

// revealIndex lets the merge's own transaction use an index that has been built. See prepared.sql in package rowstore.
func (tx *transaction) revealIndex(ctx context.Context, p *ddl.Preparation) error {
	var names []string
	for _, leaf := range leavesOf(p.Was) {
		names = append(names, schema.Literal(tx.preparedName(p, leaf)))
	}
	_, err := tx.conn.Exec(ctx, render("reveal index", strings.Join(names, ", ")))
	return err
}

func (of *offer) tag() string { return fmt.Sprintf("%d, %d", TagClass, Tag(of.plan.ID)) }

// adoptIndex makes what has been built into the index that the source has.
func (tx *transaction) adoptIndex(ctx context.Context, owner string, p *ddl.Preparation) error {
	// The merge has this lock already. No statement below would take it, and the proofs are worth nothing without it.
	if _, err := tx.conn.Exec(ctx, "LOCK TABLE "+p.Table.SQL()); err != nil {
		return err
	}
	if err := tx.revealIndex(ctx, p); err != nil {
		return err
	}
	if err := tx.confirm(ctx, p); err != nil {
		return err
	}
	table, now := p.Table, leavesOf(p.Table)
	for i, leaf := range leavesOf(p.Was) {
		holder := leaf.Name
		if table.PartitionBy == "" {
			holder = now[i].Name
		}
		built := schema.Name{Schema: holder.Schema, Name: tx.preparedName(p, leaf)}
		if valid, err := ask.One[bool](ctx, tx.conn, `SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass($1) AND indisvalid)`, built.SQL()); err != nil {
			return err
		} else if !valid { // someone has dropped it
			return tx.online.giveUp(p)
		}
		if p.Proves() {
			if _, err := tx.conn.Exec(ctx, render("complete index", map[string]any{"Index": p.Index, "Table": holder.SQL(), "Built": schema.Literal(built.SQL())})); err != nil {
				return err
			}
		}
		name := p.Name
		for tried, taken := 0, table.PartitionBy != ""; taken; tried++ {
			name = p.Index.PartitionIndexName(holder.Name, tried)
			var err error
			if taken, err = ask.One[bool](ctx, tx.conn, `SELECT to_regclass($1) IS NOT NULL`, schema.Name{Schema: holder.Schema, Name: name}.SQL()); err != nil {
				return err
			}
		}
		statements := []string{fmt.Sprintf("ALTER INDEX %s RENAME TO %s", built.SQL(), schema.Quote(name))}
		if p.Index.Constraint != "" {
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s ADD CONSTRAINT %s UNIQUE USING INDEX %[2]s", holder.SQL(), schema.Quote(name)))
		}
		if err := tx.change(ctx, owner, statements); err != nil {
			return err
		}
	}
	fault.Point("merge.index-adopted")
	if table.PartitionBy != "" { // PostgreSQL finds those of the partitions, and only attaches them
		return tx.change(ctx, owner, []string{p.Statement})
	}
	return nil
}

// DropPrepared drops the indexes of a merge that has ended. It waits for the transactions that use their tables, and holds up none.
func (ld *Lander) DropPrepared(ctx context.Context, id branch.MergeID) error {
	if _, busy := ld.dropping.LoadOrStore(id, true); busy {
		return nil
	}
	defer ld.dropping.Delete(id)
	indexes, err := ask.All[string](ctx, ld.Pool, `SELECT oid::regclass::text FROM pg_class
		WHERE relname LIKE 'tine\_prepared\_%' AND relkind = 'i' AND tine.is_prepared(relname) AND split_part(relname, '_', 3) = $1`, fmt.Sprint(id))
	if err != nil || len(indexes) == 0 {
		return err
	}
	lent, err := ld.Pool.Acquire(ctx)
	if err != nil {
		return err
	}
	conn := lent.Hijack() // it may wait for long
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "SET lock_timeout = 0")
	for _, index := range indexes {
		if err == nil {
			_, err = conn.Exec(ctx, "DROP INDEX CONCURRENTLY IF EXISTS "+index)
		}
	}
	return err
}
