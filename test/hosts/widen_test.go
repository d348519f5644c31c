package hosts_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// Forks are taken between the changes. Some have read the table by the next, and some have not.
func TestEachForkKeepsItsOwnWidthsThroughMergesAndReverts(t *testing.T) {
	main := newSite(t, shared, `CREATE TABLE t (code varchar(6) PRIMARY KEY, state varchar(4), total numeric(6,2), at timestamp(0), pad text); CREATE INDEX ON t (state);
		INSERT INTO t SELECT g, 'open', g / 7.0, '2020-01-01', repeat('x', 1000) FROM generate_series(1, 2500) g`)
	const digest = `SELECT sum(hashtext(t::text)) || ' ' || (SELECT count(*) FROM t WHERE state = 'open') FROM t`
	// What a write makes of values that only some of the types hold.
	probe := func(s *site) (outcome string) {
		for _, set := range []string{`state = 'shipped'`, `total = 1.2345`, `total = 123456`, `at = '2020-01-01 00:00:00.25'`, `code = 'a long one'`} {
			row, err := s.try(`BEGIN; UPDATE t SET ` + set + ` WHERE code = '9' RETURNING concat_ws(',', code, state, total, at)`)
			s.exec(`ROLLBACK`)
			outcome += fmt.Sprintln(row, err)
		}
		return outcome
	}
	want := map[*site]string{}
	forkAll := func() {
		now := main.exec(digest) + probe(main)
		for _, host := range []string{"host1", "host2"} {
			early, late := main.fork(host), main.fork(host)
			want[early], want[late] = now, now
			require.Equal(t, now, early.exec(digest)+probe(early), host)
		}
	}
	merged := func(sql string) uint64 {
		fork := main.fork("host2")
		fork.exec(sql)
		reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, KeepSeconds: new(600.0)})
		require.NoError(t, err)
		require.True(t, reply.Landed, "%s", reply.Conflicts)
		return reply.ID
	}
	var widened uint64
	for n, change := range []func(){
		func() {
			main.exec(`ALTER TABLE t ALTER total TYPE numeric, ALTER at TYPE timestamp(3); UPDATE t SET total = 0.123456, at = at + '0.5 s' WHERE code < '11'`)
		},
		func() {
			widened = merged(`ALTER TABLE t ALTER state TYPE varchar(20); UPDATE t SET state = 'returned' WHERE code = '20'`)
		},
		func() {
			reply, err := shared.Client.Revert(t.Context(), api.RevertRequest{Merge: widened})
			require.NoError(t, err)
			require.True(t, reply.Landed, "%s", reply.Conflicts)
		},
		func() {
			main.exec(`UPDATE t SET state = 'a' WHERE code = '30'; ALTER TABLE t ALTER code TYPE varchar(12); UPDATE t SET code = 'twelve chars' WHERE code = '31';
				ALTER TABLE t ALTER state TYPE text; DELETE FROM t WHERE code LIKE '4%'`)
		},
	} {
		forkAll()
		winner := main.fork("host1")
		winner.exec(fmt.Sprintf(`UPDATE t SET total = 5.5 WHERE code = '7%d'`, n))
		change()
		if n == 2 { // the revert has filled the table again
			require.Len(t, winner.merge(main).Conflicts, 1)
		} else if n != 1 { // for which no later write may come
			winner.land(main)
		}
	}
	forkAll()
	for fork, was := range want {
		require.Equal(t, was, fork.exec(digest)+probe(fork), "%s on %q", fork.Name, fork.Host)
	}
	require.Equal(t, "5.50 10.14 10.29 5.5", main.exec(`SELECT total FROM t WHERE code LIKE '7_' AND code < '74' ORDER BY code`))
}
