package sql

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
)

var (
	firstHistory = flag.Uint64("history", 1, "the first seed of TestRandomSchemaHistories")
	histories    = flag.Uint64("histories", 3, "the number of its seeds")
)

// migration makes or drops one table (t), column of the table wide (c) or function (f). No name is used twice.
type migration struct {
	name  string
	drops bool
	nth   int
}

func (m migration) sql() string {
	statements := map[byte][2]string{
		't': {"CREATE TABLE %s (id int PRIMARY KEY)", "DROP TABLE %s"},
		'c': {"ALTER TABLE wide ADD %s int", "ALTER TABLE wide DROP %s"},
		'f': {"CREATE FUNCTION %s() RETURNS int LANGUAGE sql AS 'SELECT 1'", "DROP FUNCTION %s"},
	}[m.name[0]]
	if m.drops {
		return fmt.Sprintf(statements[1], m.name)
	}
	return fmt.Sprintf(statements[0], m.name)
}

func (m migration) table() string {
	return map[byte]string{'t': m.name, 'c': "wide"}[m.name[0]]
}

// migrations are those that a branch has received, and whether each of them landed there.
type migrations map[migration]bool

func (all migrations) names() (names []string) {
	for m, landed := range all {
		if landed && !m.drops {
			names = append(names, m.name)
		}
	}
	for m, landed := range all {
		if landed && m.drops {
			names = slices.DeleteFunc(names, func(name string) bool { return name == m.name })
		}
	}
	slices.Sort(names)
	return names
}

type migrated struct {
	client.Branch
	has, inherited migrations
	parent         *migrated
}

type schemaHistory struct {
	t    *testing.T
	rand *rand.Rand
	live []*migrated // main first
	made int

	landed, refused int
}

// Each change to a schema arrives once, by whatever route, and one that was left out or undone is not taken for its opposite.
func TestRandomSchemaHistories(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			prepare(t, `CREATE TABLE wide (id int PRIMARY KEY)`)
			h := &schemaHistory{t: t, rand: rand.New(rand.NewPCG(seed, 0)), live: []*migrated{{Branch: shared.Branch(t, "main"), has: migrations{}}}}
			for range 70 {
				b := h.live[h.rand.IntN(len(h.live))]
				switch n := h.rand.IntN(10); {
				case len(h.live) < 3 || n == 0 && len(h.live) < 6:
					h.live = append(h.live, &migrated{shared.Fork(t, b.Name), maps.Clone(b.has), maps.Clone(b.has), b})
					t.Logf("%s forks %s", b.Name, h.live[len(h.live)-1].Name)
				case n == 0 && b.parent != nil:
					t.Logf("%s is discarded", b.Name)
					require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{b.Name}}))
					h.live = slices.DeleteFunc(h.live, func(other *migrated) bool { return other == b })
				case n < 5:
					h.migrate(b)
				default:
					h.merge(b, h.live[h.rand.IntN(len(h.live))])
				}
			}
			require.Greater(t, h.landed, 4*h.refused, "too many merges needed a choice")
		})
	}
}

func (h *schemaHistory) migrate(b *migrated) {
	h.made++
	m, names := migration{name: fmt.Sprintf("%c%d", "tcf"[h.rand.IntN(3)], h.made), nth: h.made}, b.has.names()
	if len(names) > 0 && h.rand.IntN(3) == 0 {
		m.name, m.drops = names[h.rand.IntN(len(names))], true
	}
	h.t.Logf("%s: %s", b.Name, m.sql())
	change(h.t, b.Branch, m.sql())
	b.has[m] = true
}

func (h *schemaHistory) merge(source, target *migrated) {
	if source == target {
		return
	}
	request, excluded := api.MergeRequest{Branch: source.Name, Into: target.Name, KeepSeconds: new(3600.0)}, "none"
	var since migrations
	switch tables := slices.DeleteFunc(source.has.names(), func(name string) bool { return name[0] != 't' }); h.rand.IntN(6) {
	case 0:
		excluded = append(tables, "wide")[h.rand.IntN(len(tables)+1)]
		request.Exclude = []api.Exclusion{{Store: branch.Rows, Name: excluded}}
	case 1, 2:
		if slices.Index(h.live, source.parent) > 0 && source.inherited != nil && isSubset(source.inherited.names(), source.has.names()) {
			request.Since, since = source.parent.Name, source.inherited
		}
	}
	after := maps.Clone(target.has)
	for m, landed := range source.has {
		_, received := after[m]
		if _, left := since[m]; !received && !left {
			after[m] = landed && m.table() != excluded
		}
	}
	reply, err := shared.Client.Merge(h.t.Context(), request)
	conflicts, _ := json.Marshal(reply.Conflicts)
	h.t.Logf("%s merges into %s, since %q, without %s: %s", source.Name, target.Name, request.Since, excluded, conflicts)
	require.NoError(h.t, err)
	if !reply.Landed {
		h.refused++
		h.check(target)
		return
	}
	h.landed++
	before := target.has
	target.has, target.inherited = after, nil
	h.check(target)
	if h.rand.IntN(5) == 0 && isSubset(before.names(), after.names()) && (target == h.live[0] || source == h.live[0]) {
		h.revert(target, reply.ID, before)
	}
}

// revert undoes a merge that has only made things. On main that is a change of its own, and in a branch it leaves main's out.
func (h *schemaHistory) revert(b *migrated, id uint64, before migrations) {
	h.t.Logf("and that is reverted")
	reply, err := shared.Client.Revert(h.t.Context(), api.RevertRequest{Merge: id})
	require.NoError(h.t, err)
	require.True(h.t, reply.Landed, "%s", reply.Conflicts)
	for _, name := range b.has.names() {
		if b == h.live[0] && !slices.Contains(before.names(), name) {
			h.made++
			b.has[migration{name, true, h.made}] = true
		}
	}
	for m := range b.has {
		if _, had := before[m]; !had && b != h.live[0] {
			b.has[m] = false
		}
	}
	h.check(b)
}

func isSubset(some, all []string) bool {
	return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
}

func (h *schemaHistory) check(b *migrated) {
	session := connect(h.t, b.DatabaseURL())
	defer session.close()
	names := session.column(`SELECT relname::text FROM pg_class WHERE relname ~ '^t[0-9]+$' AND relnamespace = 'public'::regnamespace
		UNION ALL SELECT attname::text FROM pg_attribute WHERE attrelid = 'wide'::regclass AND attname ~ '^c[0-9]+$'
		UNION ALL SELECT proname::text FROM pg_proc WHERE proname ~ '^f[0-9]+$' AND pronamespace = 'public'::regnamespace`)
	slices.Sort(names)
	require.Equal(h.t, strings.Join(b.has.names(), " "), strings.Join(names, " "), "in %s", b.Name)
}
