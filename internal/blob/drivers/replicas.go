package drivers

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/beat"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// Copies is how many stand-ins keep each blob.
const Copies = 3

// PageSize is how many blobs a stand-in lists at a time.
const PageSize = 1000

// CallTimeout is how long a stand-in has to answer.
const CallTimeout = 20 * time.Second

const (
	quorum = 2
	places = Copies + 2 // servers that may ever hold a given blob

	readHedge  = 100 * time.Millisecond
	writeHedge = time.Second
	shunFor    = 2 * time.Second
	maxBehind  = 64 << 20
)

// Replicas is the driver for a set of stand-ins.
//
// A blob's ID ranks the servers, and the blob is only ever on the first five:
// on the first three that are up, and durable on two of them before Put
// returns. So reads and deletes know where to go with no directory, and losing
// one server loses nothing. The servers make up missing copies among themselves.
type Replicas struct {
	members []*member
	mending atomic.Bool
	beat    *beat.Gate
	spare   int // the server that gets its copies last
}

// standin is the driver for one server.
type standin interface {
	blob.Driver
	PutAll(context.Context, []Piece) error
	page(context.Context, *Stretch) ([]blob.ID, error)
	arrivals(context.Context, *Bookmark) (*Arrivals, error)
}

type member struct {
	standin
	courier courier
	addr    string
	shunned mark         // by a failure
	late    mark         // with a read or a put; it still gets its copies
	behind  atomic.Int64 // bytes in puts that their callers no longer wait for
}

// mark stays set for shunFor.
type mark struct{ since atomic.Pointer[time.Time] }

func (m *mark) set() { m.since.Store(new(time.Now())) }

func (m *mark) isSet() bool {
	since := m.since.Load()
	return since != nil && time.Since(*since) < shunFor
}

func (m *member) healthy() bool { return !m.shunned.isSet() && m.behind.Load() < maxBehind }

func (m *member) prompt() bool { return m.healthy() && !m.late.isSet() }

// failed names the member in err, and steers calls away from it for a while.
func (m *member) failed(err error) error {
	m.shunned.set()
	return fmt.Errorf("stand-in %s: %w", m.addr, err)
}

// OpenStandins returns the driver for stand-ins of one kind, "file" or "s3".
// Every user of a set must list it in the same order.
func OpenStandins(kind, secret string, addrs []string) (*Replicas, error) {
	if kind != "file" && kind != "s3" {
		return nil, branch.ErrInvalid.Withf("a stand-in's kind is file or s3, not %q", kind)
	}
	set := &Replicas{spare: rand.IntN(max(len(addrs), 1))}
	for i, addr := range addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil || slices.Index(addrs, addr) != i {
			return nil, branch.ErrInvalid.Withf("stand-in %d of the list is not HOST:PORT, or is listed twice", i+1)
		}
		m := &member{addr: addr}
		m.courier.wake = make(chan struct{}, 1)
		if kind == "file" {
			m.standin = filer{rpc.NewClient(addr, rpc.Security{Token: secret}), rpc.NewClient(addr, rpc.Security{Token: secret})}
		} else {
			m.standin = newS3Standin(addr, secret)
		}
		set.members = append(set.members, m)
	}
	set.beat = beat.NewGate(0, set.release)
	return set, nil
}

// Member returns the driver for the i-th server alone.
func (r *Replicas) Member(i int) blob.Driver { return r.members[i].standin }

// candidates is Places with the fit servers first, and how many those are.
func (r *Replicas) candidates(id blob.ID, fit func(*member) bool) ([]*member, int) {
	var healthy, others []*member
	for _, i := range r.Places(id) {
		if m := r.members[i]; fit(m) {
			healthy = append(healthy, m)
		} else {
			others = append(others, m)
		}
	}
	return append(healthy, others...), len(healthy)
}

func (r *Replicas) quorum() int { return min(quorum, len(r.members)) }

func unavailable(action string, failures []error) error {
	return branch.ErrUnavailable.Withf("too few stand-ins could %s: %v", action, errors.Join(failures...))
}

// Get asks one server, and the next whenever one fails, lacks the blob, has it
// damaged or is late. It mends damaged copies in the background.
func (r *Replicas) Get(ctx context.Context, id blob.ID, off, n int64) ([]byte, error) {
	type result struct {
		stored []byte
		err    error
	}
	if stored := r.getPromptly(ctx, id, off, n); stored != nil {
		return stored, nil
	}
	order, _ := r.candidates(id, (*member).prompt)
	results := make(chan result, len(order))
	calls, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	started := 0
	start := func() {
		if started == len(order) {
			return
		}
		m := order[started]
		started++
		go func() {
			stored, err := blob.GetVerified(calls, m, id, off, n)
			if errors.Is(err, blob.ErrCorrupt) {
				r.mendSoon(id)
			} else if err != nil && !errors.Is(err, blob.ErrMissing) && !errors.Is(calls.Err(), context.Canceled) {
				err = m.failed(err)
			}
			results <- result{stored, err}
		}()
	}
	start()
	hedge := time.NewTicker(readHedge)
	defer hedge.Stop()
	var failures []error
	for answers := 0; answers < len(order); {
		select {
		case got := <-results:
			answers++
			if got.err == nil {
				return got.stored, nil
			} else if !errors.Is(got.err, blob.ErrMissing) {
				failures = append(failures, got.err)
			}
		case <-hedge.C:
			order[started-1].late.set()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		start()
	}
	switch {
	case len(failures) == 0:
		return nil, blob.ErrMissing
	case !slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, blob.ErrCorrupt) }):
		return nil, failures[0]
	}
	return nil, unavailable("read it", failures)
}

// Verifies implements blob.Verifier.
func (*Replicas) Verifies() {}

// getPromptly is Get when nothing goes wrong with a small read, which needs no goroutine. Otherwise it returns nil.
func (r *Replicas) getPromptly(ctx context.Context, id blob.ID, off, n int64) []byte {
	if n > maxBatched {
		return nil
	}
	order, _ := r.candidates(id, (*member).prompt)
	soon, cancel := context.WithTimeout(ctx, readHedge)
	defer cancel()
	stored, err := blob.GetVerified(soon, order[0], id, off, n)
	if err == nil {
		return stored
	}
	if soon.Err() != nil && ctx.Err() == nil {
		order[0].late.set()
	}
	return nil
}

// mendSoon mends one blob at a time. The servers' scrubs find any that it skips.
func (r *Replicas) mendSoon(id blob.ID) {
	if r.mending.Swap(true) {
		return
	}
	go func() {
		defer r.mending.Store(false)
		if err := r.Mend(context.Background(), id); err != nil {
			slog.Warn("could not mend a blob", "blob", id, "error", err)
		}
	}()
}

// Mend overwrites the damaged copies of a blob with a sound one.
func (r *Replicas) Mend(ctx context.Context, id blob.ID) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	var sound []byte
	var damaged []*member
	order, healthy := r.candidates(id, (*member).healthy)
	for i, m := range order {
		if i >= healthy && sound != nil && damaged != nil {
			break
		}
		if stored, err := blob.GetVerified(ctx, m, id, 0, id.StoredSize()); err == nil {
			sound = stored
		} else if errors.Is(err, blob.ErrCorrupt) {
			damaged = append(damaged, m)
		}
	}
	if sound == nil && damaged != nil {
		return fmt.Errorf("%w, and no sound copy answers", blob.ErrCorrupt)
	}
	var err error
	for _, m := range damaged {
		slog.Warn("mending a damaged blob", "blob", id, "standin", m.addr)
		err = errors.Join(err, m.Put(ctx, id, sound))
	}
	return err
}

// List leaves out marks and notes.
func (r *Replicas) List(ctx context.Context, from, to blob.ID) iter.Seq2[blob.ID, error] {
	return r.merged(ctx, Stretch{From: max(from, blob.EndOfMarks), To: min(to, blob.FirstNote)})
}

// merged merges the servers' lists. It can do without one, since every
// acknowledged blob is on two.
func (r *Replicas) merged(ctx context.Context, stretch Stretch) iter.Seq2[blob.ID, error] {
	return func(yield func(blob.ID, error) bool) {
		var failures []error
		heads := make([]blob.ID, len(r.members)) // "" once a list has ended
		advance := make([]func(), len(r.members))
		for i, m := range r.members {
			next, stop := iter.Pull2(list(ctx, m, stretch))
			defer stop()
			advance[i] = func() {
				var err error
				heads[i], err, _ = next()
				if err != nil {
					failures = append(failures, m.failed(err))
				}
			}
			advance[i]()
		}
		for len(failures) < r.quorum() {
			var least blob.ID
			for _, head := range heads {
				if least == "" || head != "" && head < least {
					least = head
				}
			}
			if least == "" || !yield(least, nil) {
				return
			}
			for i, head := range heads {
				if head == least {
					advance[i]()
				}
			}
		}
		yield("", unavailable("list their blobs", failures))
	}
}

// Close closes the connections to the servers.
func (r *Replicas) Close() error {
	r.beat.Close()
	var err error
	for _, m := range r.members {
		err = errors.Join(err, m.Close())
	}
	return err
}
