package follow

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// second returns the world of another host of the same main, which has yet to join.
func (w *world) second(server string) *world {
	address, err := url.Parse(w.hostURL)
	require.NoError(w, err)
	if address.Path != "/app" {
		server = newDatabase(w, server, address.Path[1:])
	}
	other := *w
	other.hostURL, other.host, other.onHost, other.donors = server, open(w, server, 2), dial(w, server), []*Follower{w.Follower}
	return &other
}

func TestANewHostIsSeededFromAnother(t *testing.T) {
	defer func(pages int64) { rangePages = pages }(rangePages)
	rangePages = 16
	w := newWorld(t, awkwardSchema(t)+`;
		CREATE TABLE items (id int PRIMARY KEY, n int); INSERT INTO items SELECT generate_series(1, 25000), 0;
		CREATE TABLE entries AS SELECT id % 100 AS n FROM items; CREATE TABLE lagging (id int PRIMARY KEY, n int); INSERT INTO lagging TABLE items LIMIT 50`)
	w.check()
	w.sql(`UPDATE items SET n = 1 WHERE id % 100 = 0; DELETE FROM entries WHERE n = 7; ALTER TABLE items ADD more text DEFAULT 'more'`)
	w.check()

	// The donor is behind in one table, and in another has a row that main has not, which shows where each was read.
	side := func(name string) string {
		return ask[string](w, w.onMain, `SELECT 'tine_main.t' || id FROM tine.tables WHERE relation = $1::text::regclass`, name)
	}
	holder := dial(t, w.hostURL)
	_, err := holder.Exec(t.Context(), `INSERT INTO `+side("items")+` (tine_xmin, c1) VALUES ('0', -1); COMMIT; BEGIN; SELECT FROM `+side("lagging")+` FOR UPDATE`)
	require.NoError(t, err)
	w.sql(`UPDATE lagging SET n = 2`)

	other := w.second(postgrestest.Start(t))
	other.join()
	other.reach(other.fork().Cut.Rows)
	require.Equal(t, -1, ask[int](other, other.onHost, `DELETE FROM `+side("items")+` WHERE c1 < 0 RETURNING c1`))
	other.sql(`UPDATE items SET n = 3 WHERE id < 5; DELETE FROM entries WHERE n = 8`)
	other.check()
}
