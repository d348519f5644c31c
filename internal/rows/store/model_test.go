package rowstore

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

	"github.com/tinedb/tine/internal/branch"
)

var seeds = flag.Int("seeds", 3, "how many random histories TestModel runs")

// edit is one write. Its address is its identity.
type edit struct {
	value   int
	deleted bool
	past    map[*edit]bool // of its key, and with itself
	kept    *edit          // if it only chose that over others
}

func chosen(kept, other *edit) *edit {
	e := &edit{kept.value, kept.deleted, maps.Clone(kept.past), kept}
	maps.Copy(e.past, other.past)
	e.past[e] = true
	return e
}

// givesWay reports whether an edit is in the past of another, or only chose one that is, over others that are not.
func (e *edit) givesWay(to *edit) bool {
	if to.past[e] || e.kept == nil {
		return to.past[e]
	}
	for earlier := range e.past {
		if !e.kept.past[earlier] && to.past[earlier] {
			return false
		}
	}
	return e.kept.givesWay(to)
}

// first returns the edit that was chosen, however often.
func (e *edit) first() *edit {
	if e.kept == nil {
		return e
	}
	return e.kept.first()
}

// copied is a branch as a full copy of its parent, with every edit that it has ever seen.
type copied struct {
	items  map[int]*edit
	holder map[int]branch.ID // who wrote or received the edit
	ledger map[*edit]branch.ID
	seen   map[*edit]bool
}

func (c *copied) write(key int, e *edit, holder *branch.View) {
	if e.past == nil {
		e.past = map[*edit]bool{e: true}
		maps.Copy(e.past, cmp.Or(c.items[key], e).past)
	}
	c.items[key], c.holder[key], c.seen[e] = e, holder.Branch, true
}

func (c *copied) text() (items, ledger string) {
	var lines []string
	for key, e := range c.items {
		if !e.deleted {
			lines = append(lines, fmt.Sprintf("(%d,%d)", key, e.value))
		}
	}
	slices.Sort(lines)
	for value := range 4 {
		ledger += strings.Repeat(fmt.Sprintf("(%d) ", value), c.copies(value))
	}
	return strings.Join(lines, " "), strings.TrimSpace(ledger)
}

func (c *copied) copies(value int) (n int) {
	for e := range c.ledger {
		if e.value == value && e.deleted {
			n--
		} else if e.value == value {
			n++
		}
	}
	return n
}

type simulation struct {
	*world
	*rand.Rand
	model map[*branch.View]*copied
}

// TestModel runs random trees of forks, writes, merges, discards and reclaim.
func TestModel(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := simulation{
				newWorld(t, `CREATE TABLE items (id int PRIMARY KEY, value int); CREATE TABLE ledger (value int)`),
				rand.New(rand.NewPCG(seed, 0)),
				map[*branch.View]*copied{main: {map[int]*edit{}, map[int]branch.ID{}, map[*edit]branch.ID{}, map[*edit]bool{}}},
			}
			for range 400 {
				s.step()
			}
			for len(s.live) > 0 {
				s.discard(s.live[0])
			}
			s.reclaim()
			require.Zero(t, s.versions())
		})
	}
}

func (s simulation) step() {
	view := main
	if i := s.IntN(len(s.live) + 2); i < len(s.live) {
		view = s.live[i]
	}
	switch n := s.IntN(100); {
	case n < 40:
		s.writeItem(view)
	case n < 52:
		s.writeLedger(view)
	case n < 65 && len(s.live) < 8:
		c, child := s.model[view], s.fork(view)
		s.model[child] = &copied{maps.Clone(c.items), maps.Clone(c.holder), maps.Clone(c.ledger), maps.Clone(c.seen)}
	case n < 82 && view != main:
		s.mergeUp(view)
	case n < 89 && view != main:
		s.discard(view)
	case n == 90:
		s.sql(`ALTER TABLE items ADD spare int; ALTER TABLE items DROP spare; ALTER TABLE ledger ADD spare int; ALTER TABLE ledger DROP spare`)
	default:
		s.reclaim()
		for _, view := range append(s.live, main) {
			s.verify(view)
		}
	}
}

func (s simulation) verify(view *branch.View) {
	items, ledger := s.model[view].text()
	require.Equal(s, items, s.rows(view, "items"), "branch %d", view.Branch)
	require.Equal(s, ledger, s.rows(view, "ledger"), "branch %d", view.Branch)
}

func (s simulation) writeItem(view *branch.View) {
	c, key := s.model[view], s.IntN(12)
	exists := c.items[key] != nil && !c.items[key].deleted
	e := &edit{value: s.IntN(1000), deleted: exists && s.IntN(3) == 0}
	c.write(key, e, view)
	upsert := fmt.Sprintf(`INSERT INTO items VALUES (%d, %d) ON CONFLICT (id) DO UPDATE SET value = excluded.value;`, key, e.value)
	remove := fmt.Sprintf(`DELETE FROM items WHERE id = %d;`, key)
	detour := []string{"", "", upsert, remove, "SAVEPOINT s;" + upsert + "RELEASE s;", "SAVEPOINT s;" + remove + "ROLLBACK TO s;"}[s.IntN(6)]
	switch {
	case view == main && e.deleted:
		s.sql("BEGIN;" + detour + remove + "COMMIT")
	case view == main:
		s.sql("BEGIN;" + detour + upsert + "COMMIT")
	case e.deleted:
		s.remove(view, "items", fmt.Sprint(key))
	default:
		s.put(view, "items", fmt.Sprintf("%d, %d", key, e.value))
	}
}

func (s simulation) writeLedger(view *branch.View) {
	c, e := s.model[view], &edit{value: s.IntN(4)}
	e.deleted = c.copies(e.value) > 0 && s.IntN(2) == 0
	c.ledger[e], c.seen[e] = view.Branch, true
	switch {
	case view != main:
		s.write(view, "ledger", e.deleted, []string{fmt.Sprint(e.value)})
	case e.deleted:
		s.sql(`DELETE FROM ledger WHERE ctid = (SELECT ctid FROM ledger WHERE value = $1 LIMIT 1)`, e.value)
	default:
		s.sql(`INSERT INTO ledger VALUES ($1)`, e.value)
	}
}

func (s simulation) mergeUp(source *branch.View) {
	target := main
	for ancestor := range source.Ancestors() {
		if slices.Contains(s.live, ancestor) && s.IntN(3) > 0 {
			target = ancestor
			break
		}
	}
	ours, theirs := s.model[source], s.model[target]
	after := &copied{maps.Clone(theirs.items), maps.Clone(theirs.holder), maps.Clone(theirs.ledger), maps.Clone(theirs.seen)}
	var want []string
	for key, e := range ours.items {
		held := theirs.items[key]
		switch {
		case ours.holder[key] <= target.Branch || theirs.seen[e]:
		case held == nil || e.past[held]:
			after.write(key, e, target)
		case held.givesWay(e):
			after.write(key, chosen(e, held), target)
		case e.givesWay(held) || e.first() == held.first():
			after.write(key, chosen(held, e), target)
		default:
			want = append(want, fmt.Sprintf(`both_changed items {"id":%d}`, key))
		}
	}
	for e := range ours.ledger {
		if !theirs.seen[e] {
			after.ledger[e] = target.Branch
		}
	}
	maps.Copy(after.seen, ours.seen)
	choosable := true
	for value := range 4 {
		if after.copies(value) < 0 {
			want, choosable = append(want, fmt.Sprintf(`both_changed ledger {"value":%d}`, value)), false
		}
	}
	if conflicts := s.refused(source, target, want...); len(conflicts) > 0 {
		if !choosable || s.IntN(3) == 0 {
			s.verify(target)
			return
		}
		var choices []branch.Choice
		for _, conflict := range conflicts {
			choice := branch.Choice{Conflict: conflict.ID, Take: branch.Ours}
			var key int
			_, _ = fmt.Sscanf(conflict.Key, `{"id":%d}`, &key)
			kept, rejected := ours.items[key], theirs.items[key]
			if s.IntN(2) == 0 {
				choice.Take, kept, rejected = branch.Theirs, rejected, kept
			}
			after.write(key, chosen(kept, rejected), target)
			choices = append(choices, choice)
		}
		s.merge(source, target, choices...)
	}
	s.model[target] = after
	s.verify(target)
}
