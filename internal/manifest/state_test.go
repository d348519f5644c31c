package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// script runs commands on a State. Time in the stores is one counter, which
// every cut advances. After each command the State is rebuilt from its records,
// so whatever a script shows would also survive a restart.
type script struct {
	t       *testing.T
	records consensus.Writer
	state   *State
	now     uint64
	ids     map[string]branch.ID
	cuts    map[string]*branch.Cut
	listed  map[string]*Inherit
}

func newScript(t *testing.T) *script {
	s := &script{t: t, records: consensus.NewMemory(), state: NewState(), cuts: map[string]*branch.Cut{}, listed: map[string]*Inherit{}}
	s.ids = map[string]branch.ID{branch.MainName: branch.Main}
	s.apply(Command{Found: &Found{Secret: "secret", Shards: 2}})
	return s
}

func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newScript(t)
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			var out []string
			for line := range strings.Lines(d.Input) {
				out = append(out, s.run(line)...)
			}
			return strings.Join(out, "\n")
		})
	})
}

func (s *script) apply(c Command) Outcome {
	var decoded Command
	c.Format = format
	require.NoError(s.t, codec.Unmarshal(codec.Marshal(c), &decoded))
	outcome := s.state.Apply(s.records, &decoded)
	before := append(s.show(), s.hosts())
	var err error
	s.state, err = LoadState(s.records)
	require.NoError(s.t, err)
	require.Equal(s.t, before, append(s.show(), s.hosts()))
	return outcome
}

func (s *script) cut(name string) *branch.Cut {
	if cut := s.cuts[name]; cut != nil {
		return cut
	}
	s.now++
	rows := branch.RowCut{Marker: s.state.Branch(s.ids[name]).Host.Markers() + s.now, Snapshot: branch.Snapshot{Xmin: s.now, Xmax: s.now}}
	return &branch.Cut{Branch: s.ids[name], Rows: rows, Index: branch.Version(s.now)}
}

func (s *script) run(line string) []string {
	verb, args, err := datadriven.ParseLine(strings.TrimSpace(line))
	require.NoError(s.t, err)
	var words []string
	option := map[string]string{}
	for _, arg := range args {
		if len(arg.Vals) == 0 {
			words = append(words, arg.Key)
		} else {
			option[arg.Key] = arg.Vals[0]
		}
	}
	number := func(text string) (n uint64) { _, _ = fmt.Sscan(text, &n); return n }
	ttl := Life{TTL: time.Duration(number(option["ttl"])) * time.Second}
	var c Command
	if id := option["request"]; id != "" {
		c.Request = NewRequest(id, words)
	}
	switch verb {
	case "cut": // NAME BRANCH: take a cut to use later
		s.cuts[words[0]] = s.cut(words[1])
		return nil
	case "fork": // NAME FROM
		c.Fork = &Fork{Name: strings.Trim(words[0], "_"), Cut: s.cut(words[1]), Count: max(1, int(number(option["count"]))), Life: ttl, Host: option["host"]}
		c.Inherit = s.listed[option["listed"]]
		if option["quiet"] != "" {
			s.describe(s.apply(c))
			return nil
		}
	case "create-database": // NAME OWNER
		s.ids[words[0]] = s.state.NextBranch
		c.CreateDatabase = &CreateDatabase{Database: branch.Database{Owner: s.ids[words[1]], Name: words[0], Empty: true}, Cut: s.cut(words[1])}
	case "drop-database":
		c.DropDatabase = s.ids[words[0]]
	case "databases": // OWNER [as=NAME]: list them, and cut them for a later fork
		inherit, names := &Inherit{Since: s.state.NextBranch}, []string{}
		for _, view := range s.state.Databases(s.ids[words[0]]) {
			cut := s.cut(words[0])
			cut.Branch = view.Branch
			inherit.Cuts, names = append(inherit.Cuts, cut), append(names, fmt.Sprintf("%s(%d from %d)", view.Database.Name, view.Branch, view.Parent.Branch))
		}
		s.listed[cmp.Or(option["as"], "_")] = inherit
		return []string{fmt.Sprint(words[0], " has ", names)}
	case "add-host": // NAME URL
		c.AddHost = &Host{Name: words[0], URL: words[1]}
	case "well", "unwell":
		c.HostHealth = &HostHealth{ID: s.host(words[0]), Well: verb == "well"}
	case "move-host": // NAME STATE
		c.MoveHost = &MoveHost{ID: s.host(words[0]), To: HostState(words[1]), Discard: option["discard"] != ""}
	case "host-horizon": // BRANCH: of its home
		rows := s.cut(words[0]).Rows
		c.Horizon = &branch.Horizon{Hosts: map[branch.HostID]branch.RowCut{rows.Host(): rows}}
	case "hosts":
		return []string{s.hosts()}
	case "renew":
		c.Renew = &Renew{Names: words, Life: ttl}
	case "wait":
		for range number(words[0]) {
			s.apply(Command{Tick: &Tick{From: s.state.Clock, Elapsed: time.Second}})
		}
		return nil
	case "jump": // a leader that was paused proposes one long tick
		c.Tick = &Tick{From: s.state.Clock, Elapsed: 24 * time.Hour}
	case "discard":
		c.Discard = words
	case "fence":
		c.Fenced = ids(s.state.Unfenced())
	case "drop":
		c.Forget = ids(s.state.Unneeded())
		if c.Forget == nil {
			return []string{"nothing to drop"}
		}
	case "horizon":
		cut := s.cut(words[0])
		c.Horizon = &branch.Horizon{Rows: cut.Rows, Index: map[branch.ShardID]branch.Version{0: cut.Index, 1: cut.Index, 2: cut.Index}}
	case "intend": // SOURCE TARGET
		c.Intend = &Merge{Cut: s.cut(words[0]), Target: s.ids[words[1]], Attempt: fmt.Sprint(s.now), DryRun: option["dry"] != "", Overlaps: option["overlap"] != ""}
	case "decide": // ID VERDICT
		s.now++
		c.Decide = &Decide{ID: branch.MergeID(number(words[0])), Verdict: Verdict(words[1]), ClosedAt: branch.Version(s.now), Sure: true}
		c.Decide.Report.Written.Generation = option["schema"]
	case "finish":
		c.Finish = branch.MergeID(number(words[0]))
	case "plan":
		p := s.state.Plan(branch.MergeID(number(words[0])))
		return []string{fmt.Sprintf("layers %v base %v known %v received %v", s.names(p.Layers...), s.names(p.Base.Cut),
			s.names(slices.Collect(maps.Values(p.Known))...), s.names(slices.Collect(maps.Values(p.Received))...))}
	case "show":
		return s.show()
	default:
		s.t.Fatalf("unknown command %q", verb)
	}
	return s.describe(s.apply(c))
}

func (s *script) describe(outcome Outcome) (out []string) {
	for _, b := range outcome.Branches {
		s.ids[b.Name] = b.ID
		out = append(out, fmt.Sprintf("%s is branch %d", b.Name, b.ID))
		if s.state.LastHost != branch.MainHost {
			out[len(out)-1] += fmt.Sprintf(" on server %d, and fences from %d", b.Host, b.ID-b.Gap)
		}
	}
	if m := outcome.Merge; m != nil {
		out = append(out, strings.TrimSpace(fmt.Sprintf("merge %d %s", m.Logged(), m.Verdict)))
	}
	if outcome.Err != nil {
		out = append(out, fmt.Sprintf("%s: %s", outcome.Err.Code, outcome.Err))
	}
	return out
}

func (s *script) host(name string) branch.HostID {
	host, _ := s.state.NamedHost(name)
	return host.ID
}

func (s *script) hosts() string {
	var hosts []string
	for _, h := range s.state.Hosts() {
		hosts = append(hosts, fmt.Sprintf("%s(%s live=%d kept=%d)", h.Name, h.State, h.Live, h.Kept))
	}
	return fmt.Sprint("hosts ", hosts)
}

func ids(views []*branch.View) (ids []branch.ID) {
	for _, view := range views {
		ids = append(ids, view.Branch)
	}
	return ids
}

// names shows cuts as branch@time.
func (s *script) names(cuts ...*branch.Cut) (names []string) {
	for _, cut := range cuts {
		names = append(names, fmt.Sprintf("%d@%d", cut.Branch, cut.Index))
	}
	slices.Sort(names)
	return names
}

func (s *script) show() []string {
	var branches, merges, receipts []string
	for _, n := range s.state.branches.Values() {
		branches = append(branches, n.Name+[]string{"", "(discarded)", "(retired)"}[n.Phase])
	}
	for _, m := range s.state.Merges() {
		merges = append(merges, fmt.Sprintf("%d(turn=%t)", m.ID, s.state.HasTurn(&m)))
	}
	for target, of := range s.state.receipts.of {
		for _, r := range slices.Concat(slices.Collect(maps.Values(of))...) {
			receipts = append(receipts, fmt.Sprintf("%d<-%s", target, s.names(r.Cut)[0]))
		}
	}
	slices.Sort(receipts)
	retention := s.state.Retention()
	for _, revert := range retention.Reverts {
		retention.Cuts[branch.Main] = append(retention.Cuts[branch.Main], revert.Before)
	}
	cuts := s.names(slices.Concat(slices.Collect(maps.Values(retention.Cuts))...)...)
	return []string{fmt.Sprintf("branches %v cuts %v merges %v receipts %v", branches, cuts, merges, receipts)}
}

func TestNewerFormatIsRefused(t *testing.T) {
	records := consensus.NewMemory()
	put(records, key(rootRecord), root{Format: format + 1})
	_, err := LoadState(records)
	require.ErrorContains(t, err, "upgrade")
}
