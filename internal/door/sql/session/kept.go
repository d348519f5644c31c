package session

// A branch's prepared statements and portals live in the node, so they have an allowance there.

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// assuredKept is what a branch may keep however much the others do.
	assuredKept = 1 << 20
	// An entry costs about entryBytes. A text costs about textBytes besides its copies, for what it is rewritten to.
	entryBytes, textBytes, textCopies = 256, 2 << 10, 3
)

var errKeepsTooMuch = sqlstate.Hinted(sqlstate.Errorf(sqlstate.ConfigurationLimit, "this node has no room for more of the branch's prepared statements and portals"),
	"Close or deallocate some, or raise the node's memory_bytes.")

// A charge is a text, and the bytes that are kept beside it. The zero one costs nothing.
type charge struct {
	text  string
	bytes int
}

func (c charge) cost(withText bool) int64 {
	if withText {
		return int64(entryBytes + c.bytes + textBytes + textCopies*len(c.text))
	}
	return int64(entryBytes + c.bytes)
}

// tally adds up charges, and each text once, since sessions share it.
type tally struct {
	bytes atomic.Int64

	mu    sync.Mutex
	texts map[uint64]int // by hash
}

// count adds a charge if times is 1, and takes it back if it is -1.
func (t *tally) count(c charge, times int) {
	hash := maphash.String(seed, c.text)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.texts == nil {
		t.texts = map[uint64]int{}
	}
	before := t.texts[hash]
	t.texts[hash] += times
	if before+times == 0 {
		delete(t.texts, hash)
	}
	t.bytes.Add(int64(times) * c.cost(before == 0 || before+times == 0))
}

// allowance is one branch's. It may have half of what all may.
type allowance struct {
	own   tally
	all   *tally
	limit int64 // zero for none
}

// admits lets one charge pass the limit, so that no single statement is too large.
func (a *allowance) admits(c charge) bool {
	own := a.own.bytes.Load()
	return a.limit == 0 || c == (charge{}) || own+c.cost(true) <= assuredKept || own <= a.limit/2 && a.all.bytes.Load() <= a.limit
}

func (a *allowance) count(c charge, times int) {
	if a.limit != 0 && c != (charge{}) {
		a.own.count(c, times)
		a.all.count(c, times)
	}
}

// kept is what one session keeps under names.
type kept[T any] struct {
	allowance *allowance
	entries   map[string]keptEntry[T]
}

type keptEntry[T any] struct {
	value *T
	charge
}

func (k *kept[T]) get(name string) *T { return k.entries[name].value }

func (k *kept[T]) put(name string, value *T, c charge) {
	k.drop(name)
	if k.entries == nil {
		k.entries = map[string]keptEntry[T]{}
	}
	k.entries[name] = keptEntry[T]{value, c}
	k.allowance.count(c, 1)
}

func (k *kept[T]) drop(name string) {
	k.allowance.count(k.entries[name].charge, -1)
	delete(k.entries, name)
}

func (k *kept[T]) dropNamed() {
	for name := range k.entries {
		if name != "" {
			k.drop(name)
		}
	}
}

func (k *kept[T]) clear() {
	k.dropNamed()
	k.drop("")
	k.entries = nil
}

// smallUnnamed is the size up to which the unnamed statement and portal are free, so that a branch can always deallocate.
const smallUnnamed = 64 << 10

func chargeFor(name, text string, bytes int) charge {
	if name == "" && len(text)+bytes <= smallUnnamed {
		return charge{}
	}
	return charge{text, len(name) + bytes}
}

func (st *statement) charge() charge {
	return chargeFor(st.alias, st.Text, len(st.types)+max(len(st.whole)-len(st.Text), 0))
}

// keepsPortal reports whether the client may execute the call's portal again.
func (c *call) keepsPortal() bool { return c.values != nil && (!c.execute || c.limit != 0) }

func (c *call) portalCharge() charge { return chargeFor(c.portal, c.statement.Text, len(c.values)) }
