package consensus

import (
	"hash/crc32"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const bulkyGroup, bulkyByte = 3, 'y'

func openBulky(fs vfs.FS) *stateStore {
	s := must(openState(fs, "state", 1<<20, map[GroupID]GroupSpec{bulkyGroup: {Bulky: bulkyByte}}))
	s.loadAnnex()
	return s
}

func digests(r Reader) map[string]uint32 {
	all := map[string]uint32{}
	c := r.Cursor(nil, nil)
	defer c.Close()
	for ok := c.First(); ok; ok = c.Next() {
		got, _ := r.Get(c.Key())
		all[string(c.Key())] = crc32.ChecksumIEEE(c.Value()) + crc32.ChecksumIEEE(got)
	}
	return all
}

func change(s *stateStore, fn func(Writer)) {
	defer s.joinEra().leave()
	w := newStaging(s.db, bulkyGroup, s.annex)
	fn(w)
	b := w.finish()
	check(b.Commit(pebble.NoSync))
	check(b.Close())
}

// Sweeps run all the while. An old View, and what is left after a loss of power, must each be a state that once was.
func TestAnnexedValuesOutlastSweepsAndLostPower(t *testing.T) {
	fs, group := vfs.NewCrashableMem(), new(Group)
	s, model := openBulky(fs), NewMemory()
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		for {
			select {
			case <-stop:
				close(stopped)
				return
			default:
				s.sweep(t.Context())
				runtime.Gosched()
			}
		}
	}()
	states := []map[string]uint32{{}}
	held, heldAt := s.capture(group), 0
	for step := 1; step <= 400; step++ {
		change(s, func(w Writer) {
			for range 1 + random.IntN(4) {
				key, value := []byte{"yyyz"[random.IntN(4)], byte(random.IntN(12))}, make([]byte, random.IntN(1<<random.IntN(16)+1))
				_, _ = source.Read(value)
				if random.IntN(4) == 0 {
					copy(value, formMark+"\x01")
				}
				removes := random.IntN(5) == 0
				for _, to := range []Writer{w, model} {
					to.Set(key, value)
					if removes {
						to.DeleteRange(key, []byte{key[0], key[1] + 2})
					}
				}
			}
		})
		states = append(states, digests(model))
		if random.IntN(6) == 0 {
			require.Equal(t, states[heldAt], digests(reader{held.snapshot, bulkyGroup, s.annex}))
			s.leave(held)
			s.outdate(nil)
			held, heldAt = s.capture(group), step
		}
		if random.IntN(40) == 0 {
			check(s.db.Flush())
		}
		if random.IntN(6) == 0 {
			after := openBulky(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(uint64(step), 0))}))
			require.Contains(t, states, digests(reader{after.db, bulkyGroup, after.annex}))
			after.close()
		}
	}
	s.leave(held)
	close(stop)
	<-stopped
	s.close()
}

func TestTheAnnexReusesPagesAndRemovesEmptyFiles(t *testing.T) {
	fs := vfs.NewMem()
	s := openBulky(fs)
	defer s.close()
	for range 20 {
		change(s, func(w Writer) { w.Set([]byte{bulkyByte}, make([]byte, 3*pageBytes)) })
		s.sweep(t.Context())
	}
	require.EqualValues(t, 6*pageBytes, must(fs.Stat(s.annex.path(0))).Size())
	require.GreaterOrEqual(t, s.size(bulkyGroup), int64(3*pageBytes), "the log that is kept for a joining node goes by this")

	removed := s.keep(bulkyGroup)
	s.reset([]GroupID{bulkyGroup}, nil)
	s.sweep(t.Context())
	require.Len(t, digests(reader{removed, bulkyGroup, s.annex}), 1)
	s.release(removed)
	s.sweep(t.Context())
	_, err := fs.Stat(s.annex.path(0))
	require.Error(t, err)
}
