package rowstore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

var main = &branch.View{Branch: branch.Main}

// world is a database with a small stand-in for the manifest.
type world struct {
	testing.TB
	*Store
	address  string
	conn     *pgx.Conn // an engineer's, to main
	last     branch.ID
	merges   branch.MergeID
	live     []*branch.View
	known    map[branch.ID]*branch.View     // not dropped yet
	receipts map[branch.ID]branch.Knowledge // by target
	received map[*branch.Cut]branch.Knowledge
	oldest   atomic.Pointer[branch.Cut] // of main, at the last reclaim
}

func newWorld(t testing.TB, setup string) *world { return worldAt(t, newDatabase(t), setup) }

func worldAt(t testing.TB, address, setup string) *world {
	w := &world{
		TB: t, Store: open(t, address), address: address, conn: connect(t, address), last: branch.Main,
		known: map[branch.ID]*branch.View{}, receipts: map[branch.ID]branch.Knowledge{}, received: map[*branch.Cut]branch.Knowledge{},
	}
	w.sql(setup)
	require.NoError(t, w.Install(t.Context()))
	return w
}

func (w *world) sql(text string, args ...any) {
	w.Helper()
	_, err := w.conn.Exec(w.Context(), text, args...)
	require.NoError(w, err, text)
}

func (w *world) query(text string, args ...any) []string {
	w.Helper()
	values, err := ask.All[string](w.Context(), w.conn, text, args...)
	require.NoError(w, err, text)
	return values
}

func (w *world) cut(of *branch.View) *branch.Cut {
	rows, err := w.Cut(w.Context())
	require.NoError(w, err)
	cut := &branch.Cut{Branch: of.Branch, Rows: rows}
	w.received[cut] = maps.Clone(w.receipts[of.Branch])
	return cut
}

func (w *world) fork(parent *branch.View) *branch.View {
	w.last++
	view := &branch.View{Branch: w.last, Parent: parent, Cut: w.cut(parent)}
	w.live, w.known[view.Branch] = append(w.live, view), view
	return view
}

func (w *world) table(view *branch.View, name string) *schema.Table {
	catalog, err := w.catalogAt(w.Context(), lineage.Of(view, nil))
	require.NoError(w, err)
	i := slices.IndexFunc(catalog.Tables, func(t *schema.Table) bool { return t.Is(name) })
	require.GreaterOrEqual(w, i, 0, name)
	return catalog.Tables[i]
}

// rows returns a table's rows in a view, as sorted text.
func (w *world) rows(view *branch.View, name string) string {
	w.Helper()
	table := w.table(view, name)
	fields := sqlfile.Join(table.Columns, ", ", func(c schema.Column) string { return c.Field })
	return strings.Join(w.query(fmt.Sprintf(
		`SELECT r FROM (SELECT ROW(%s)::text r, sum(tine_weight) n FROM (%s) t GROUP BY 1) t, generate_series(1, abs(n)) ORDER BY r COLLATE "C"`,
		fields, render("rows", lineage.Table{Table: table, Layers: lineage.Of(view, nil)}))), " ")
}

// put writes rows in a branch. Each is a list of values for every column.
func (w *world) put(view *branch.View, table string, rows ...string) {
	w.Helper()
	w.write(view, table, false, rows)
}

// remove deletes rows in a branch. Those of a table with a key need only the values up to the key's last.
func (w *world) remove(view *branch.View, table string, rows ...string) {
	w.Helper()
	w.write(view, table, true, rows)
}

func (w *world) write(view *branch.View, name string, deleted bool, rows []string) {
	w.Helper()
	table := w.table(view, name)
	text := fmt.Sprintf("SELECT tine.begin_write(%d);", view.Branch)
	for _, row := range rows {
		types := sqlfile.Join(table.Columns, ", ", func(c schema.Column) string { return "NULL::" + c.Stored + " AS " + c.Field })
		if deleted && len(table.Key) > 0 {
			row += strings.Repeat(", NULL", len(table.Columns)-1-strings.Count(row, ","))
		}
		source := fmt.Sprintf("(SELECT %s WHERE false UNION ALL SELECT %s) n", types, row)
		if len(table.Key) > 0 {
			text += fmt.Sprintf("UPDATE %s v SET tine_to = pg_current_xact_id() FROM %s WHERE tine_branch = %d AND tine_to = '%s' AND %s;",
				table.Versions(), source, view.Branch, schema.Open, lineage.SameKey(table, "v", table, "n"))
		}
		var fields string
		for _, column := range table.Columns {
			if !column.Extra {
				fields += ", " + column.Field
			}
		}
		text += fmt.Sprintf("INSERT INTO %s (tine_branch, tine_deleted, tine_extra %s) SELECT %d, %t, %s %[2]s FROM %[6]s;",
			table.Versions(), fields, view.Branch, deleted, lineage.Extras(table, "n"), source)
	}
	w.sql(text)
}

func (w *world) plan(source, target *branch.View) *branch.Merge {
	w.merges++
	plan := &branch.Merge{
		ID: w.merges, Source: source, Target: target, Layers: []*branch.Cut{w.cut(source)},
		Known: branch.Knowledge{}, Received: branch.Knowledge{},
	}
	maps.Copy(plan.Received, w.receipts[target.Branch])
	for ancestor, cut := range source.Ancestors() {
		if ancestor == target {
			plan.Left = branch.Instant{View: target, Cut: cut}
		}
		if plan.Left.View == nil {
			plan.Layers = append(plan.Layers, cut)
		} else {
			plan.Received.Learn(cut)
		}
		plan.Known.Learn(cut)
	}
	plan.Base, plan.Agreed = plan.Left, []branch.Instant{plan.Left}
	for view, i := source, 0; i < len(plan.Layers) && plan.Agreed[0] == plan.Left; view, i = view.Parent, i+1 {
		if received := plan.Received[view.Branch]; received != nil && received.Covers(plan.Layers[i]) {
			plan.Agreed[0] = branch.Instant{View: view, Cut: plan.Layers[i]}
		} else if received != nil {
			plan.Agreed[0] = branch.Instant{View: view, Cut: received}
		}
	}
	for _, cut := range w.brought(plan) {
		plan.Known.Learn(cut)
	}
	plan.Ours.Any, plan.Theirs.Any, plan.Candidates, plan.Reclaim = plan.Known.Stretches(), plan.Received.Stretches(), plan.Agreed, w
	return plan
}

// Fate makes a world a branch.Reclaim.
func (*world) Fate(branch.ID) branch.Fate { return branch.Readable }

func (w *world) CutsOfMain() []*branch.Cut {
	return []*branch.Cut{cmp.Or(w.oldest.Load(), &branch.Cut{})}
}

// brought returns the cuts that the plan's target takes in.
func (w *world) brought(plan *branch.Merge) []*branch.Cut {
	cuts := slices.Clone(plan.Layers)
	for _, layer := range plan.Layers {
		cuts = slices.AppendSeq(cuts, maps.Values(w.received[layer]))
	}
	return cuts
}

// run stages a plan, and commits it unless it has conflicts.
func (w *world) run(plan *branch.Merge) branch.Staging {
	w.Helper()
	staging, err := w.Stage(w.Context(), plan)
	require.NoError(w, err)
	if len(staging.Conflicts) > 0 || plan.ID == 0 {
		staged, err := w.Staged(w.Context())
		require.NoError(w, err)
		require.Empty(w, staged)
		return staging
	}
	require.NoError(w, w.Commit(w.Context(), plan.ID))
	if w.receipts[plan.Target.Branch] == nil {
		w.receipts[plan.Target.Branch] = branch.Knowledge{}
	}
	for _, cut := range w.brought(plan) {
		w.receipts[plan.Target.Branch].Learn(cut)
	}
	return staging
}

// merge requires that source lands in target.
func (w *world) merge(source, target *branch.View, choices ...branch.Choice) {
	w.Helper()
	plan := w.plan(source, target)
	plan.Options.Choices = choices
	require.Empty(w, summary(w.run(plan).Conflicts))
}

// refused requires exactly these conflicts, each written "kind table key".
func (w *world) refused(source, target *branch.View, want ...string) []branch.Conflict {
	w.Helper()
	conflicts := w.run(w.plan(source, target)).Conflicts
	require.ElementsMatch(w, want, summary(conflicts), "%s", conflicts)
	return conflicts
}

func summary(conflicts []branch.Conflict) (lines []string) {
	for _, c := range conflicts {
		lines = append(lines, fmt.Sprint(c.Kind, " ", c.Table, " ", c.Key))
	}
	return lines
}

func (w *world) discard(view *branch.View) {
	require.NoError(w, w.Fence(w.Context(), []branch.ID{view.Branch}))
	w.live = slices.DeleteFunc(w.live, func(v *branch.View) bool { return v == view })
}

// reclaim drops and prunes all that may go.
func (w *world) reclaim() {
	w.Helper()
	horizon, err := w.Horizon(w.Context())
	require.NoError(w, err)
	keep := &branch.Retention{Horizon: branch.Horizon{Rows: horizon}, Cuts: map[branch.ID][]*branch.Cut{}, Retired: map[branch.ID]bool{}}
	unneeded := maps.Clone(w.known)
	for _, view := range w.live {
		delete(unneeded, view.Branch)
		for ancestor, cut := range view.Ancestors() {
			delete(unneeded, ancestor.Branch)
			if ancestor != main && !slices.Contains(w.live, ancestor) {
				keep.Retired[ancestor.Branch] = true
			}
			if !slices.Contains(keep.Cuts[cut.Branch], cut) {
				keep.Cuts[cut.Branch] = append(keep.Cuts[cut.Branch], cut)
			}
		}
	}
	oldest := &branch.Cut{Branch: branch.Main, Rows: horizon}
	for _, cut := range keep.Cuts[branch.Main] {
		if oldest.Covers(cut) {
			oldest = cut
		}
	}
	w.oldest.Store(oldest)
	require.NoError(w, w.Drop(w.Context(), slices.Collect(maps.Keys(unneeded))))
	maps.DeleteFunc(w.known, func(id branch.ID, _ *branch.View) bool { return unneeded[id] != nil })
	require.NoError(w, w.Prune(w.Context(), keep))
}

func (w *world) versions() int {
	usage, err := w.Usage(w.Context())
	require.NoError(w, err)
	return int(usage.Versions)
}
