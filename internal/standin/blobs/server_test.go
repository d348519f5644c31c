package blobs_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/freeport"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/standin/blobs"
)

const secret = "a secret"

// set is a running set of stand-ins, and a client of it.
type set struct {
	*drivers.Replicas
	t       testing.TB
	configs []blobs.Config
	stop    []func()
}

func startSet(t testing.TB, kind string, servers int, repairEvery time.Duration) *set {
	s := &set{t: t, stop: make([]func(), servers)}
	addrs := make([]string, servers)
	var err error
	for i := range addrs {
		addrs[i], err = freeport.Address()
		require.NoError(t, err)
		s.configs = append(s.configs, blobs.Config{Kind: kind, Dir: t.TempDir(), Secret: secret, Self: addrs[i], Peers: addrs, RepairEvery: repairEvery, CompareAllEvery: never})
	}
	for i := range addrs {
		s.start(i)
	}
	s.Replicas, err = drivers.OpenStandins(kind, secret, addrs)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func (s *set) start(i int) {
	listener, err := net.Listen("tcp", s.configs[i].Self)
	require.NoError(s.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- blobs.Serve(ctx, listener, s.configs[i]) }()
	s.stop[i] = sync.OnceFunc(func() {
		cancel()
		require.NoError(s.t, <-ended)
	})
	s.t.Cleanup(s.stop[i])
}

func (s *set) await(what string, done func() bool) {
	require.Eventually(s.t, done, 2*time.Minute, 20*time.Millisecond, what)
}

// awaitHolds waits until the i-th server has sound copies of ids, and nothing else.
func (s *set) awaitHolds(i int, ids []blob.ID) {
	s.await(fmt.Sprint("the blobs of server ", i), func() bool {
		var held []blob.ID
		for id, err := range s.Member(i).List(s.t.Context(), "", blob.EndID) {
			if err != nil {
				return false
			}
			if stored, err := s.Member(i).Get(s.t.Context(), id, 0, id.StoredSize()); err != nil || blob.Verify(id, stored) != nil {
				return false
			}
			held = append(held, id)
		}
		return slices.Equal(held, ids)
	})
}

func (s *set) requireReadable(ids []blob.ID) {
	for _, id := range ids {
		got, err := blobtest.Read(s.t, s, []blob.Extent{{Blob: id, Length: id.Size()}}, 0, id.Size())
		require.NoError(s.t, err)
		require.True(s.t, bytes.Equal(blobtest.Contents(0, int(id.Size())), got))
	}
}

func (s *set) write() []blob.ID {
	ids := slices.Concat(blobtest.WriteMany(s.t, s, 20, 3000), blobtest.WriteMany(s.t, s, 1, 400_000))
	slices.Sort(ids)
	return ids
}

func eachKind(t *testing.T, servers int, repairEvery time.Duration, test func(*testing.T, *set)) {
	t.Parallel()
	for _, kind := range []string{"file", "s3"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			test(t, startSet(t, kind, servers, repairEvery))
		})
	}
}

const (
	eager = 50 * time.Millisecond
	never = time.Hour
)

func TestConformance(t *testing.T) {
	eachKind(t, 3, never, func(t *testing.T, s *set) { blobtest.Conform(t, s) })
}

func TestAnAcknowledgedBlobSurvivesTheLossOfAnyServer(t *testing.T) {
	eachKind(t, 3, never, func(_ *testing.T, s *set) {
		ids := s.write()
		for i := range 3 {
			s.stop[i]()
			s.requireReadable(ids)
			s.start(i)
		}
	})
}

func TestTheThirdCopyFollowsWithoutRepair(t *testing.T) {
	eachKind(t, 3, never, func(_ *testing.T, s *set) {
		ids := s.write()
		for i := range 3 {
			s.awaitHolds(i, ids)
		}
	})
}

func TestBlobsThatShareABeatGetAllTheirCopies(t *testing.T) {
	eachKind(t, 3, never, func(t *testing.T, s *set) {
		store, ids := blob.NewStore(s), make([]blob.ID, 128)
		var writers errgroup.Group
		for i := range ids {
			writers.Go(func() error {
				time.Sleep(time.Duration(i/32) * 150 * time.Millisecond) // newcomers are not held
				extents, err := store.Write(t.Context(), branch.Main+branch.ID(1+i%32), bytes.NewReader(blobtest.Contents(0, 3000)))
				if err == nil {
					ids[i] = extents[0].Blob
				}
				return err
			})
		}
		require.NoError(t, writers.Wait())
		slices.Sort(ids)
		for i := range 3 {
			s.awaitHolds(i, ids)
		}
	})
}

// Such reads share recycled buffers, in the servers and in their client.
func TestSmallReadsOfALargeBlobDoNotMix(t *testing.T) {
	eachKind(t, 3, never, func(t *testing.T, s *set) {
		store, contents := blob.NewStore(s), blobtest.Contents(0, 900_000)
		extents, err := store.Write(t.Context(), branch.Main, bytes.NewReader(contents))
		require.NoError(t, err)
		var readers errgroup.Group
		for off := int64(0); off < 880_000; off += 7000 {
			readers.Go(func() error {
				for range 2 { // the second is from the cache
					var got bytes.Buffer
					if err := store.Read(t.Context(), &got, extents, off, 20_000); err != nil || !bytes.Equal(got.Bytes(), contents[off:off+20_000]) {
						return errors.Join(err, fmt.Errorf("wrong bytes at %d", off))
					}
				}
				return nil
			})
		}
		require.NoError(t, readers.Wait())
	})
}

func TestOneServerAloneAcknowledgesNothing(t *testing.T) {
	eachKind(t, 3, never, func(t *testing.T, s *set) {
		s.stop[0]()
		s.stop[1]()
		_, err := blob.NewStore(s).Write(t.Context(), 2, bytes.NewReader([]byte("x")))
		require.ErrorIs(t, err, branch.ErrUnavailable)
		id := blob.NewID(2, 1)
		_, err = s.Get(t.Context(), id, 0, id.StoredSize())
		require.ErrorIs(t, err, branch.ErrUnavailable, "one server cannot tell that a blob is missing")
	})
}

func TestASilentServerHoldsUpNoCall(t *testing.T) {
	eachKind(t, 3, never, func(t *testing.T, s *set) {
		s.stop[0]()
		silent, err := net.Listen("tcp", s.configs[0].Self)
		require.NoError(t, err)
		defer silent.Close()
		s.requireReadable(s.write())
	})
}

func TestAnEmptyDiskIsRefilled(t *testing.T) {
	eachKind(t, 3, eager, func(t *testing.T, s *set) {
		ids := s.write()
		for i := range 3 {
			s.stop[i]()
			require.NoError(t, os.RemoveAll(s.configs[i].Dir))
			s.start(i)
			s.awaitHolds(i, ids)
		}
		s.requireReadable(ids)
	})
}

func TestAServerCatchesUpOnPutsAndDeletes(t *testing.T) {
	eachKind(t, 3, eager, func(t *testing.T, s *set) {
		deleted := s.write()
		s.awaitHolds(0, deleted)
		s.stop[0]()
		require.NoError(t, s.Delete(t.Context(), deleted))
		kept := s.write()
		for i := 1; i < 3; i++ { // they forget what they deleted
			s.stop[i]()
			s.start(i)
		}
		s.start(0)
		for i := range 3 {
			s.awaitHolds(i, kept)
		}
	})
}

func TestAMissedPutIsRepairedWhateverTheTimeInItsID(t *testing.T) {
	eachKind(t, 3, eager, func(t *testing.T, s *set) {
		ctx := t.Context()
		for i := range 6 { // the first comparison with each of the two peers can account for one
			id, stored := blobtest.Dated(time.Now().Add([]time.Duration{-time.Hour, time.Hour}[i%2]))
			require.NoError(t, errors.Join(s.Member(1).Put(ctx, id, stored), s.Member(2).Put(ctx, id, stored)))
			s.await("the third copy", func() bool {
				_, err := blob.GetVerified(t.Context(), s.Member(0), id, 0, id.StoredSize())
				return err == nil
			})
		}
	})
}

func TestDamagedCopiesAreReplacedWithoutAReader(t *testing.T) {
	eachKind(t, 3, eager, func(t *testing.T, s *set) {
		ids := s.write()
		for i := range 3 {
			s.awaitHolds(i, ids)
		}
		damaged := 0
		require.NoError(t, filepath.Walk(s.configs[1].Dir, func(path string, info os.FileInfo, err error) error {
			if err != nil || info.Size() < 10_000 {
				return err
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, 5000), 2000)
			require.NoError(t, err)
			damaged++
			return file.Close()
		}))
		require.GreaterOrEqual(t, damaged, 2, "a segment and a large blob")
		s.awaitHolds(1, ids)
	})
}

func TestALargerSetKeepsThreeCopiesOfEachBlob(t *testing.T) {
	eachKind(t, 6, 4*eager, func(_ *testing.T, s *set) {
		ids := s.write()
		s.stop[2]()
		require.NoError(s.t, os.RemoveAll(s.configs[2].Dir))
		s.requireReadable(ids)
		s.start(2)
		s.awaitHolds(2, slices.DeleteFunc(ids, func(id blob.ID) bool { return !s.Belongs(id, 2) }))
	})
}

func TestTheWrongSecretOpensNothing(t *testing.T) {
	eachKind(t, 1, never, func(t *testing.T, s *set) {
		id := s.write()[0]
		stranger, err := drivers.OpenStandins(s.configs[0].Kind, "another", s.configs[0].Peers)
		require.NoError(t, err)
		defer stranger.Close()
		_, err = stranger.Get(t.Context(), id, 0, id.StoredSize())
		require.Error(t, err)
		require.Error(t, stranger.Delete(t.Context(), []blob.ID{id}))
		s.requireReadable([]blob.ID{id})
	})
}

// BenchmarkLife counts the CPU of the client and of all three servers.
func BenchmarkLife(b *testing.B) {
	for _, kind := range []string{"file", "s3"} {
		for writers, think := range map[int]time.Duration{1: 0, 64: 0, 200: 100 * time.Millisecond} {
			b.Run(fmt.Sprintf("%s/writers=%d/think=%v", kind, writers, think), func(b *testing.B) {
				blobtest.BenchmarkLife(b, startSet(b, kind, 3, 0), writers, think)
			})
		}
	}
}

func TestASetBelongsToOneCluster(t *testing.T) {
	eachKind(t, 3, never, func(t *testing.T, s *set) {
		var nodes errgroup.Group
		for range 3 {
			nodes.Go(func() error { return s.Claim(t.Context(), "first") })
		}
		require.NoError(t, nodes.Wait())
		require.Empty(t, blobtest.List(t, s, "", blob.EndID), "reclaim would delete a mark that it saw")
		s.stop[0]()
		require.ErrorIs(t, s.Claim(t.Context(), "second"), drivers.ErrTaken)
		require.NoError(t, s.Claim(t.Context(), "first"))
	})
}

func TestOfClustersThatClaimASetAtOnceAtMostOneGetsIt(t *testing.T) {
	eachKind(t, 3, never, func(t *testing.T, s *set) {
		answers := make(chan error)
		const clusters = 4
		for i := range clusters {
			go func() { answers <- s.Claim(t.Context(), fmt.Sprint(i)) }()
		}
		refused := 0
		for range clusters {
			if errors.Is(<-answers, drivers.ErrTaken) {
				refused++
			}
		}
		require.GreaterOrEqual(t, refused, clusters-1)
	})
}

func TestASetThatARestoreSharesGoesToTheFirstToUseIt(t *testing.T) {
	eachKind(t, 3, never, func(t *testing.T, s *set) {
		ctx := t.Context()
		outlived := func(backup string) bool {
			is, err := s.Outlived(ctx, backup)
			require.NoError(t, err)
			return is
		}
		require.NoError(t, s.Claim(ctx, "secret"))
		require.NoError(t, s.Outlive(ctx, "backup"))
		require.False(t, outlived("backup"))
		require.NoError(t, s.Inherit(ctx, "backup", "restored"))
		s.stop[0]()
		require.NoError(t, s.Hold(ctx, "live"))
		require.NoError(t, s.Inherit(ctx, "backup", "restored"), "as at a restart")
		require.ErrorIs(t, s.Hold(ctx, "restored"), drivers.ErrHeld)
		require.NoError(t, s.Hold(ctx, "live"))
		require.NoError(t, s.Claim(ctx, "secret"))
		require.True(t, outlived("backup"))

		require.NoError(t, s.OutliveIfClaimed(ctx, "of an earlier release"))
		require.True(t, outlived("of an earlier release"))

		require.False(t, outlived("made with this copy"))
		require.NoError(t, s.Inherit(ctx, "made with this copy", "heir"))
		require.NoError(t, s.Hold(ctx, "heir"))
		require.True(t, outlived("made with this copy"))
	})
}
