package primary

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

const a, b = "192.0.2.1", "192.0.2.2" // in a network in memory

// The clock is synctest's, so these tests count the Follower's own timeouts, and no machine's speed.

func TestNoLoginWaitsForTheOldPrimaryOnceTheNewOneIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		hosts         string
		before, after []string // the addresses of db
		within        time.Duration
	}{
		"two hosts":                 {"db,other", []string{a}, []string{a}, time.Second},
		"a name that moves":         {"db", []string{a}, []string{b}, 3 * time.Second},
		"a name with two addresses": {"db", []string{a, b}, []string{a, b}, 3 * time.Second},
	} {
		for fate, old := range map[string]machine{"vanished": vanished, "frozen": frozen} {
			t.Run(name+", "+fate, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := &network{t: t, names: map[string][]string{"db": c.before, "other": {b}}, machines: map[string]machine{b: standby}}
					_, config := n.follow("postgres://u@" + c.hosts + "/app?sslmode=prefer&connect_timeout=20")
					held, err := pgconn.ConnectConfig(t.Context(), config)
					require.NoError(t, err)
					time.Sleep(time.Second)
					n.change(func() { n.machines[a] = old })
					time.Sleep(6 * time.Second)
					ended := make(chan error, 2)
					go func() { ended <- held.Ping(t.Context()) }()
					go func() {
						_, err := pgconn.ConnectConfig(t.Context(), config)
						ended <- err
					}()
					time.Sleep(time.Second)
					require.Empty(t, ended)

					n.change(func() { n.names["db"], n.machines[b] = c.after, sound })
					time.Sleep(c.within)
					require.Len(t, ended, 2)
					began := time.Now()
					conn, err := pgconn.ConnectConfig(t.Context(), config)
					require.NoError(t, err)
					require.Equal(t, b, ip(conn.Conn().RemoteAddr().String()))
					require.Zero(t, time.Since(began), "it tried the old address first")
				})
			})
		}
	}
}

func TestANameMayLeadToThePrimaryByAnotherAddressEachTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t, names: map[string][]string{"db": {a}}}
		_, config := n.follow("postgres://u@db/app?sslmode=disable")
		var held []*pgconn.PgConn
		for _, ips := range [][]string{{a}, {b}, {b, a}, {a}} {
			n.change(func() { n.names["db"] = ips })
			conn, err := pgconn.ConnectConfig(t.Context(), config)
			require.NoError(t, err)
			held = append(held, conn)
			time.Sleep(time.Second)
		}
		for _, conn := range held {
			require.NoError(t, conn.Ping(t.Context()))
		}
	})
}

func TestADialEndsThoughTheURLHasNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t, names: map[string][]string{"db": {a}}, machines: map[string]machine{a: vanished}}
		f, config := n.follow("postgres://u@db/app?sslmode=disable")
		began := time.Now()
		_, err := pgconn.ConnectConfig(t.Context(), config)
		require.Error(t, err)
		require.Equal(t, dialTimeout, time.Since(began))
		require.True(t, f.Lost())
	})
}

func TestASlowServerIsNotTakenForADeadOne(t *testing.T) {
	for _, login := range []machine{3 * time.Second, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			n := &network{t: t, names: map[string][]string{"db": {a, b}}, machines: map[string]machine{a: login, b: login}}
			f, config := n.follow("postgres://u@db/app?sslmode=disable&connect_timeout=2")
			conn, err := pgconn.ConnectConfig(t.Context(), config)
			require.NoError(t, err)
			time.Sleep(time.Minute)
			require.False(t, f.Lost())
			require.Zero(t, f.Silence())
			require.NoError(t, conn.Ping(t.Context()))
			n.change(func() { require.LessOrEqual(t, n.dials, 2+int(login/checkTimeout)) })
		})
	}
}
