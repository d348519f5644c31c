package follow

import (
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestKeysDifferAndLieAboveAllThatABranchSees(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE up (id serial PRIMARY KEY); CREATE TABLE down (id int8 GENERATED ALWAYS AS IDENTITY (INCREMENT -50) PRIMARY KEY)`)
	var mu sync.Mutex
	var drawn []string
	var writers sync.WaitGroup
	for round := range 8 {
		w.sql(`INSERT INTO up DEFAULT VALUES; INSERT INTO down DEFAULT VALUES`)
		store := w.host
		if round%4 == 3 {
			store = w.main
		}
		s := w.session(store, w.fork())
		writers.Go(func() {
			if round%2 == 0 {
				s.must(`BEGIN ISOLATION LEVEL REPEATABLE READ`)
			}
			for range 3 {
				for table, end := range map[string]string{"up": "max", "down": "min"} {
					keys, err := s.try(`INSERT INTO ` + table + ` DEFAULT VALUES RETURNING id`)
					if assert.NoError(t, err) {
						assert.Equal(t, keys, s.must(`SELECT `+end+`(id) FROM `+table))
						assert.Equal(t, keys, s.must(`SELECT currval('`+table+`_id_seq')`))
					}
					keys = append(keys, s.must(`SELECT nextval('`+table+`_id_seq') FROM generate_series(1, 300)`)...)
					mu.Lock()
					drawn = append(drawn, keys...)
					mu.Unlock()
				}
			}
		})
	}
	writers.Wait()
	drawn = append(drawn, ask[[]string](w, w.onMain, `SELECT ARRAY(SELECT id::text FROM up UNION ALL SELECT id::text FROM down)`)...)
	slices.Sort(drawn)
	require.Len(t, slices.Compact(drawn), 8*2*(3*301+1))
}

func TestAHostShowsMainsSequences(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE SEQUENCE s START 5`)
	const state = `SELECT last_value, is_called FROM s`
	require.Equal(t, []string{"5 f"}, w.session(w.host, w.fork()).must(state))

	w.sql(`SELECT setval('s', 100)`)
	s := w.session(w.host, w.fork())
	s.must(`BEGIN READ ONLY`)
	require.Equal(t, []string{"100 t"}, s.must(state))
	s.must(`COMMIT`)
	require.Equal(t, []string{"101"}, s.must(`SELECT nextval('s')`))
	require.Equal(t, []string{"101 t"}, s.must(state))
	_, err := w.onHost.Exec(t.Context(), `INSERT INTO tine.mirrors VALUES (99, tine.now())`)
	require.NoError(t, err)
	require.Equal(t, []string{"101 t"}, s.must(state), "a block that is no longer new")
	require.Equal(t, []string{"102"}, w.session(w.host, w.fork()).must(`SELECT nextval('s')`), "nobody else has drawn")

	w.sql(`ALTER SEQUENCE s INCREMENT 10 RESTART 7`)
	s = w.session(w.host, w.fork())
	require.Equal(t, []string{"7 t t", "7 t t"}, s.must(`
		SELECT key % 10, key < 100, key > lag(key, 1, 0::int8) OVER (ORDER BY n) FROM (SELECT n, nextval('s') FROM generate_series(1, 2) n) s (n, key)`))
	s.must(`SELECT setval('s', 1000)`)
	require.Equal(t, []string{"1010"}, s.must(`SELECT nextval('s')`))
	require.Less(t, ask[int](w, w.onMain, `SELECT nextval('s')`), 1000)
}

func TestHostsLeaveMainHalfOfASequence(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE SEQUENCE s MAXVALUE 99`)
	w.session(w.main, w.fork()).must(`SELECT nextval('s')`)
	w.sql(`SELECT setval('s', 30)`)
	s := w.session(w.host, w.fork())
	for key := 31; key <= 50; key++ {
		require.Equal(t, []string{strconv.Itoa(key)}, s.must(`SELECT nextval('s')`))
	}
	_, err := s.try(`SELECT nextval('s')`)
	require.ErrorContains(t, err, "2200H")
	require.Equal(t, 51, ask[int](w, w.onMain, `SELECT nextval('s')`))
}

func TestAHostsOIDsAreMains(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ``)
	const oids = `SELECT ARRAY(SELECT tine.new_oid() FROM generate_series(1, 600))`
	before, host, after := ask[[]uint32](w, w.onMain, oids), ask[[]uint32](w, w.onHost, oids), ask[[]uint32](w, w.onMain, oids)
	all := slices.Concat(before, host, after)
	require.True(t, slices.IsSorted(all))
	require.Len(t, slices.Compact(all), 1800)
}
