package land

import (
	"context"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// keepBehind gives the heir of a rebase the source's own position in a sequence, where that is behind main's, and reports whether it has.
// To the branch a rebase is a merge of main, which moves a position forward only for what main has drawn or been given since the two last met.
// They also meet at each number that the branch draws from main's sequence. In one that main lacks, the source's position always stays.
// The unused end of a row host's block has moved main's sequence, and is nobody's draw.
func (st *staging) keepBehind(ctx context.Context, ours, theirs *schema.Sequence) (bool, error) {
	plan := st.plan
	// What Since leaves out may be the removal of the keys that lie ahead.
	if !plan.Rebasing || plan.Since != nil || ours.OID == theirs.OID && !slices.Contains(st.set, ours.OID) {
		return false, nil
	}
	sources, sourceCuts := lineage.Of(plan.Source, plan.Layers[0]).Arrays()
	taken, landed := []uint64{plan.Known[branch.Main].Rows.Marker, lineage.MarkersOf(plan.Source).Main()}, []uint64{}
	if cut := plan.Received[plan.Source.Branch]; cut != nil {
		landed = append(landed, cut.Rows.Marker)
	}
	drawn := append([]uint64{plan.Layers[0].Rows.Marker}, lineage.MarkersOf(plan.Source)...)
	var value *int64
	var called *bool
	var behind, mainDrew bool
	err := st.conn.QueryRow(ctx, `
		WITH own AS (SELECT tine.position($1, $2, $3::text[]::pg_snapshot[]) AS sequence), states AS (
			SELECT 'own' AS whose, last_value, is_called FROM own, tine.sequence_state(own.sequence) WHERE own.sequence <> $4
			UNION ALL SELECT 'main', * FROM tine.state_in($4, '{}', $5)
			UNION ALL SELECT 'met', * FROM tine.state_in($4, '{}', $6)
			UNION ALL SELECT 'met', * FROM tine.state_in($1, '{}', $7)
			UNION ALL SELECT 'met', last_value + CASE WHEN last_value = tine.last_drawn($4) THEN tine.keys_set_aside($4, $8)::numeric * $8::int8 ELSE 0 END, is_called
			FROM tine.state_in($4, '{}', $9)
		), places AS (SELECT *, last_value::numeric / $8::int8 + is_called::int AS next FROM states)
		SELECT own.last_value, own.is_called, (own.next < main.next) IS TRUE, (main.next > (SELECT max(next) FROM places WHERE whose = 'met')) IS NOT FALSE
		FROM places main LEFT JOIN places own ON own.whose = 'own' WHERE main.whose = 'main'`,
		ours.OID, sources, sourceCuts, theirs.OID, []uint64(lineage.MarkersOf(plan.Target)), taken, landed, theirs.Shape().Increment, drawn).Scan(&value, &called, &behind, &mainDrew)
	if schema.Counterpart(st.found.Sequences, theirs) == nil {
		behind, mainDrew = value != nil, false
	}
	shape := theirs.Shape()
	if err != nil || !behind || *value < shape.Min || *value > shape.Max || mainDrew && theirs.OwnerTable == nil {
		return false, err
	}
	// Other branches draw from main's sequences too. So one may move though its tables have no new keys, or stand still as keys land.
	for table, column := range columnsFedBy(st.theirs, theirs) {
		clash, err := st.mayHoldNewRows(ctx, table)
		if err == nil && clash && !mainDrew {
			clash, err = st.mayHoldKeysAhead(ctx, table, column, shape, *value, *called)
		}
		if err != nil || clash {
			return false, err
		}
	}
	_, err = st.conn.Exec(ctx, `SELECT tine.put_position($1, $2, $3, `+shape.SQL()+`, $4, $5)`, plan.Target.Branch, theirs.OID, theirs.Name.Name, value, called)
	return true, err
}

// columnsFedBy yields the column that owns a sequence, and each whose default names it. One with a namesake in another schema counts too.
func columnsFedBy(catalog *schema.Catalog, sequence *schema.Sequence) iter.Seq2[*schema.Table, *schema.Column] {
	spelled := strings.NewReplacer(`'`, `''`, `"`, `""`).Replace(sequence.Name.Name)
	named := regexp.MustCompile(`['."]` + regexp.QuoteMeta(spelled) + `"?'::`)
	return func(yield func(*schema.Table, *schema.Column) bool) {
		for _, table := range catalog.Tables {
			owns := sequence.OwnerTable != nil && table.Name == *sequence.OwnerTable
			for _, column := range lineage.Columns(table) {
				if !named.MatchString(column.Default) && (!owns || column.Name != sequence.OwnerColumn) {
					continue
				}
				if !yield(table, column) {
					return
				}
			}
		}
	}
}

// mayHoldNewRows reports whether an heir's table may have rows that main has been given since the source's cut of it.
func (st *staging) mayHoldNewRows(ctx context.Context, table *schema.Table) (bool, error) {
	mains, seen := schema.Counterpart(st.found.Tables, table), lineage.Layer{Branch: branch.Main, Cut: st.plan.Left.Cut}
	if mains == nil || !slices.ContainsFunc(st.left.Tables, func(t *schema.Table) bool { return t.ID == mains.ID }) {
		return true, nil
	}
	return ask.One[bool](ctx, st.conn, `SELECT EXISTS (SELECT FROM `+mains.History()+` WHERE `+seen.Misses("tine_to")+` AND `+st.target.Main().Sees("tine_to")+`)`)
}

// mayHoldKeysAhead reports whether an heir's column may have a value that a sequence has yet to give from some position.
func (st *staging) mayHoldKeysAhead(ctx context.Context, table *schema.Table, column *schema.Column, shape schema.Shape, value int64, called bool) (bool, error) {
	if !isInteger(column) {
		return true, nil
	}
	ahead := map[bool]string{true: ">", false: "<"}[shape.Increment > 0]
	if !called {
		ahead += "="
	}
	return ask.One[bool](ctx, st.conn, fmt.Sprintf(`SELECT EXISTS (SELECT FROM (%s) r WHERE %s %s $1::int8 GROUP BY %[2]s HAVING sum(tine_weight) > 0)`,
		render("rows", lineage.Table{Table: table, Layers: st.target}), column.Field, ahead), value)
}

func isInteger(c *schema.Column) bool {
	return slices.Contains([]string{"smallint", "integer", "bigint"}, c.Type)
}
