package ancestry

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// scenario runs these, one on a line. A merge or a revert prints its verdict, and the changes that the target then has.
//
//	fork NAME PARENT
//	snapshot NAME BRANCH
//	write BRANCH CHANGE [COUNT]
//	merge SOURCE TARGET [since BASE] [exclude|ours|theirs|combine|equal]
//	revert TARGET [N] [forget] undoes its last merge, or its Nth
//	discard BRANCH
//	past BRANCH                the branches that its past names
type scenario struct {
	*world
	forks     map[string]*fork
	snapshots map[string]*instant
	merges    map[*fork][]landed
}

func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) (out string) {
			s := newScenario()
			for line := range strings.Lines(d.Input) {
				if said := s.run(strings.Fields(line)...); said != "" {
					out += fmt.Sprintf("%s: %s\n", strings.TrimSpace(line), said)
				}
			}
			return out
		})
	})
}

func newScenario() *scenario {
	s := &scenario{world: newWorld(), snapshots: map[string]*instant{}, merges: map[*fork][]landed{}}
	s.forks = map[string]*fork{branch.MainName: s.branches[0]}
	return s
}

func (s *scenario) run(words ...string) string {
	f := s.forks[words[1]]
	switch words[0] {
	case "fork":
		s.forks[words[1]] = s.add(s.instant(words[2]))
	case "snapshot":
		s.snapshots[words[1]] = s.instant(words[2])
	case "write":
		count := 1
		_, _ = fmt.Sscan(strings.Join(words[3:], ""), &count)
		s.store(f, f.now.value.plus(value{words[2]: count}, 1), nil)
	case "merge":
		return s.land(s.instant(words[1]), s.forks[words[2]], words[3:]) + s.forks[words[2]].now.value.String()
	case "revert":
		return s.revert(f, words[2:]) + f.now.value.String()
	case "discard":
		s.discard(f)
	case "past":
		return s.named(s.version(s.look(f)).Past)
	default:
		panic(words[0])
	}
	return ""
}

func (s *scenario) instant(name string) *instant {
	if at := s.snapshots[name]; at != nil {
		return at
	}
	return s.cut(s.forks[name])
}

func (s *scenario) land(source *instant, target *fork, options []string) (said string) {
	var since *instant
	if len(options) > 0 && options[0] == "since" {
		since = s.snapshots[options[1]]
		for at := source; since == nil; at = at.parent {
			if at.of == s.forks[options[1]] {
				since = at
			}
		}
	}
	before, has := s.cut(target), func(option string) bool { return slices.Contains(options, option) }
	rule := s.merge(source, before, since)
	said = rule.Verdict().String()
	switch {
	case has("exclude"):
		said = "left out"
	case said == "skip":
	case said == "note":
		s.store(target, before.value, new(rule.Noted()))
	case said == "land":
		s.store(target, source.value, new(rule.Landed()))
	case has("equal") && maps.Equal(source.value, before.value):
		s.store(target, before.value, new(rule.Equal()))
		said = "equal"
	case has("ours"):
		s.store(target, source.value, new(rule.Ours()))
		said = "chosen"
	case has("theirs"):
		s.store(target, before.value, new(rule.Theirs()))
		said = "chosen"
	case has("combine") && s.base(rule) != nil:
		s.store(target, before.value.plus(source.value, 1).plus(s.base(rule).value, -1), new(rule.Joined()))
		said = "joined"
	default:
		return said
	}
	s.writers.Merged(source.lineage(), target.id)
	s.merges[target] = append(s.merges[target], landed{before, s.cut(target)})
	return said
}

func (s *scenario) revert(f *fork, options []string) string {
	nth := len(s.merges[f])
	_, _ = fmt.Sscan(strings.Join(options, " "), &nth)
	undone, now := s.merges[f][nth-1], s.cut(f)
	rule := Revert{Before: s.version(undone.before), Merged: s.version(undone.after), Now: s.version(now), After: now.layer.Latest}
	switch {
	case rule.Conflicts() && !slices.Contains(options, "ours"):
		return "conflict"
	case maps.Equal(undone.before.value, now.value):
		s.store(f, now.value, new(rule.Unchanged()))
	case slices.Contains(options, "forget"):
		s.store(f, undone.before.value, new(givenBack(rule)))
		s.writers.Forgot(f.id)
	default:
		s.store(f, undone.before.value, new(rule.Overruled()))
	}
	return "reverted"
}

func (s *scenario) named(past Past) string {
	var names []string
	for name, f := range s.forks {
		if slices.ContainsFunc(past, func(r Range) bool { return r.Branch == f.id }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func (v value) String() string {
	var changes []string
	for _, change := range slices.Sorted(maps.Keys(v)) {
		changes = append(changes, strings.TrimSuffix(fmt.Sprint(change, "×", v[change]), "×1"))
	}
	return " [" + strings.Join(changes, " ") + "]"
}

// Every winner writes one hot key, and main has a cut that is never let go, so none of its writes is ever ancient.
// Winners are tried in a trial first, and stay for a while after they land. A long-lived branch keeps taking main.
func TestRecordsLevelOff(t *testing.T) {
	const merges, lingering = 100_000, 16
	s := newScenario()
	s.run("fork", "staging", "main")
	main, staging := s.forks["main"], s.forks["staging"]
	var winners []*fork
	var largest [2]int // in the first and last half
	for i := range merges {
		winner := s.add(s.cut(main))
		s.store(winner, nil, nil)
		trial := s.add(s.cut(main))
		for _, target := range []*fork{trial, main} {
			require.Equal(t, "land", s.land(s.cut(winner), target, nil))
		}
		s.discard(trial)
		winners = append(winners, winner)
		if len(winners) > lingering {
			s.discard(winners[0])
			winners = winners[1:]
		}
		if i%10 == 0 {
			require.Equal(t, "land", s.land(s.cut(main), staging, nil))
		}
		main.cuts, staging.cuts = main.cuts[:1], nil
		clear(s.merges)
		size := len(s.writers.all) + len(s.writers.sources) + len(s.writers.sources[branch.Main])
		for _, f := range []*fork{main, staging} {
			if record := f.now.layer.Record; record != nil {
				size += len(record.Past)
				for _, c := range record.Copies {
					size += len(c.Past)
				}
			}
		}
		largest[2*i/merges] = max(largest[2*i/merges], size)
	}
	require.Equal(t, largest[0], largest[1])
	require.Less(t, largest[1], 8*lingering)
}

// givenBack is what a branch's revert of another's work stored before 0.7.0. Merges still meet such records.
func givenBack(r Revert) Record {
	return Record{Past: r.Before.Past, After: r.After, Rejected: r.Before.Rejected}
}
