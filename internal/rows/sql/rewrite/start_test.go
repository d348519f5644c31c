package rewrite

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const jobsSchema = `
	CREATE TABLE jobs (id int PRIMARY KEY, state text NOT NULL, due int NOT NULL, queue text NOT NULL, rank int NOT NULL, ended date);
	INSERT INTO jobs SELECT n, 'ready', n, 'q' || n % 2, 0 FROM generate_series(1, 6000) n;
	CREATE INDEX ON jobs (due) WHERE state = 'ready';
	CREATE INDEX ON jobs (queue, rank, id) WHERE ended IS NULL;
	ANALYZE`

// Each gives the next job of a queue that is drained in one way.
var queues = map[string]struct{ drain, next string }{
	"deleted":   {`DELETE FROM jobs WHERE id <= 3000`, `SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED`},
	"backward":  {`DELETE FROM jobs WHERE id > 3000`, `SELECT max(id) FROM jobs`},
	"claimed":   {`UPDATE jobs SET state = 'done' WHERE id <= 3000`, `SELECT due FROM jobs WHERE state = 'ready' ORDER BY due LIMIT 2`},
	"composite": {`UPDATE jobs SET ended = '2020-01-01' WHERE id <= 3000`, `SELECT id FROM jobs WHERE queue = 'q1' AND ended IS NULL ORDER BY rank, id LIMIT 1`},
}

func TestADrainedQueueCostsWhatIsLeft(t *testing.T) {
	w := newWorld(t, jobsSchema, Options{})
	for name, queue := range queues {
		parent := w.fork(w.root)
		s := w.open(parent)
		s.must(queue.drain)
		for _, s := range []*session{s, w.open(w.fork(parent))} {
			s.must(queue.next)
			s.must(queue.next)
			assert.Less(t, s.reading(`^(jobs|[vh]1)(_.*)?$`, queue.next), 60, name)
		}
	}
}

func TestANotedStartHidesNoRow(t *testing.T) {
	writes := []string{
		`INSERT INTO jobs VALUES (? * 700 + ?, 'ready', ? - 5, 'q1', ? / 8 - ? / 8) ON CONFLICT DO NOTHING`,
		`UPDATE jobs SET state = 'ready', ended = NULL WHERE id = ? * 300 + ?`,
		`UPDATE jobs SET id = id + 10000 * (? - 4), due = -due WHERE id = 3000 + ? - ?`,
		`DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT ?)`,
		`DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id DESC LIMIT ?)`,
		`UPDATE jobs SET state = 'done', ended = '2020-01-01' WHERE id IN (SELECT id FROM jobs WHERE state = 'ready' ORDER BY due, id LIMIT ?)`,
	}
	w, random := newWorld(t, jobsSchema, Options{}), rand.New(rand.NewPCG(1, 1))
	for _, name := range []string{"deleted", "backward", "claimed", "composite"} {
		queue, view, plain := queues[name], w.fork(w.root), newDatabase(t, jobsSchema)
		s, earlier := w.open(view), w.open(view)
		earlier.script(`BEGIN ISOLATION LEVEL REPEATABLE READ`)
		unlocked := strings.TrimSuffix(queue.next, " FOR UPDATE SKIP LOCKED")
		first := earlier.must(unlocked)
		w.rewriter.looks.InvalidateAll()
		plain.must(queue.drain)
		s.must(queue.drain)
		for round := range 40 {
			write, end := fill(random, writes), []string{`COMMIT`, `COMMIT`, `ROLLBACK`}[round%3]
			s.script(`BEGIN`)
			plain.script(`BEGIN`)
			require.Equal(t, plain.outcome(write), s.outcome(write), write)
			if round%4 == 0 { // so that it is noted while the write is open
				w.rewriter.looks.InvalidateAll()
				s.must(queue.next)
			}
			require.Equal(t, plain.must(queue.next), s.must(queue.next), "%s, within %s", name, write)
			s.script(end)
			plain.script(end)
			require.Equal(t, plain.must(queue.next), s.must(queue.next), "%s, after %s; %s", name, write, end)
		}
		require.Equal(t, first, earlier.must(unlocked), name)
		earlier.script(`COMMIT`)
	}
	var noted int
	for _, table := range strings.Split(w.main.must(`SELECT oid::regclass FROM pg_class WHERE relname ~ '^start.*_entries$'`), "; ") {
		if w.main.must(fmt.Sprintf(`SELECT EXISTS (TABLE %s)`, table)) == "t" {
			noted++
		}
	}
	require.GreaterOrEqual(t, noted, len(queues))
}
