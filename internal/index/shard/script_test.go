package shard

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// script runs one shard that is home to every branch. A command takes the next
// version, which it prints. Its input lines are writes: KEY=VALUE, or KEY= for a
// deletion. A value such as @7 points into a blob that was uploaded at second 7.
type script struct {
	State
	machine *Machine
	kv      consensus.Writer
	version uint64
}

func newScript() *script {
	home, kv := Home{Shard: 1, Shards: 1}, consensus.NewMemory()
	return &script{State: State{kv, home}, machine: New(home), kv: kv}
}

func (s *script) apply(c Command) Result {
	s.version++
	defer s.machine.Finish(s.kv)
	return s.machine.Apply(s.kv, s.version, slices.Concat(c.Encode()...)).(Result)
}

func blobAt(second string) blob.ID {
	since, _ := time.ParseDuration(second + "s")
	return blob.FirstID(time.Unix(0, 0).Add(since)) + "0000000000000000-2-1"
}

func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, newScript().run)
	})
}

type args struct {
	*testing.T
	*datadriven.TestData
}

func (a args) number(name string) (n uint64) {
	a.MaybeScanArgs(a.T, name, &n)
	return n
}

func (a args) list(name string) []string {
	arg, _ := a.Arg(name)
	return arg.Vals
}

func (a args) branch() branch.ID { return branch.ID(cmp.Or(a.number("branch"), 2)) }

func (a args) version(name string) branch.Version { return branch.Version(a.number(name)) }

func (s *script) run(t *testing.T, d *datadriven.TestData) string {
	a := args{t, d}
	switch d.Cmd {
	case "read":
		return s.read(a)
	case "probe":
		use := s.Probe([]blob.ID{blobAt(a.list("blob")[0])}, cmp.Or(a.version("since"), Latest))[0]
		return [...]string{"unused", "referenced", "open", "stirred"}[use]
	case "restart":
		require.NoError(t, s.machine.Load(s.kv, s.version))
		return "ok"
	case "changes":
		var versions []branch.Version
		for at := range s.Changes(0, branch.Version(s.version)) {
			versions = append(versions, at)
		}
		return fmt.Sprint(versions)
	case "stored":
		var counts []string
		for _, named := range []struct {
			table
			name string
		}{{current, "current"}, {history, "closed"}, {pins, "pins"}, {refs, "blobs"}, {suspects, "suspects"}, {staged, "staged"}, {fences, "fences"}, {answers, "answers"}} {
			n := 0
			for range s.under(named.key()) {
				n++
			}
			if n > 0 {
				counts = append(counts, fmt.Sprint(named.name, "=", n))
			}
		}
		return cmp.Or(strings.Join(counts, " "), "nothing")
	}
	result := s.apply(s.command(a))
	switch {
	case result.Err != nil:
		return fmt.Sprintf("%d: %v", s.version, result.Err)
	case uint64(result.Version) != s.version:
		return fmt.Sprintf("%d: as at %d", s.version, result.Version)
	}
	return fmt.Sprintf("%d: ok", s.version)
}

func (s *script) read(a args) string {
	delta, err := s.Delta(&Query{Branch: a.branch(), At: cmp.Or(a.version("at"), Latest), Since: a.version("since")})
	if err != nil {
		return err.Error()
	}
	var words []string
	for _, v := range delta.Versions {
		words = append(words, v.Key[1:]+"="+string(v.Data))
	}
	for _, key := range delta.Held {
		words = append(words, "held:"+key[1:])
	}
	return cmp.Or(strings.Join(words, " "), "nothing")
}

func (s *script) command(a args) Command {
	id := a.branch()
	merge := &MergeStep{Target: id, ID: branch.MergeID(a.number("merge"))}
	for _, earlier := range a.list("earlier") {
		n, err := strconv.ParseUint(earlier, 10, 64)
		require.NoError(a.T, err)
		merge.Earlier = append(merge.Earlier, branch.MergeID(n))
	}
	lease := &Lease{Branch: id, Holder: Holder(a.number("holder")), Granted: a.version("granted")}
	c := Command{Reign: a.version("reign")}
	switch a.Cmd {
	case "open":
		c.Open = true
	case "commit":
		c.Commit = s.commit(a)
	case "close":
		c.Close = merge
	case "reveal":
		c.Reveal = merge
	case "unstage":
		c.Unstage = merge
	case "grant":
		c.Grant = lease
	case "release":
		c.Release = lease
	case "fence":
		c.Fence = []branch.ID{id}
	case "drop":
		c.Drop = []branch.ID{id}
	case "retain":
		var versions []uint64
		a.MaybeScanArgs(a.T, "cuts", &versions)
		var cuts []Cut
		for _, at := range versions {
			cuts = append(cuts, Cut{Branch: id, At: branch.Version(at)})
		}
		c.Retain = s.PlanRetain(a.version("horizon"), cuts)
		require.NotNil(a.T, c.Retain, "nothing to retain")
	case "retain-late":
		c.Retain = &Retain{From: a.version("from"), Horizon: a.version("horizon")}
	case "retire":
		c.Retire = &Retire{Branch: id, Oldest: a.version("oldest")}
	case "sweep":
		c.Sweep = &Sweep{Forget: a.version("forget"), Seal: 1000 * int64(a.number("seal"))}
	case "follow":
		c.Follow = &Follow{Space: Files, Through: a.version("through")}
	case "freeze":
		c.Freeze = &Freeze{Since: a.version("since"), Detach: a.HasArg("detach")}
	case "acquit":
		c.Acquit = &Acquit{Suspects: []Suspect{{Blob: blobAt(a.list("blob")[0]), Since: a.version("since")}}}
	default:
		a.T.Fatalf("unknown command %q", a.Cmd)
	}
	return c
}

func (s *script) commit(a args) *Commit {
	const files = string(rune(Files))
	c := &Commit{
		Branch: a.branch(), Attempt: cmp.Or(a.number("attempt"), 1000+s.version), Base: s.Branch(a.branch()).Head,
		Holder: Holder(a.number("holder")), Merge: branch.MergeID(a.number("merge")),
		Bytes: int64(a.number("bytes")), Limit: int64(a.number("limit")), Request: strings.Join(a.list("request"), ""), Answer: []byte(strings.Join(a.list("answer"), "")),
	}
	if a.HasArg("base") {
		c.Base = a.version("base")
	}
	for _, read := range a.list("reads") {
		span := Span{From: files + read}
		if from, to, isRange := strings.Cut(read, ".."); isRange {
			span = Span{From: files + from, To: files + to}
		}
		c.Reads = Join(append(c.Reads, span))
	}
	for _, write := range strings.Fields(a.Input) {
		key, value, _ := strings.Cut(write, "=")
		v := Version{Key: files + key, Data: []byte(value)}
		if second, isBlob := strings.CutPrefix(value, "@"); isBlob {
			v.Blobs = []blob.ID{blobAt(second)}
		}
		c.Writes = append(c.Writes, v)
		if a.HasArg("upload") {
			c.Uploads = append(c.Uploads, v.Blobs...)
		}
	}
	return c
}

func TestLongSweepsComeInSteps(t *testing.T) {
	s := newScript()
	writeAll := func() {
		c := &Commit{Branch: 2, Attempt: s.version + 1, Base: s.Branch(2).Head}
		for i := range 3 * sweepBatch {
			c.Writes = append(c.Writes, Version{Key: fmt.Sprint(string(rune(Files)), i), Data: []byte("x")})
		}
		require.NoError(t, s.apply(Command{Commit: c}).Err)
	}
	finish := func(c Command) (steps int) {
		for steps = 1; s.apply(c).More; steps++ {
		}
		return steps
	}
	writeAll()
	writeAll()
	s.apply(Command{Fence: []branch.ID{2}})
	require.GreaterOrEqual(t, finish(Command{Retire: &Retire{Branch: 2, Oldest: 1}}), 3)
	s.apply(Command{Retain: s.PlanRetain(branch.Version(s.version), []Cut{{Branch: 2, At: 1}})})
	finish(Command{Sweep: &Sweep{}})
	require.EqualValues(t, 2*3*sweepBatch, s.Meta().Usage[Files].Versions, "the cut's versions, and the deletions")

	s.apply(Command{Drop: []branch.ID{2}})
	s.apply(Command{Retain: s.PlanRetain(branch.Version(s.version), nil)})
	require.GreaterOrEqual(t, finish(Command{Sweep: &Sweep{}}), 9)
	require.Zero(t, s.Meta().Usage[Files])
	require.False(t, s.hasUnder(pins.key()) || s.NeedsSweep(&Sweep{}))
}

func TestABranchKeepsTwoGenerationsOfAnswers(t *testing.T) {
	s := newScript()
	try := func(request string) error {
		return s.apply(Command{Commit: &Commit{Branch: 2, Attempt: s.version + 1, Base: Latest, Request: request, Answer: []byte("ok")}}).Err
	}
	for generation, request := range []string{"first", "second", "third"} {
		b := s.Branch(2)
		b.Answered = uint64(generation) * answersPerGeneration
		s.kv.Set(branches.of(2), codec.Marshal(&b))
		require.NoError(t, s.machine.Load(s.kv, s.version))
		require.NoError(t, try(request))
	}
	require.Equal(t, ErrApplied, try("third"))
	require.Equal(t, ErrApplied, try("second"))
	require.False(t, s.hasUnder(answerKey(2, 0, "")))
	require.NoError(t, try("first"), "this is the assumption in the manual")
}

func TestAnswersOutlastTheirBranchButNotItsHandle(t *testing.T) {
	s := newScript()
	s.apply(Command{Commit: &Commit{Branch: 3, Attempt: 1, Base: Latest, Request: "put", Answer: []byte("ok")}})
	s.apply(Command{Fence: []branch.ID{3}, LeftBy: 2})
	s.apply(Command{Drop: []branch.ID{3}})
	s.apply(Command{Sweep: &Sweep{}})
	require.Equal(t, Earlier{Applied: true, Answer: []byte("ok")}, s.Earlier(2, "put"))
	require.Zero(t, s.Earlier(2, "another"))
	require.Zero(t, s.Earlier(4, "put"))

	s.apply(Command{ForgetHandles: []branch.ID{2}})
	s.apply(Command{Sweep: &Sweep{}})
	require.False(t, s.hasUnder(answers.key()) || s.hasUnder(predecessors.key()) || s.hasUnder(spared.key()))
}
