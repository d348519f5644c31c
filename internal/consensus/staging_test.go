package consensus

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStagingAgreesWithMemory(t *testing.T) {
	db := must(pebble.Open("", pebbleOptions(vfs.NewMem())))
	defer db.Close()
	all := func(r Reader) (pairs []string) {
		c := r.Cursor(nil, nil)
		defer c.Close()
		for ok := c.First(); ok; ok = c.Next() {
			pairs = append(pairs, string(c.Key())+"="+string(c.Value()))
		}
		return pairs
	}
	random, model := rand.New(rand.NewPCG(1, 2)), NewMemory()
	for range 200 {
		s := newStaging(db, 3, nil)
		for range random.IntN(30) {
			key, value := []byte{byte(random.IntN(20))}, []byte("abc")[:random.IntN(4)]
			switch n := random.IntN(40); {
			case n == 0:
				require.Equal(t, all(model), all(s))
			case n == 1:
				model.DeleteRange(key, []byte{key[0] + 3})
				s.DeleteRange(key, []byte{key[0] + 3})
			case n < 8:
				model.Delete(key)
				s.Delete(key)
			case n < 20:
				model.Set(key, value)
				s.Set(key, value)
			default:
				want, wanted := model.Get(key)
				got, found := s.Get(key)
				require.Equal(t, wanted, found)
				require.Equal(t, string(want), string(got))
			}
		}
		b := s.finish()
		require.NoError(t, b.Commit(pebble.NoSync))
		require.NoError(t, b.Close())
		require.Equal(t, all(model), all(reader{db, 3, nil}))
	}
}
