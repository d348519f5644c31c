package land

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// validateBranch holds the merged rows to the source's new constraints, and to those that a table
// can break by landing whole or losing a partition. Main's own DDL does that for main.
func (ck *checker) validateBranch(ctx context.Context) error {
	if _, err := ck.conn.Exec(ctx, `SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on`); err != nil {
		return err
	}
	for _, table := range ck.theirs.Tables {
		if err := ck.validateTable(ctx, table); err != nil {
			return ck.report(branch.Schema, err)
		}
	}
	return nil
}

func (ck *checker) validateTable(ctx context.Context, table *schema.Table) error {
	was := schema.Counterpart(ck.found.Tables, table)
	_, whole := ck.whole[table.Serial()]
	if was == table && !whole {
		return nil
	}
	validations := func(rows func(schema.Name) string) []ddl.Step {
		if was == nil {
			return ddl.Validations(ck.theirs, &schema.Table{}, table, rows)
		} else if whole || dropsPartition(was, table) {
			return append(ddl.Validations(ck.theirs, was, table, rows), ddl.Remainders(ck.theirs, table, rows)...)
		}
		return ddl.Validations(ck.theirs, was, table, rows)
	}
	read := map[*schema.Table]bool{}
	queries := validations(func(name schema.Name) string {
		read[ck.theirs.Table(name)] = true
		return ck.mergedRows(name)
	})
	needed, err := ck.anyDiffers(ctx, read)
	if err != nil {
		return err
	}
	if needed && was != nil {
		if err := ck.checkNewIndexes(ctx, table); err != nil {
			return err
		}
	}
	for i, step := range validations(schema.Name.SQL) {
		if step.Fail == nil && needed {
			if err := ck.compute(ctx, step.SQL, queries[i].SQL); err != nil {
				return err
			}
		}
		if step.Fail == nil || !needed && !ck.sourceLacksKey(step) {
			continue
		}
		if pure, err := ddl.Pure(ctx, ck.conn, ck.theirs, step.SQL); err != nil {
			return err
		} else if !pure {
			if differs, err := ck.anyDiffers(ctx, map[*schema.Table]bool{table: true}); err != nil {
				return err
			} else if differs || step.Fail.Code == sqlstate.ForeignKeyViolation { // the only kind that reads another table
				return cannotEvaluate(table)
			}
			continue
		}
		if broken, err := ck.evaluate(ctx, "SELECT '', '', NULL::json WHERE EXISTS ("+ddl.Realize(ck.theirs, queries[i].SQL)+")"); err != nil {
			return err
		} else if len(broken) > 0 {
			return step.Fail
		}
	}
	return nil
}

// checkNewIndexes computes each index of the user's function that the merge brings, on the rows that only the target may have.
func (ck *checker) checkNewIndexes(ctx context.Context, table *schema.Table) error {
	for _, part := range table.Parts() {
		for _, index := range part.Indexes {
			if index.Computable() == "" || ddl.HasComputed(ck.found, ck.theirs, table, index) {
				continue
			}
			if pure, err := ddl.Pure(ctx, ck.conn, ck.theirs, index.Computable()); err != nil {
				return err
			} else if pure {
				continue
			}
			values := "target's values"
			if lacks, err := ck.leavesOut(ctx, table); err != nil {
				return err
			} else if lacks { // so the target may inherit a row that the source had changed before it made the index
				values = "all values"
			} else if wrote, err := ck.targetWrote(ctx, table); err != nil || !wrote {
				return err
			}
			l := newLanding(ck.plan, table, nil, lineage.Table{Table: table, Layers: ck.target})
			if err := ck.retest(ctx, l, ddl.NewRetest(ck.theirs, table, part, index.Name, index.Computable()), values, newIndexDetail); err != nil {
				return err
			}
		}
	}
	return nil
}

// compute runs the query that counts the rows of an index on expressions, to see whether one fails. It passes over the user's functions.
func (tx *transaction) compute(ctx context.Context, plain, query string) error {
	pure, err := ddl.Pure(ctx, tx.conn, tx.theirs, plain)
	if err == nil && pure {
		_, err = tx.evaluate(ctx, "SELECT '', '', NULL::json FROM ("+ddl.Realize(tx.theirs, query)+") counted (n) WHERE n < 0")
	}
	return err
}

// sourceLacksKey reports whether a step is for a foreign key that the source's rows have not been held to.
func (tx *transaction) sourceLacksKey(step ddl.Step) bool {
	if step.Fail.Code != sqlstate.ForeignKeyViolation {
		return false
	}
	definitions := func(table *schema.Table) (all []string) {
		for _, part := range cmp.Or(table, &schema.Table{}).Parts() {
			for _, key := range part.ForeignKeys {
				if key.Name == step.Fail.ConstraintName {
					all = append(all, key.Definition)
				}
			}
		}
		return all
	}
	child := tx.theirs.Table(schema.Name{Schema: step.Fail.SchemaName, Name: step.Fail.TableName})
	return !slices.Equal(definitions(child), definitions(schema.Counterpart(tx.ours.Tables, child)))
}

// mergedRows is SQL for those of one of the target's tables or partitions.
func (tx *transaction) mergedRows(name schema.Name) string {
	table := tx.theirs.Table(name)
	query := "(" + render("plain rows", lineage.Table{Table: table, Layers: tx.target}) + ")"
	if partition := table.Partition(name); partition != nil && partition.Constraint != "" {
		return "(SELECT * FROM " + query + " t WHERE " + partition.Constraint + ")"
	}
	return query
}

// anyDiffers reports whether one of the tables may hold other rows than the source's, which have passed the source's own constraints.
func (ck *checker) anyDiffers(ctx context.Context, tables map[*schema.Table]bool) (bool, error) {
	for table := range tables {
		if differs, err := ck.differs(ctx, table); err != nil || differs {
			return differs, err
		}
	}
	return false, nil
}
