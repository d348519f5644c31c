package pool

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestLastingLeasesLeaveAPartOfASmallServer(t *testing.T) {
	for _, c := range []struct {
		name                  string
		capacity, shares, got int
		grows                 bool
	}{
		{"many branches", 67, 100, 51, true},
		{"one branch", 67, 1, 46, true},
		{"main", 67, 1, 51, false},
		{"one of three nodes", 22, 100, 17, true},
		{"a full server", 0, 1, leastBackends, true},
		{"a large server", 900, 200, 112, true},
	} {
		p := New(&pgconn.Config{RuntimeParams: map[string]string{}}, nil, 32)
		p.Grows, p.capacity = c.grows, c.capacity
		shares := make([]Share, c.shares)
		for i := range 200 {
			s := &shares[i%len(shares)]
			s.MaxBusy = 200
			if l := (&Lease{Share: s, Term: Lasting}); p.admits(s, Lasting) {
				p.grant(l)
				p.stall(l)
			}
		}
		require.Equal(t, c.got, p.lasting, c.name)
		require.True(t, p.admits(&Share{MaxBusy: 1}, Brief), c.name)
	}
}
