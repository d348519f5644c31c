package shard

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

var seeds = flag.Int("seeds", 12, "how many seeds the comparison of shards with and without tails runs")

// twins gives the same commands to a shard that keeps tails and to one that does not.
type twins struct {
	*testing.T
	*rand.Rand
	lazy, eager *script
	sent        []Commit
	uploads     []blob.ID
	cuts        []Cut
	live        []branch.ID
	branches    branch.ID
	merges      branch.MergeID
}

func TestTailsChangeNoAnswer(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := &twins{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), lazy: newScript(), eager: newScript(), live: []branch.ID{2, 3}, branches: 3}
			steps := slices.Concat(slices.Repeat([]func(){w.commit}, 14), []func(){w.redeliver, w.redeliver, w.cut, w.merge, w.reclaim, w.reclaim, w.discard, w.restart})
			for range 250 {
				steps[w.IntN(len(steps))]()
				w.compareReads()
			}
			for _, id := range w.live {
				w.apply(Command{Settle: id})
			}
			w.reclaim()
			w.compareStored()
		})
	}
}

func (w *twins) branch() branch.ID { return w.live[w.IntN(len(w.live))] }

func (w *twins) key() string { return string([]byte{byte(Files + w.IntN(2)), byte('a' + w.IntN(5))}) }

func (w *twins) request() string { return fmt.Sprint("request ", w.IntN(150), ".") }

func (w *twins) apply(c Command) Result {
	want := w.eager.apply(c)
	if c.Commit != nil {
		c.Commit = new(*c.Commit)
		c.Commit.Defer = c.Commit.Attempt%16 != 0
	}
	require.Equal(w, want, w.lazy.apply(c))
	return want
}

func (w *twins) commit() {
	id := w.branch()
	c := Commit{Branch: id, Attempt: w.Uint64(), Base: w.eager.Branch(id).Head, Reads: Spans{{From: w.key()}}, Bytes: 1}
	if w.IntN(4) == 0 {
		c.Base -= min(c.Base, branch.Version(w.IntN(6)))
	}
	if w.IntN(100) == 0 {
		c.Bytes = maxTailChurn
	}
	if w.IntN(2) == 0 {
		c.Request, c.Anew, c.Answer = w.request(), w.IntN(4) == 0, fmt.Append(nil, c.Attempt)[:w.IntN(2)*5]
	}
	for _, key := range slices.Compact([]string{w.key(), w.key()}) {
		c.Writes = append(c.Writes, w.version(&c, key))
	}
	w.sent = append(w.sent, c)
	w.apply(Command{Commit: &c})
}

// version is a deletion, a copy of what the commit has read, or an upload that comes with it or is in a store.
func (w *twins) version(c *Commit, key string) Version {
	v := Version{Key: key}
	switch kind := w.IntN(5); kind {
	case 0:
		return v
	case 1:
		stored, ok := w.eager.KV.Get(currentKey(c.Branch, c.Reads[0].From))
		if old, blobs := parse(append(stored, 0, 0, 0, 0, 0)[:max(len(stored), 5)]); ok && key[0] == c.Reads[0].From[0] {
			v.Data, v.Blobs = old.Data, slices.Collect(eachBlob(blobs))
		}
		return v
	default:
		upload := blob.ID(fmt.Sprintf("1%011x%016x-%x-%x-%c", len(w.uploads)+w.IntN(4), w.Uint64(), c.Branch, 1+w.IntN(9), "lyy"[kind-2]))
		v.Data, v.Blobs, c.Uploads, w.uploads = []byte(upload), []blob.ID{upload}, append(c.Uploads, upload), append(w.uploads, upload)
		if upload.Young() {
			c.Young = append(c.Young, Young{Space: key[0], Blob: upload, Stored: []byte(upload)[:min(w.IntN(8), 1)*len(upload)]})
		}
		return v
	}
}

// redeliver sends a recent commit again, as it was or as a new attempt.
func (w *twins) redeliver() {
	if len(w.sent) == 0 {
		return
	}
	c := w.sent[max(len(w.sent)-1-w.IntN(4), 0)]
	copies := slices.ContainsFunc(c.Writes, func(v Version) bool { return len(v.Blobs) > 0 && !slices.Contains(c.Uploads, v.Blobs[0]) })
	expired := slices.Contains(w.eager.Probe(c.Uploads, Latest), Unused) // which a tail may still keep, and so accept
	if !copies && !expired && w.IntN(2) == 0 {
		c.Attempt, c.Base = w.Uint64(), w.eager.Branch(c.Branch).Head
	}
	if slices.Contains(w.live, c.Branch) {
		w.apply(Command{Commit: &c})
	}
}

// cut settles nothing. Half of them are read, some time later.
func (w *twins) cut() {
	w.cuts = append(w.cuts[max(len(w.cuts)-3, 0):], Cut{Branch: w.branch(), At: branch.Version(w.eager.version)})
	q := &Query{Branch: w.cuts[0].Branch, At: w.cuts[0].At}
	if w.IntN(2) == 0 {
		return
	}
	if b := w.lazy.Branch(q.Branch); b.Unsettled() && b.Tail.First <= q.At {
		_, err := w.lazy.Delta(q)
		require.Equal(w, ErrUnsettled, err)
		w.apply(Command{Settle: q.Branch})
	}
	w.compareDelta(q)
}

func (w *twins) merge() {
	w.merges++
	step := &MergeStep{Target: w.branch(), ID: w.merges}
	w.apply(Command{Commit: &Commit{Branch: step.Target, Attempt: w.Uint64(), Base: Latest, Merge: step.ID, Writes: []Version{{Key: w.key(), Data: []byte("merged")}}}})
	w.commit()
	w.apply(Command{Close: step})
	w.commit()
	w.apply(Command{Reveal: step})
}

// reclaim forgets no change, since a tail remembers them for longer.
func (w *twins) reclaim() {
	now := branch.Version(w.eager.version)
	if plan := w.eager.PlanRetain(now, w.cuts); plan != nil {
		w.apply(Command{Retain: plan})
	}
	w.apply(Command{Sweep: &Sweep{}})
}

func (w *twins) discard() {
	i := w.IntN(len(w.live))
	ids := []branch.ID{w.live[i]}
	w.apply(Command{Fence: ids, LeftBy: branch.ID(w.IntN(2) * 1000)})
	w.commit()
	if w.IntN(3) == 0 {
		w.apply(Command{Retire: &Retire{Branch: ids[0], Oldest: branch.Version(w.eager.version - min(w.eager.version, 10))}})
	}
	w.apply(Command{Drop: ids})
	w.cuts = slices.DeleteFunc(w.cuts, func(cut Cut) bool { return cut.Branch == ids[0] })
	w.branches++
	w.live[i] = w.branches
}

func (w *twins) restart() { require.NoError(w, w.lazy.machine.Load(w.lazy.kv, w.lazy.version)) }

func (w *twins) compareDelta(q *Query) {
	want, wantErr := w.eager.Delta(q)
	got, err := w.lazy.Delta(q)
	require.Equal(w, wantErr, err)
	require.Equal(w, fmt.Sprint(want), fmt.Sprint(got), "%+v", q)
}

func (w *twins) compareReads() {
	id, key, request := w.branch(), w.key(), w.request()
	w.compareDelta(&Query{Branch: id, At: Latest})
	w.compareDelta(&Query{Branch: id, At: Latest, Since: branch.Version(w.Uint64N(w.eager.version + 1)), From: key[:w.IntN(2)*2], Request: request})
	require.Equal(w, fmt.Sprint(w.eager.Own(id, key, Latest)), fmt.Sprint(w.lazy.Own(id, key, Latest)))
	require.Equal(w, w.eager.Answer(id, request), w.lazy.Answer(id, request))
	require.Equal(w, w.eager.Earlier(1000, request), w.lazy.Earlier(1000, request))

	// Whatever a live branch needs is kept, and has its contents.
	recent := w.uploads[max(len(w.uploads)-30, 0):]
	for _, id := range recent {
		for space := range byte(Objects) {
			require.True(w, !w.lazy.has(youngKey(space+1, id)) || bytes.Equal(w.lazy.Young(space+1, id), []byte(id)))
		}
	}
	uses := w.lazy.Probe(recent, Latest)
	for i, use := range w.eager.Probe(recent, Latest) {
		if id := recent[i]; use == Referenced && slices.Contains(w.live, id.Owner()) {
			require.Equal(w, Referenced, uses[i])
			for space := range byte(Objects) {
				require.True(w, len(w.eager.Young(space+1, id)) == 0 || bytes.Equal(w.lazy.Young(space+1, id), []byte(id)))
			}
		}
	}
}

// collect does the collector's part, and returns the blobs that it would delete from a store.
func (s *script) collect() (deleted []blob.ID) {
	for _, suspect := range s.Suspects("", -1) {
		ids := []blob.ID{suspect.Blob}
		if s.Probe(ids, Latest)[0] == Unused {
			if !s.Holds(suspect.Space, ids)[0] {
				deleted = append(deleted, suspect.Blob)
			}
			s.apply(Command{Shed: &Shed{Space: suspect.Space, Blobs: ids}})
		}
		s.apply(Command{Acquit: &Acquit{Suspects: []Suspect{suspect}}})
	}
	return deleted
}

// compareStored is for the end, when all is settled. Nothing of a tail may be left over, nor missing.
func (w *twins) compareStored() {
	w.apply(Command{Sweep: &Sweep{Forget: branch.Version(w.eager.version), Seal: 1 << 40}})
	require.Equal(w, w.eager.collect(), w.lazy.collect())
	dump := func(s *script) []string {
		all := map[string]string{}
		for key, value := range s.between(nil, nil) {
			switch t := table(key[0]); {
			case t == youngs && key[1] == 0:
				require.True(w, slices.Contains([]bool{s.has(youngKey(Files, blob.ID(value))), s.has(youngKey(Objects, blob.ID(value)))}, true))
			case t == youngs:
				all[string(key)] = string(s.Young(key[1], blob.ID(key[2:])))
			case t == branches:
				b := decode[Branch](value)
				b.Grown = false
				all[string(key)] = fmt.Sprint(b)
			case t != table(metaKey[0]):
				all[string(key)] = string(value)
			}
		}
		meta := s.Meta()
		lines := []string{fmt.Sprint(meta.Young, meta.Usage, meta.Undeleted)}
		for _, key := range slices.Sorted(maps.Keys(all)) {
			lines = append(lines, fmt.Sprintf("%q=%q", key, all[key]))
		}
		return lines
	}
	require.Equal(w, dump(w.eager), dump(w.lazy))
}

func TestATailThatSweepsHavePassedLeavesNoChangeBehind(t *testing.T) {
	s := newScript()
	for attempt := range uint64(2) {
		s.apply(Command{Commit: &Commit{Branch: 2, Attempt: attempt + 1, Base: Latest, Defer: true, Request: fmt.Sprint(attempt), Writes: []Version{{Key: "\x01key", Data: []byte("x")}}}})
	}
	s.apply(Command{Retain: &Retain{Horizon: 2}})
	s.apply(Command{Sweep: &Sweep{Forget: 1}})
	s.apply(Command{Settle: 2})
	require.Equal(t, []bool{false, true}, []bool{s.applied(2, &Branch{}, "0"), s.applied(2, &Branch{}, "1")})
	s.apply(Command{Sweep: &Sweep{Forget: 2}})
	require.False(t, s.hasUnder(changes.key()) || s.hasUnder(requests.key()) || s.hasUnder(history.key()))
}

func TestALongTailGoesAsARangeAndLeavesNothing(t *testing.T) {
	s := newScript()
	for attempt := range uint64(2 * leastRange) {
		id := 2 + branch.ID(attempt%2)
		y := Young{Space: Files, Blob: blob.NewID(id, 1)[:len(blob.NewID(id, 1))-1] + "y", Stored: []byte("x")}
		c := &Commit{Branch: id, Attempt: attempt + 1, Base: Latest, Defer: true, Uploads: []blob.ID{y.Blob}, Young: []Young{y}}
		c.Writes = []Version{{Key: "\x01key", Data: []byte("x"), Blobs: c.Uploads}}
		require.NoError(t, s.apply(Command{Commit: c}).Err)
	}
	for _, id := range []branch.ID{2, 3} {
		require.Len(t, s.tailUploads(id), leastRange)
		require.True(t, s.hasUnder(tailContentsOf(id)))
		s.apply(Command{Fence: []branch.ID{id}})
		s.apply(Command{Drop: []branch.ID{id}})
	}
	for key := range s.between(nil, nil) {
		require.Contains(t, []table{fences, table(metaKey[0])}, table(key[0]))
	}
	require.Equal(t, Meta{Format: format}, s.Meta())
}

func TestAPageOfSettledVersionsHasOnlyItsShareOfTheTail(t *testing.T) {
	s := newScript()
	write := func(data []byte, keys string) {
		c := &Commit{Branch: 2, Attempt: s.version + 1, Base: Latest, Defer: len(data) == 1}
		for _, key := range keys {
			c.Writes = append(c.Writes, Version{Key: "\x01" + string(key), Data: data})
		}
		require.NoError(t, s.apply(Command{Commit: c}).Err)
	}
	write(make([]byte, pageBytes/2), "bdfh")
	write([]byte("x"), "adefi")
	var pages []string
	for q := (&Query{Branch: 2, At: Latest, From: "\x01"}); q.From != ""; {
		delta, err := s.Delta(q)
		require.NoError(t, err)
		page := ""
		for _, v := range delta.Versions {
			page += fmt.Sprint(v.Key[1:], v.From)
		}
		pages, q.From = append(pages, page), delta.Next
	}
	require.Equal(t, []string{"a2b1d2e2", "f2h1i2"}, pages)
}
