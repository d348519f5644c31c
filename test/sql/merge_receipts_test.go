package sql

import (
	"cmp"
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
	"github.com/tinedb/tine/test/cluster"
)

var (
	firstHistory = flag.Uint64("history", 1, "the first seed of TestRandomSchemaHistories")
	histories    = flag.Uint64("histories", 3, "the number of its seeds")
)

// step is one change of a history. It makes or drops a table (t), a column of the table wide (c) or a function (f),
// or sets a value: a row of wide (r), or the body of a function (b). Only tables share names.
type step struct {
	name  string
	nth   int
	drops int // the nth of what it drops
	// A choice between two versions of a row is a step too.
	kept, rejected *step
}

// givesWay reports whether a step only chose what a branch has, over steps that it lacks.
func (m step) givesWay(has steps) bool {
	return m.kept != nil && !has[*m.rejected] && (has[*m.kept] || m.kept.givesWay(has))
}

// historyValues has the names of the values, and the queries that read them.
var historyValues = map[string]string{"r1": "SELECT v FROM wide WHERE id = 1", "b1": "SELECT b1()"}

const historySetup = `CREATE TABLE wide (id int PRIMARY KEY, v int); INSERT INTO wide VALUES (1, 0);
	CREATE FUNCTION b1() RETURNS int LANGUAGE sql AS 'SELECT 0'`

func (m step) sql() string {
	if m.drops != 0 {
		return map[byte]string{'t': "DROP TABLE ", 'c': "ALTER TABLE wide DROP ", 'f': "DROP FUNCTION "}[m.name[0]] + m.name
	}
	return strings.NewReplacer("$name", m.name, "$nth", fmt.Sprint(m.nth)).Replace(map[byte]string{
		't': "CREATE TABLE draft (id int CONSTRAINT key_$nth PRIMARY KEY); ALTER TABLE draft RENAME TO $name; ALTER TABLE $name ADD made int; INSERT INTO $name VALUES (1, $nth)",
		'c': "ALTER TABLE wide ADD draft int; ALTER TABLE wide RENAME draft TO $name",
		'f': "CREATE FUNCTION $name() RETURNS int LANGUAGE sql AS 'SELECT 1'",
		'r': "UPDATE wide SET v = $nth",
		'b': "CREATE OR REPLACE FUNCTION $name() RETURNS int LANGUAGE sql AS 'SELECT $nth'",
	}[m.name[0]])
}

func (m step) table() string {
	return map[byte]string{'t': m.name, 'c': "wide", 'r': "wide"}[m.name[0]]
}

// key names the definition or the row that a step changes.
func (m step) key() string {
	switch m.name[0] {
	case 'c':
		return "wide"
	case 't', 'f':
		return fmt.Sprint(cmp.Or(m.drops, m.nth))
	}
	return m.name
}

// steps are those that a branch has received, and whether each of them landed there.
type steps map[step]bool

// things returns the steps that made what is still there, oldest first.
func (all steps) things() (made []step) {
	for m, landed := range all {
		if landed && m.drops == 0 && historyValues[m.name] == "" {
			made = append(made, m)
		}
	}
	for m, landed := range all {
		made = slices.DeleteFunc(made, func(thing step) bool { return landed && thing.nth == m.drops })
	}
	slices.SortFunc(made, func(a, b step) int { return a.nth - b.nth })
	return made
}

// defines returns what some steps leave of one definition.
func (all steps) defines(key string) []step {
	return slices.DeleteFunc(all.things(), func(m step) bool { return m.key() != key })
}

// carry lands the steps of one key that a source has, but for some that are left out.
func (all steps) carry(key string, source, since steps) {
	for m, landed := range source {
		if landed && m.key() == key && !since[m] {
			all[m] = true
		}
	}
}

type migrated struct {
	client.Branch
	has, inherited steps
	holds          map[string]step // the one that set each value
	parent         *migrated
}

type schemaHistory struct {
	t       *testing.T
	cluster *cluster.Cluster
	rand    *rand.Rand
	live    []*migrated // main first
	made    int

	landed, refused int
}

// Each change arrives once, by whatever route. One that was left out or undone is not taken for its opposite, and no value is overwritten unseen.
func TestRandomSchemaHistories(t *testing.T) {
	var seeds []uint64
	for n := range *histories {
		seeds = append(seeds, *firstHistory+n)
	}
	for _, seed := range append(seeds, 4, 25) { // in those two, both sides settle one name, and one then drops its table
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			// On the shared cluster, what earlier tests left out of main would add conflicts, whose lots make it another history.
			options := cluster.Options{Nodes: 1, Flags: []string{"--postgres-set", "fsync=off"}}
			if seed%3 == 0 {
				options.RowHosts = 2
			}
			share(t)
			h := &schemaHistory{t: t, cluster: cluster.Start(t, options), rand: rand.New(rand.NewPCG(seed, 0))}
			change(t, h.cluster.Branch(t, "main"), historySetup)
			h.run()
		})
	}
}

func (h *schemaHistory) run() {
	main := &migrated{Branch: h.cluster.Branch(h.t, "main"), has: steps{}, holds: map[string]step{}}
	for name := range historyValues {
		main.holds[name], main.has[step{name: name}] = step{name: name}, true
	}
	h.live = []*migrated{main}
	for range 70 {
		b := h.live[h.rand.IntN(len(h.live))]
		switch n := h.rand.IntN(10); {
		case len(h.live) < 3 || n == 0 && len(h.live) < 6:
			h.live = append(h.live, &migrated{h.cluster.Fork(h.t, b.Name), maps.Clone(b.has), maps.Clone(b.has), maps.Clone(b.holds), b})
			h.t.Logf("%s forks %s", b.Name, h.live[len(h.live)-1].Name)
		case n == 0 && b.parent != nil:
			h.t.Logf("%s is discarded", b.Name)
			require.NoError(h.t, h.cluster.Client.Discard(h.t.Context(), api.DiscardRequest{Branches: []string{b.Name}}))
			h.live = slices.DeleteFunc(h.live, func(other *migrated) bool { return other == b })
		case n < 5:
			h.migrate(b)
		default:
			h.merge(b, h.live[h.rand.IntN(len(h.live))])
		}
	}
	require.Greater(h.t, h.landed, 4*h.refused, "too many merges met a conflict that the model lacks")
}

func named(things []step, name string) bool {
	return slices.ContainsFunc(things, func(m step) bool { return m.name == name })
}

func (h *schemaHistory) migrate(b *migrated) {
	h.made++
	m, things := step{name: fmt.Sprintf("%c%d", "tcf"[h.rand.IntN(3)], h.made), nth: h.made}, b.has.things()
	switch n := h.rand.IntN(12); {
	case n < 3 && len(things) > 0:
		dropped := things[h.rand.IntN(len(things))]
		m.name, m.drops = dropped.name, dropped.nth
	case n >= 8:
		m.name = []string{"r1", "b1"}[n%2]
		b.holds[m.name] = m
	case n >= 6 && !named(things, "t0"):
		m.name = "t0"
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
	var since steps
	switch tables := slices.DeleteFunc(source.has.things(), func(m step) bool { return m.name[0] != 't' }); h.rand.IntN(6) {
	case 0:
		excluded = append(tables, step{name: "wide"})[h.rand.IntN(len(tables)+1)].name
		request.Exclude = []api.Exclusion{{Store: branch.Rows, Name: excluded}}
	case 1, 2:
		if slices.Index(h.live, source.parent) > 0 && source.inherited != nil && isSubset(source.inherited.things(), source.has.things()) {
			request.Since, since = source.parent.Name, source.inherited
		}
	}
	after, offeredBefore := maps.Clone(target.has), maps.Clone(source.has)
	for m, landed := range source.has {
		if _, received := after[m]; !received && !since[m] && (since == nil || landed) {
			after[m] = landed && m.table() != excluded
			offeredBefore[m] = landed && !after[m]
		}
	}
	// A definition that has changed since it was last offered lands with all that it was built on.
	for m := range source.has {
		if !slices.Equal(offeredBefore.defines(m.key()), source.has.defines(m.key())) {
			after.carry(m.key(), source.has, since)
		}
	}
	// A value that is new to the target lands, unless the source has not seen what it would replace.
	holds, contested := maps.Clone(target.holds), map[string]bool{}
	for name, ours := range source.holds {
		if _, received := target.has[ours]; !received && after[ours] {
			theirs := target.holds[name]
			after.carry(name, source.has, since)
			contested[name] = !source.has[theirs] && !theirs.givesWay(source.has) && ours.nth != theirs.nth
			switch { // a choice that gives way is made again
			case contested[name] && ours.givesWay(target.has):
				contested[name], holds[name] = false, step{name: name, nth: theirs.nth, kept: &theirs, rejected: ours.rejected}
			case !source.has[theirs] && theirs.givesWay(source.has):
				holds[name] = step{name: name, nth: ours.nth, kept: &ours, rejected: theirs.rejected}
			default:
				holds[name] = ours
			}
			after[holds[name]] = true
		}
	}
	twins := slices.DeleteFunc(after.things(), func(m step) bool { return m.name != "t0" })
	contested["t0"] = len(twins) > 1

	h.t.Logf("%s merges into %s, since %q, without %s", source.Name, target.Name, request.Since, excluded)
	reply, err := h.cluster.Client.Merge(h.t.Context(), request)
	for round := 0; err == nil && !reply.Landed; round++ {
		h.check(target)
		for _, conflict := range reply.Conflicts {
			name, take := subject(conflict), []branch.Side{branch.Ours, branch.Theirs}[h.rand.IntN(2)]
			h.t.Logf("and meets %s: %s %s: %s; its lot is %s", name, conflict.Table, conflict.Key, conflict.Detail, take)
			switch {
			case name == "" && round < 2 && strings.Contains(conflict.Detail, "no exact schema in common"):
				thing := conflict.Key[strings.LastIndex(conflict.Key, " ")+1:]
				thing = strings.TrimSuffix(thing, "()")
				take = map[bool]branch.Side{true: branch.Theirs, false: branch.Ours}[named(after.things(), thing) == named(target.has.things(), thing)]
			case round > 2 || name == "" || name == "t0" && len(twins) < 2:
				h.refused++
				return
			case name == "t0":
				take = branch.Theirs
				for _, twin := range twins {
					after[twin] = target.has[twin]
				}
			case take == branch.Ours:
				holds[name] = source.holds[name]
				if name == "r1" {
					after.carry(name, source.has, nil)
				}
			default:
				holds[name] = target.holds[name]
			}
			if name == "r1" {
				rejected := map[branch.Side]step{branch.Ours: target.holds[name], branch.Theirs: source.holds[name]}[take]
				holds[name] = step{name: name, nth: holds[name].nth, kept: new(holds[name]), rejected: &rejected}
				after[holds[name]] = true
			}
			contested[name], request.Choices = false, append(request.Choices, api.Choice{Conflict: conflict.ID, Take: take})
		}
		reply, err = h.cluster.Client.Merge(h.t.Context(), request)
	}
	require.NoError(h.t, err)
	for name, unasked := range contested {
		require.False(h.t, unasked, "both sides changed %s, and there was no conflict", name)
	}
	h.landed++
	before, alike := target.has, maps.Equal(target.holds, holds) && request.Choices == nil
	target.has, target.holds, target.inherited = after, holds, nil
	h.check(target)
	if h.rand.IntN(3) == 0 && alike && isSubset(before.things(), after.things()) && target == h.live[0] {
		h.revert(target, reply.ID, before)
	}
}

// subject returns the name that a conflict is over, if the model has a choice for it.
func subject(conflict api.Conflict) string {
	switch {
	case conflict.Store == branch.Rows && strings.HasSuffix(conflict.Table, "wide") && conflict.Kind == branch.BothChanged:
		return "r1"
	case strings.Contains(conflict.Key, "b1"):
		return "b1"
	case strings.Contains(conflict.Table+conflict.Key, "t0"):
		return "t0"
	}
	return ""
}

// revert undoes a merge into main that has only made things. That is a change of its own.
func (h *schemaHistory) revert(b *migrated, id uint64, before steps) {
	h.t.Logf("and that is reverted")
	reply, err := h.cluster.Client.Revert(h.t.Context(), api.RevertRequest{Merge: id})
	require.NoError(h.t, err)
	require.True(h.t, reply.Landed, "%s", reply.Conflicts)
	for _, thing := range b.has.things() {
		if !slices.Contains(before.things(), thing) {
			h.made++
			b.has[step{name: thing.name, nth: h.made, drops: thing.nth}] = true
		}
	}
	h.check(b)
}

func isSubset(some, all []step) bool {
	return !slices.ContainsFunc(some, func(m step) bool { return !slices.Contains(all, m) })
}

func (h *schemaHistory) check(b *migrated) {
	session := connect(h.t, b.DatabaseURL())
	defer session.close()
	var want []string
	for _, thing := range b.has.things() {
		want = append(want, thing.name)
	}
	require.ElementsMatch(h.t, want, session.column(`SELECT relname::text FROM pg_class WHERE relname ~ '^t[0-9]+$' AND relnamespace = 'public'::regnamespace
		UNION ALL SELECT attname::text FROM pg_attribute WHERE attrelid = 'wide'::regclass AND attname ~ '^c[0-9]+$'
		UNION ALL SELECT proname::text FROM pg_proc WHERE proname ~ '^f[0-9]+$' AND pronamespace = 'public'::regnamespace`), "in %s", b.Name)
	for _, m := range slices.AppendSeq(b.has.things(), maps.Values(b.holds)) {
		if query := cmp.Or(historyValues[m.name], map[byte]string{'t': "SELECT made FROM " + m.name}[m.name[0]]); query != "" {
			require.Equal(h.t, []string{fmt.Sprint(m.nth)}, session.column(query), "%s in %s", m.name, b.Name)
		}
	}
}
