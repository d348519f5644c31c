package rewrite

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Advice is shared, so one run's values must not choose a form that is ruinous for another's.
func TestOneRunsValuesCostNoOtherRun(t *testing.T) {
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL); CREATE INDEX ON t (n);
		INSERT INTO t SELECT i, i * 7919 % 10007 FROM generate_series(1, 10000) i; ANALYZE`, Options{})
	s := w.open(w.fork(w.root))
	s.must(`UPDATE t SET n = n`)
	for _, runs := range [][2]string{
		{`SELECT id FROM t WHERE n >= 10000 ORDER BY n LIMIT 20`, `SELECT id FROM t WHERE n >= 5 ORDER BY n LIMIT 20`},
		{`SELECT count(*) FROM t WHERE id > 5`, `SELECT count(*) FROM t WHERE id > 9990`},
	} {
		s.must(runs[0])
		assert.Less(t, s.reading(`^(t|[vh]1)(_.*)?$`, runs[1]), 200, runs[1])
	}

	const page = `SELECT id FROM t WHERE id > $1 ORDER BY id LIMIT 20`
	s.scope.Param = nil // so that it is planned for NULL
	_, err := s.branch.Rewrite(t.Context(), page, s.scope)
	assert.NoError(t, err)
	s.must(page, "5")
	statement, err := s.branch.Rewrite(t.Context(), page, s.scope)
	assert.NoError(t, err)
	assert.Contains(t, statement.SQL, "tine_fence")
}
