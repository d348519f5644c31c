package sql

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/schema"
)

// -messages finds errors that are worded unlike PostgreSQL's; how many was not measured. It is off because only their codes must agree. Turn
// it on when working on the wording. No journal entry covers it.
var messages = flag.Bool("messages", false, "also compare the text of errors")

// patience ends a statement that would wait for ever.
var patience = flag.Duration("patience", time.Minute, "the longest that a statement may take")

// firstUserOID is where the OIDs start that differ between two databases.
const firstUserOID = 16384

// outcome runs one statement, and spells all that a client can see of its result.
func (s *session) outcome(sql string) string {
	ctx, cancel := context.WithTimeout(context.Background(), *patience)
	defer cancel()
	var lines []string
	var tag pgconn.CommandTag
	var err error
	switch {
	case strings.Contains(sql, "FROM STDIN"):
		_, data, _ := strings.Cut(sql, "/* data\n")
		tag, err = s.CopyFrom(ctx, strings.NewReader(strings.TrimSuffix(data, "*/")), sql)
	case strings.Contains(sql, "TO STDOUT"):
		var data strings.Builder
		tag, err = s.CopyTo(ctx, &data, sql)
		lines = strings.Split(data.String(), "\n")
	case s.extended:
		lines, tag, err = spell(s.ExecParams(ctx, sql, nil, nil, nil, s.formats))
	default:
		results := s.Exec(ctx, sql)
		if results.NextResult() {
			lines, tag, _ = spell(results.ResultReader())
		}
		err = results.Close()
	}
	if !strings.Contains(sql, "ORDER BY") {
		slices.Sort(lines)
		slices.Sort(s.heard)
	}
	lines = append(lines, tag.String())
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		lines = []string{strings.TrimSpace("error " + refusal.Code + " " + refusal.ConstraintName)}
		if *messages || strings.Contains(sql, "@detail") {
			lines = append(lines, refusal.Message, refusal.Detail, refusal.TableName, refusal.ColumnName)
		}
		if strings.Contains(sql, "@message") {
			lines = append(lines, refusal.Message)
		}
		if strings.Contains(sql, "@context") {
			lines = append(lines, refusal.Where)
		}
		s.said = refusal.Message
	} else if err != nil {
		lines = []string{"broken: " + err.Error()}
	}
	lines = append(lines, s.heard...)
	s.heard = nil
	return fmt.Sprintf("%s [%c]", strings.Join(lines, "\n"), s.TxStatus())
}

func spell(result *pgconn.ResultReader) (lines []string, tag pgconn.CommandTag, err error) {
	for result.NextRow() {
		var line string
		for _, value := range result.Values() {
			if value == nil {
				line += " NULL"
			} else {
				line += fmt.Sprintf(" %q", value)
			}
		}
		lines = append(lines, line)
	}
	var header string
	for _, field := range result.FieldDescriptions() {
		header += fmt.Sprintf("%s:%d(%d) ", field.Name, min(field.DataTypeOID, firstUserOID), field.TypeModifier)
	}
	if header != "" {
		lines = slices.Insert(lines, 0, header)
	}
	tag, err = result.Close()
	return lines, tag, err
}

// agree runs a statement on both sessions, and reports any difference.
func agree(t testing.TB, plain, tine *session, sql string) bool {
	t.Helper()
	return same(t, tine, sql, plain.outcome(sql), tine.outcome(sql))
}

func same(t testing.TB, tine *session, sql, want, got string) bool {
	t.Helper()
	if want == got {
		return true
	}
	if strings.HasPrefix(got, "error") {
		got += " " + tine.said
	}
	wanted, gotten := strings.Split(want, "\n"), strings.Split(got, "\n")
	if missing, extra := without(wanted, gotten), without(gotten, wanted); len(missing)+len(extra) > 0 {
		want, got = strings.Join(missing, "\n"), strings.Join(extra, "\n")
	}
	t.Errorf("%.200s\nonly in PostgreSQL: %.600s\nonly in Tine: %.600s", strings.TrimSpace(sql), want, got)
	return false
}

func without(lines, others []string) []string {
	lines = slices.Clone(lines)
	for _, other := range others {
		if i := slices.Index(lines, other); i >= 0 {
			lines = slices.Delete(lines, i, i+1)
		}
	}
	return lines
}

const relationsSQL = `
	SELECT format('%I.%I', nspname, relname) FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
	WHERE relkind IN ('r', 'p', 'v') AND nspname !~ '^(pg_|information_schema)' ORDER BY 1`

//go:embed testdata/describe.sql
var describeSQL string

// agreeOnEverything compares the schema, and the rows of every table and view. One whose comment is "refused" may fail with 0A000 instead.
func agreeOnEverything(t *testing.T, plainURL, tineURL string) {
	t.Helper()
	plain, tine := connect(t, plainURL), connect(t, tineURL)
	defer plain.close()
	defer tine.close()
	for _, relation := range plain.column(relationsSQL) {
		query := "SELECT * FROM " + relation
		got := tine.outcome(query)
		if !strings.HasPrefix(got, "error 0A000") || plain.column("SELECT obj_description(" + schema.Literal(relation) + "::regclass, 'pg_class')")[0] != "refused" {
			same(t, tine, query, plain.outcome(query), got)
		}
	}
	agree(t, plain, tine, describeSQL)
}
