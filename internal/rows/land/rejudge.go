package land

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// A merge that alters main judges its rows before it locks their tables, and needs their verdicts again under the lock and under
// the new schema. A verdict stands until someone writes its key, and main's history and origins say which those are. So only they are judged again.

// maxRejudged bounds those keys, since a statement carries them.
const maxRejudged = 20_000

// overtakenKeys lists the keys of a landing's table that others have written, or recorded a past for, since its Began. Each has the text of its columns.
func (tx *transaction) overtakenKeys(ctx context.Context, l *landing) ([][]string, error) {
	return ask.All[[]string](ctx, tx.conn, render("overtaken keys", l), maxRejudged+1)
}

// anyOvertaken reports whether main may have written one of the keys that the source offers since they were judged.
func (ck *checker) anyOvertaken(ctx context.Context) (bool, error) {
	for _, l := range ck.judged {
		if l.whole {
			continue
		}
		keys, err := ck.overtakenKeys(ctx, l)
		if err != nil || len(keys) > 0 {
			return true, err
		}
	}
	return false, nil
}

// rejudge gives a landing the verdicts that its table last had, brought up to date. It returns false if those cannot serve.
func (ck *checker) rejudge(ctx context.Context, l *landing, query pastsQuery) (bool, error) {
	i := slices.IndexFunc(ck.judged, func(earlier *landing) bool { return earlier.Ours.Serial() == l.Ours.Serial() })
	if i < 0 || !ck.target.IsMainNow() {
		return false, nil
	}
	earlier := ck.judged[i]
	var err error
	if l.Began, err = ask.One[string](ctx, ck.conn, `SELECT pg_current_snapshot()::text`); err != nil {
		return false, err
	}
	if earlier.verdicts.many || earlier.Theirs.ID != l.Theirs.ID || earlier.Marks != l.Marks || !sameKeys(earlier, l) {
		return false, nil
	}
	keys, err := ck.overtakenKeys(ctx, earlier)
	if err != nil || len(keys) > maxRejudged {
		return false, err
	}
	rows := earlier.verdicts.all
	if len(keys) > 0 {
		if rows, err = ck.withNewVerdicts(ctx, rows, query, keys); err != nil {
			return false, err
		}
	}
	l.verdicts = verdicts{query: query, details: map[string]string{}}
	for _, row := range rows {
		ck.hold(&l.verdicts, row)
		l.verdicts.add(row, maxJoinedRows+len(ck.choices))
	}
	return true, nil
}

// sameKeys reports whether two landings of a table spell its keys alike.
func sameKeys(a, b *landing) bool {
	return slices.Equal(a.Theirs.Key, b.Theirs.Key) && sameKeyTypes(a.Theirs.Table, b.Theirs.Table)
}

// IsOvertaken is SQL that is true if the key of row o equals one of those, however either side spells it.
// It tests each column by itself, so it may be true of more keys, which only costs their judging.
func (q pastsQuery) IsOvertaken() string {
	terms := []string{"true"}
	for i, c := range q.Landing.Theirs.KeyColumns() {
		if strings.HasSuffix(c.Stored, "]") { // no array has arrays for its elements
			continue
		}
		values := sqlfile.Join(q.Overtaken, ", ", func(key []string) string { return schema.Literal(key[i]) })
		terms = append(terms, fmt.Sprintf("o.%s%s %s ANY (ARRAY[%s]::%s[])", c.Field, lineage.Collate(c.Collation), c.Equal, values, c.Stored))
	}
	return strings.Join(terms, " AND ")
}

// withNewVerdicts returns rows, with those at some keys judged afresh.
func (tx *transaction) withNewVerdicts(ctx context.Context, rows []judgedRow, query pastsQuery, keys [][]string) ([]judgedRow, error) {
	fresh := map[string]judgedRow{}
	name := func(row judgedRow) string { return strings.Join(row.fields, "\x00") }
	query.Overtaken = keys
	result, _ := tx.conn.Query(ctx, render("pasts", query))
	err := query.each(result, func(row judgedRow) error {
		fresh[name(row)] = row
		return nil
	})
	rows = slices.Clone(rows)
	for i := range rows {
		if row, ok := fresh[name(rows[i])]; ok {
			rows[i] = row
		}
	}
	return rows, err
}
