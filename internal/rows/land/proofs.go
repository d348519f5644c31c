package land

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// A constraint that is NOT VALID rejects new writes, so none is added ahead of the verdict. A query reads the table instead, with no more
// than a reader's lock. From then on a row can break the rule only if it is a suspect, or has history that the query did not see.
// Reclaim keeps the last history of every key that has changed since a kept cut, and the merge's own base is one.

const (
	// mostSuspects bounds the rows that may break a rule until the source's own have landed.
	mostSuspects = 100_000
	// The rows that changed during one round are read in the next, until a round is quick enough to repeat under the lock.
	quickRound, mostRounds = 100 * time.Millisecond, 8
)

// A proof is what is known of one rule over a table's rows.
type proof struct {
	*ddl.Preparation
	Rule     string // the template of the condition that a row t breaks it
	code     string // of the error if one does; empty if that is only work for the lock
	Since    string // a snapshot, in which only the suspects did
	Suspects string // the text of a tid[]. The merge's lock keeps the table's files as they are.
	files    string
}

func proofsOf(p *ddl.Preparation) (proofs []*proof) {
	add := func(needed bool, rule, code string) {
		if needed {
			proofs = append(proofs, &proof{Preparation: p, Rule: rule, code: code, Suspects: "{}"})
		}
	}
	add(p.Check != nil, "breaks check", "23514")
	add(p.NotNull != nil, "is null", "23502")
	add(p.Key != nil, "has no parent", sqlstate.ForeignKeyViolation)
	add(p.Index != nil && p.Index.Fits != "", "is too large", "")
	add(p.Index != nil && p.Index.Unique, "has a twin", sqlstate.UniqueViolation)
	return proofs
}

// proofQuery is the argument of the templates, for main's tables as they are before the merge's DDL or after it.
type proofQuery struct {
	*proof
	On, OnParent *schema.Table
	Whole        bool // all rows are read
	altered      bool
}

// Value is SQL for one of Reads, in the table or else in its history.
func (q proofQuery) Value(c *schema.Column, inHistory bool) string {
	own := q.On.ColumnByID(q.Table.ColumnID(c))
	if q.altered {
		own = q.On.Column(c.Name)
	}
	switch {
	case own != nil && inHistory:
		return own.Field
	case own != nil:
		return schema.Quote(own.Name)
	case q.NotNull != nil: // main may not have its type yet
		return cmp.Or(c.Missing, "NULL") + "::text"
	}
	return "(" + cmp.Or(c.Missing, "NULL") + ")::" + cmp.Or(c.Declared, c.Type) + lineage.Collate(c.Collation)
}

// Referred returns the parent's column for one of the foreign key's.
func (q proofQuery) Referred(i int) *schema.Column {
	if q.altered {
		return q.OnParent.Column(q.Key.ParentColumns[i])
	}
	return q.OnParent.ColumnByID(q.Preparation.Referred[i])
}

// Condition is SQL for whether row t breaks the rule.
func (q proofQuery) Condition() string { return render(q.Rule, q) }

// prove reads the tables for which the last try made preparations.
func (tx *transaction) prove(ctx context.Context) error {
	tx.online.proofs = nil
	if tx.online.generation != tx.found.Generation {
		return nil
	}
	proofs := map[string][]*proof{}
	for _, p := range tx.online.ahead {
		proofs[p.Statement] = proofsOf(p)
		for _, proof := range proofs[p.Statement] {
			if err := tx.establish(ctx, proof); refusalBy(err) != nil { // it may fail on a row that the source corrects
				return tx.online.giveUp(p)
			} else if err != nil {
				return tx.keepPrepared(err)
			}
		}
	}
	tx.online.proofs = proofs
	fault.Point("merge.proved")
	return nil
}

func (tx *transaction) establish(ctx context.Context, p *proof) (err error) {
	if _, err := tx.conn.Exec(ctx, fmt.Sprintf("LOCK TABLE %s, %s IN ACCESS SHARE MODE", p.Was.SQL(), cmp.Or(p.Parent, p.Was).SQL())); err != nil {
		return err
	}
	if p.files, err = tx.filesOf(ctx, p.Was); err != nil {
		return err
	}
	if p.Index != nil && p.Index.Unique { // twins are looked up in it
		if _, err := tx.conn.Exec(ctx, "SAVEPOINT revealed"); err != nil {
			return err
		}
		defer func() {
			if err == nil {
				_, err = tx.conn.Exec(ctx, "ROLLBACK TO revealed; RELEASE revealed")
			}
		}()
		if err := tx.revealIndex(ctx, p.Preparation); err != nil {
			return err
		}
	}
	for round := range mostRounds {
		began := time.Now()
		since, err := ask.One[string](ctx, tx.conn, `SELECT pg_current_snapshot()::text`)
		if err != nil {
			return err
		}
		if p.Key != nil && p.Parent == nil {
			p.Since = since
			return nil
		}
		q := proofQuery{proof: p, On: p.Was, OnParent: p.Parent, Whole: round == 0}
		if !q.Whole {
			if q.Whole, err = tx.needsScan(ctx, q); err != nil {
				return err
			}
		}
		count, err := tx.findSuspects(ctx, q)
		p.Since = since
		if err != nil {
			return err
		} else if count > mostSuspects || count > 0 && len(p.Was.Key) == 0 {
			return tx.online.giveUp(p.Preparation)
		} else if time.Since(began) < quickRound || len(p.Was.Key) == 0 {
			break
		}
	}
	return nil
}

// needsScan reports whether parents have gone whose children no index finds. Catching up would read the whole table for each of them.
func (tx *transaction) needsScan(ctx context.Context, q proofQuery) (bool, error) {
	if q.Parent == nil || slices.ContainsFunc(q.On.Indexes, func(index schema.Index) bool {
		return index.Method == "btree" && index.Predicate == "" &&
			slices.ContainsFunc(q.Reads, func(c *schema.Column) bool { return q.Value(c, false) == schema.Quote(index.Keys[0].Column) })
	}) {
		return false, nil
	}
	return ask.One[bool](ctx, tx.conn, "SELECT EXISTS ("+render("gone parents", q)+")")
}

func (tx *transaction) filesOf(ctx context.Context, table *schema.Table) (string, error) {
	return ask.One[string](ctx, tx.conn, `SELECT ARRAY(SELECT pg_relation_filenode(leaf) FROM unnest(tine.leaves($1::text::regclass)) leaf ORDER BY 1)::text`, table.SQL())
}

// findSuspects replaces a proof's, and counts them.
func (tx *transaction) findSuspects(ctx context.Context, q proofQuery) (count int, err error) {
	if q.Whole {
		if _, err := tx.conn.Exec(ctx, render("plan for a whole table", nil)); err != nil {
			return 0, err
		}
		defer func() {
			if err == nil {
				_, err = tx.conn.Exec(ctx, "ROLLBACK TO proving; RELEASE proving")
			}
		}()
	}
	// The limit must not reach the planner, which would count on finding them soon.
	query := fmt.Sprintf("WITH found AS MATERIALIZED (%s) SELECT coalesce(array_agg(tine_ctid), '{}')::text, count(*) FROM (TABLE found LIMIT %d) first",
		render("suspects", q), mostSuspects+1)
	err = tx.conn.QueryRow(ctx, query).Scan(&q.Suspects, &count)
	return count, err
}

// confirm completes a preparation's proofs, once the rows have landed and nobody else can write. It fails as PostgreSQL would.
func (tx *transaction) confirm(ctx context.Context, p *ddl.Preparation) error {
	for _, proof := range tx.online.proofs[p.Statement] {
		q := proofQuery{proof: proof, On: tx.theirs.Table(p.Table.Name), altered: true}
		if p.Key != nil {
			q.OnParent = tx.theirs.Table(p.Key.Parent)
		}
		if files, err := tx.filesOf(ctx, q.On); err != nil {
			return err
		} else if files != proof.files || q.On.ID != p.Was.ID || p.Parent != nil && q.OnParent.ID != p.Parent.ID { // so its history has ended
			return tx.online.giveUp(p)
		}
		if slow, err := tx.needsScan(ctx, q); err != nil {
			return err
		} else if slow {
			return tx.online.giveUp(p)
		}
		count, err := tx.findSuspects(ctx, q)
		switch {
		case err != nil:
			return err
		case count > 0 && proof.code == "":
			return tx.online.giveUp(p)
		case count > 0:
			return proof.broken()
		}
	}
	return nil
}

func (p *proof) broken() error {
	failure := &pgconn.PgError{Code: p.code, SchemaName: p.Table.Schema, TableName: p.Table.Name.Name, ConstraintName: p.Name}
	switch {
	case p.Check != nil:
		failure.Message = fmt.Sprintf("check constraint %q of relation %q is violated by some row", p.Name, failure.TableName)
	case p.Key != nil:
		failure.Message = fmt.Sprintf("a row of table %q violates foreign key constraint %q", failure.TableName, p.Name)
	case p.Index != nil:
		failure.Message = fmt.Sprintf("could not create unique index %q: a key is duplicated", p.Name)
	default:
		failure.ConstraintName, failure.ColumnName = "", p.NotNull.Name
		failure.Message = fmt.Sprintf("column %q of relation %q contains null values", p.NotNull.Name, failure.TableName)
	}
	return failure
}

// adoptConstraint adds one without PostgreSQL's reading the table. For NOT NULL, that trusts a valid check which says the same.
func (tx *transaction) adoptConstraint(ctx context.Context, owner string, p *ddl.Preparation) error {
	alter, name := "ALTER TABLE "+p.Table.SQL(), p.Name
	add, validate := p.Statement, []string{alter + " VALIDATE CONSTRAINT " + schema.Quote(name)} // which only has it described anew
	if p.NotNull != nil {
		name = "tine_proved"
		add = fmt.Sprintf("%s ADD CONSTRAINT %s CHECK (%s IS DISTINCT FROM NULL)", alter, name, schema.Quote(p.NotNull.Name))
		validate = []string{p.Statement, alter + " DROP CONSTRAINT " + name}
	}
	if err := tx.change(ctx, owner, []string{add + " NOT VALID"}); err != nil {
		return err
	}
	if err := tx.confirm(ctx, p); err != nil {
		return err
	}
	if _, err := tx.conn.Exec(ctx, render("mark valid", map[string]string{"Table": schema.Literal(p.Table.SQL()), "Name": schema.Literal(name)})); err != nil {
		return err
	}
	return tx.change(ctx, owner, validate)
}
