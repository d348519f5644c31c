package ddl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// scratchDatabases bounds the schema changes that are being planned at once, on all nodes together.
const scratchDatabases = 8

// scratch is an empty database beside the user's, in which a schema can have
// its own names. One transaction at a time uses it, and always rolls back.
type scratch struct {
	number int
	pool   *conns.Pool   // of one connection
	conn   *pgxpool.Conn // that connection, while there is a holding
	holds  *holding
	loans  int // so far
	// exposed is set once the user's code may have run on conn, which then serves nobody else.
	exposed bool
}

// A loan is what a scratch database is wanted for.
type loan struct {
	user branch.ID
	*selection
	around   *surroundings
	solitary bool
	marks    bool // it leaves something in the connection that no rollback undoes
}

// scratches hands out the one that has the most of what is wanted, or else the one most recently used, so that few are ever created.
type scratches struct {
	turns chan struct{}
	mu    sync.Mutex
	idle  []*scratch // the most recently used last
}

func newScratches() *scratches {
	s := &scratches{turns: make(chan struct{}, scratchDatabases)}
	for number := scratchDatabases; number > 0; number-- {
		s.idle = append(s.idle, &scratch{number: number})
	}
	return s
}

// take returns the last of the idle ones that rank highest.
func (s *scratches) take(ctx context.Context, rank func(*scratch) int) (*scratch, error) {
	select {
	case s.turns <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	best, highest := 0, -1
	for i, candidate := range s.idle {
		if r := rank(candidate); r >= highest {
			best, highest = i, r
		}
	}
	taken := s.idle[best]
	s.idle = slices.Delete(s.idle, best, best+1)
	taken.loans++
	return taken, nil
}

// put lets the holding rest for a while. One that another node is using goes to the back.
func (s *scratches) put(taken *scratch, busy bool) {
	if loans := taken.loans; taken.holds != nil {
		time.AfterFunc(longestRest, func() { s.expire(taken, loans) })
	}
	s.mu.Lock()
	if busy {
		s.idle = slices.Insert(s.idle, 0, taken)
	} else {
		s.idle = append(s.idle, taken)
	}
	s.mu.Unlock()
	<-s.turns
}

// expire ends a holding, unless it has been lent again.
func (s *scratches) expire(rested *scratch, loans int) {
	s.turns <- struct{}{}
	s.mu.Lock()
	i := slices.Index(s.idle, rested)
	if i < 0 || rested.loans != loans {
		s.mu.Unlock()
		<-s.turns
		return
	}
	s.idle = slices.Delete(s.idle, i, i+1)
	s.mu.Unlock()
	rested.release()
	s.put(rested, false)
}

// release ends the holding, if there is one.
func (s *scratch) release() {
	if s.conn == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, _ = s.conn.Exec(ctx, "ROLLBACK") // the pool closes a connection that is left in a transaction
	if s.exposed {
		_ = s.conn.Hijack().Close(ctx)
	} else {
		s.conn.Release()
	}
	s.conn, s.holds, s.exposed = nil, nil, false
}

func (s *scratch) close() {
	s.release()
	if s.pool != nil {
		s.pool.Close()
		s.pool = nil
	}
}

// Close ends the connections to the scratch databases, once they are idle.
func (p *Planner) Close() {
	for range scratchDatabases {
		taken, _ := p.scratches.take(context.Background(), func(*scratch) int { return 0 })
		taken.close()
		defer p.scratches.put(taken, false)
	}
}

// Inspect lends fn an empty copy of a catalog, in a transaction that it then rolls back.
func (p *Planner) Inspect(ctx context.Context, catalog *schema.Catalog, fn func(*pgx.Conn) error) error {
	around, err := p.surroundings(ctx, false)
	if err != nil {
		return err
	}
	loadable := around.loadable(withStandIns(catalog))
	sel := &selection{Catalog: loadable, everySchema: loadable.Schemas}
	return p.lend(ctx, loan{selection: sel, around: around, solitary: true}, func(h *holding) error { return fn(h.conn) })
}

func (l loan) rank(s *scratch) int {
	switch {
	case s.holds == nil:
		return 1
	case s.holds.serves(l):
		return 3 + len(s.holds.objects)
	case s.holds.user == l.user: // who has gone on without it
		return 2
	}
	return 0
}

// lend calls fn with a holding that has all of the loan's selection.
func (p *Planner) lend(ctx context.Context, l loan, fn func(*holding) error) error {
	if l.hasCode() {
		return Patiently(ctx, func(ctx context.Context) error { return p.lendOne(ctx, l, fn) })
	}
	return p.lendOne(ctx, l, fn)
}

func (p *Planner) lendOne(ctx context.Context, l loan, fn func(*holding) error) error {
	use := p.use
	if l.hasCode() {
		use = p.supervise
	}
	if l.hasCode() && l.user != 0 {
		leave, err := p.queues.enter(ctx, l.user)
		if err != nil {
			return err
		}
		defer leave()
	}
	for tries := 1; ; tries++ {
		s, err := p.scratches.take(ctx, l.rank)
		if err != nil {
			return err
		}
		if s.holds == nil || !s.holds.serves(l) {
			s.release()
			err = p.begin(ctx, s, l, tries > scratchDatabases)
		}
		if errors.Is(err, errBusy) {
			p.scratches.put(s, true)
			continue
		}
		defer p.scratches.put(s, false)
		if err == nil {
			s.exposed = l.hasCode() || l.marks
			err = use(ctx, s.holds, l, fn)
		}
		if err != nil || l.solitary || s.exposed || s.holds.tainted || len(s.holds.objects) > mostHeld || time.Since(s.holds.began) > longestHold {
			s.release()
		}
		return err
	}
}

func (p *Planner) use(ctx context.Context, h *holding, l loan, fn func(*holding) error) error {
	h.user = l.user
	if err := p.allowReplica(ctx, h.conn, l.Catalog); err != nil {
		return err
	}
	if err := p.allowCustom(ctx, h.conn, l.Catalog); err != nil {
		return err
	}
	if p.OnRowHost { // or its catalogs would show, and a migration write back, other roles than a policy's
		if err := p.CopyRoles(ctx, policyRolesOf(l.Catalog)); err != nil {
			return err
		}
	}
	if err := h.load(ctx, l.selection); err != nil {
		return err
	}
	return fn(h)
}

var errBusy = errors.New("another node is using the scratch database")

// begin gives a scratch database an empty holding. It sets the database up if no node has, for these extensions.
func (p *Planner) begin(ctx context.Context, s *scratch, l loan, wait bool) error {
	ready, err := p.open(ctx, s, l.around, wait)
	if !ready && !errors.Is(err, errBusy) {
		s.close()
		if err := p.setUp(ctx, s.number, l.around.extensions); err != nil {
			return fmt.Errorf("setting up a scratch database: %w", err)
		}
		ready, err = p.open(ctx, s, l.around, wait)
	}
	if !ready {
		s.release()
		return cmp.Or(err, errBusy) // another node may have set it up for other extensions
	}
	s.holds = &holding{conn: s.conn.Conn(), began: time.Now(), around: l.around, schemas: l.everySchema, extensions: l.Extensions, made: map[string]bool{}, objects: map[digest]*held{}}
	first := CreateExtensions(l.Catalog)
	if !hasSchema(&schema.Catalog{Schemas: l.everySchema}, "public") {
		first = slices.Insert(first, 0, "DROP SCHEMA public CASCADE")
	}
	if first != nil {
		_, err = s.conn.Exec(ctx, strings.Join(first, ";"))
	}
	return err
}

// open takes the database's turn, and reports whether it is as this release sets it up for these extensions.
func (p *Planner) open(ctx context.Context, s *scratch, around *surroundings, wait bool) (ready bool, err error) {
	if s.pool == nil {
		if s.pool, err = p.connect(ctx, s.number); s.pool == nil {
			return false, err
		}
	}
	if s.conn, err = s.pool.Acquire(ctx); err != nil {
		return false, err
	}
	begin := "BEGIN; LOCK tine.turn NOWAIT"
	if wait {
		begin = "BEGIN; LOCK tine.turn"
	}
	if _, err := s.conn.Exec(ctx, begin); sqlstate.Of(err) == sqlstate.LockNotAvailable {
		return false, errBusy
	} else if err != nil {
		return false, err
	}
	// A dump, and so pg_upgrade, gives back to the public the functions that scratch.sql takes from it.
	err = s.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tine.turn WHERE extensions = $1)
		AND NOT pg_catalog.has_function_privilege('public', 'pg_catalog.pg_cancel_backend(int)', 'EXECUTE')`, p.furniture(around.extensions)).Scan(&ready)
	return ready, err
}
