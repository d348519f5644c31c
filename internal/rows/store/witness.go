package rowstore

// A commit that waited for one standby is lost if another is promoted, and leaves no trace there. So where commits wait
// for standbys, each is acknowledged only once a Witness has a branch.Testimony that covers it. See admission.go for who reads that.
//
// A marker that begins after a commit covers it, at the price of a second wait for the standby. If the commit's transaction
// id is known in time, the marker is committed beside it, and the testimony names both: see Foresee.
//
// The server says whether its commits need all this. While they do not, it trusts no promotion. See crashes.sql.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/share"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
)

const (
	// excusedFor is how long a node believes that commits need no witness. tine.accept_recovery allows for twice that.
	excusedFor     = 500 * time.Millisecond
	recordTimeout  = time.Second
	witnessTimeout = 10 * time.Second
	// With one lane, a caller waits for half of somebody else's round as a rule. More would each save less, and share less.
	witnessLanes, witnessMost = 2, 1024
)

// A Witness keeps one server's testimony, apart from that server.
type Witness interface {
	// Record keeps nothing, and reports false, unless the testimony's Server is the last that was admitted.
	Record(context.Context, branch.Testimony) (bool, error)
	Admit(context.Context, branch.ServerStart) error
	// Recall returns parts that together have all that any node had recorded before the call.
	Recall(context.Context) ([]branch.Testimony, error)
}

type witness struct {
	Witness
	markers  share.Batch[*plea]
	records  share.Batch[*plea]
	flushes  share.Round
	marked   atomic.Pointer[branch.Testimony] // by this node, lately
	passed   atomic.Int64                     // the ServerStart that was last found to have all that the Witness asks for
	timeline atomic.Uint32
	excused  atomic.Pointer[time.Time] // when the server was asked, if it said that commits need none
}

// A plea is one caller's part in a batch.
type plea struct {
	commit    Commit // zero for whatever was committed before the plea
	testimony branch.Testimony
	taken     bool
}

// A Commit is a transaction that will wait for a standby as it commits, as tine.show_commit describes it.
type Commit struct {
	Server branch.ServerStart
	Xid    uint64
}

var (
	errExcused     = errors.New("commits need no witness")
	errOtherServer = errors.New("the database restarted or failed over first")
)

func (s *Store) openWitness(to Witness) {
	w := &s.witness
	w.Witness = to
	w.markers.Lanes, w.markers.Most, w.markers.Work = witnessLanes, witnessMost, s.markFor
	w.records.Lanes, w.records.Most, w.records.Work = witnessLanes, witnessMost, w.recordFor
}

// NeedsWitness reports whether Witness may have to wait. It makes no call.
func (s *Store) NeedsWitness() bool {
	asked := s.witness.excused.Load()
	return s.witness.Witness != nil && (asked == nil || time.Since(*asked) >= excusedFor)
}

// A Timeline names the stretch of a server's history between two promotions.
type Timeline uint32

// Timeline returns that of the server to which this node last connected. It makes no call.
func (s *Store) Timeline() Timeline { return Timeline(s.witness.timeline.Load()) }

// Witness returns once no server that lacks a commit can pass for this one. on is the Timeline from before that commit was sent.
func (s *Store) Witness(ctx context.Context, on Timeline) error {
	err := s.testify(ctx)
	if err == nil && s.Timeline() != on {
		err = errors.New("the database failed over first")
	}
	return classify("having a commit witnessed", err)
}

func (s *Store) testify(ctx context.Context) error {
	if !s.NeedsWitness() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	for {
		p := new(plea)
		if err := s.witness.markers.Do(ctx, p); errors.Is(err, errExcused) {
			return nil
		} else if err != nil {
			return err
		}
		// A backup may have frozen the Witness meanwhile, and then the server excuses the next try.
		switch err := s.witness.records.Do(ctx, p); {
		case err == nil && p.taken:
			return nil
		case err == nil:
			if err := s.readmit(ctx); err != nil {
				return err
			}
		case ctx.Err() != nil:
			return err
		}
	}
}

// A Foreseen commit has a marker on its way.
type Foreseen struct {
	plea
	marked chan error
}

// Foresee begins the work of Witness for a commit that has yet to end, and may fail.
func (s *Store) Foresee(commit Commit) *Foreseen {
	f := &Foreseen{plea{commit: commit}, make(chan error, 1)}
	if f.isServedBy(s.witness.marked.Load()) {
		f.marked <- nil
		return f
	}
	go func() {
		ctx, cancel := context.WithTimeout(s.life, witnessTimeout)
		defer cancel()
		f.marked <- s.witness.markers.Do(ctx, &f.plea)
	}()
	return f
}

// WitnessForeseen is Witness for a commit that a standby has confirmed. f may be nil.
func (s *Store) WitnessForeseen(ctx context.Context, on Timeline, f *Foreseen) error {
	if f == nil {
		return s.Witness(ctx, on)
	}
	select {
	case err := <-f.marked:
		if err != nil {
			return s.Witness(ctx, on)
		}
	case <-ctx.Done():
		return classify("having a commit witnessed", context.Cause(ctx))
	}
	if f.testimony.Server != f.commit.Server {
		return classify("having a commit witnessed", errOtherServer)
	}
	if !fault.Planted("forget-commits") {
		f.testimony.Commits = []uint64{f.commit.Xid}
	}
	if s.witness.records.Do(ctx, &f.plea) == nil && f.taken {
		return nil
	}
	return s.Witness(ctx, on)
}

// nameLastCommit has a batch fill in its last transaction, if commits need a witness.
func (s *Store) nameLastCommit(batch *pgx.Batch, commit *Commit) {
	if asked := time.Now(); s.NeedsWitness() {
		batch.Queue(`SELECT tine.server_start(), pg_current_xact_id()::text::int8 WHERE tine.needs_witness()`).QueryRow(func(row pgx.Row) error {
			err := row.Scan(&commit.Server, &commit.Xid)
			if errors.Is(err, pgx.ErrNoRows) {
				s.witness.excused.Store(&asked)
				return nil
			}
			return err
		})
	}
}

// witnessCut is Witness for the commit of a cut's marker, which serves as its own. The manifest would take the cut of a primary that has since been replaced.
func (s *Store) witnessCut(ctx context.Context, on Timeline, commit Commit, cut branch.RowCut) error {
	if commit == (Commit{}) {
		return nil
	}
	f := &Foreseen{plea{commit: commit, testimony: branch.Testimony{Server: commit.Server, Marker: cut, Xid: commit.Xid}}, make(chan error)}
	close(f.marked)
	return s.WitnessForeseen(ctx, on, f)
}

// isServedBy takes a marker that is committed already, if that has a later id than the plea's commit.
func (p *plea) isServedBy(marked *branch.Testimony) bool {
	if marked == nil || p.commit.Server != marked.Server || p.commit.Xid >= marked.Xid {
		return false
	}
	p.testimony = *marked
	return true
}

// markFor gives each plea a marker. One that begins now has a later id than any of their commits.
func (s *Store) markFor(ctx context.Context, pleas []*plea) error {
	w, asked := &s.witness, time.Now()
	earlier := w.marked.Load()
	pleas = slices.DeleteFunc(pleas, func(p *plea) bool { return p.isServedBy(earlier) })
	if len(pleas) == 0 {
		return nil
	}
	marked, err := s.markToTestify(ctx, false)
	if errors.Is(err, pgx.ErrNoRows) {
		w.excused.Store(&asked)
		return errExcused
	} else if err != nil {
		return err
	}
	w.marked.Store(&marked)
	for _, p := range pleas {
		p.testimony = marked
	}
	return nil
}

// markToTestify fails with pgx.ErrNoRows if commits need no witness, unless it is to mark anyway.
func (s *Store) markToTestify(ctx context.Context, anyway bool) (t branch.Testimony, err error) {
	var snapshot string
	err = durably(ctx, s.witnesses, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, `SELECT marker, snapshot, pg_current_xact_id()::text::int8, tine.server_start() FROM tine.cut(false) WHERE $1 OR tine.needs_witness()`, anyway).
			Scan(&t.Marker.Marker, &snapshot, &t.Xid, &t.Server)
	})
	if err == nil {
		t.Marker, err = s.rowCut(t.Marker.Marker, snapshot)
	}
	return t, err
}

// recordFor leaves out the pleas of another process than the first one's.
func (w *witness) recordFor(ctx context.Context, pleas []*plea) error {
	all := pleas[0].testimony
	pleas = slices.DeleteFunc(pleas, func(p *plea) bool { return p.testimony.Server != all.Server })
	for _, p := range pleas {
		all = all.Join(p.testimony)
	}
	fault.Point("witness.marked")
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	taken, err := w.Record(ctx, all)
	for _, p := range pleas {
		p.taken = taken
	}
	return err
}

// Flush returns once all that the server has committed is as durable as a commit that waits. The log is flushed and sent in order.
func (s *Store) Flush(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	return classify("making a commit durable", s.witness.flushes.Do(ctx, func(ctx context.Context) error {
		_, err := s.markToTestify(ctx, true)
		return err
	}))
}

// witnessed is durably, and then Witness.
func (s *Store) witnessed(ctx context.Context, pool *conns.Pool, commit func(*pgxpool.Conn) error) error {
	var on Timeline
	err := durably(ctx, pool, func(conn *pgxpool.Conn) error {
		on = s.Timeline()
		return commit(conn)
	})
	if err != nil {
		return err
	}
	return s.Witness(ctx, on)
}

// Witnessed runs work, and then Witness for whatever that has committed, on any connection. It is for all that Tine itself goes on to rely on.
func (s *Store) Witnessed(ctx context.Context, work func() error) error {
	on := s.Timeline()
	if err := work(); err != nil {
		return err
	}
	return s.Witness(ctx, cmp.Or(on, s.Timeline()))
}

// Excuse lets commits go without a witness for a while, as they must during a backup, which freezes it. Until
// that ends the server trusts no promotion. It reports whether commits would otherwise have needed one.
func (s *Store) Excuse(ctx context.Context, while time.Duration) (bool, error) {
	var excused bool
	err := durably(ctx, s.decisions, func(conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, `SELECT tine.excuse_commits($1)`, while).Scan(&excused)
	})
	return excused, classify("preparing the database for a backup", err)
}

// Record has the Witness record a marker, whether or not commits need one.
func (s *Store) Record(ctx context.Context) error {
	marked, err := s.markToTestify(ctx, true)
	for taken := false; err == nil && !taken; {
		if taken, err = s.witness.Record(ctx, marked); err == nil && !taken {
			if err = s.readmit(ctx); err == nil && branch.ServerStart(s.witness.passed.Load()) != marked.Server {
				err = errOtherServer
			}
		}
	}
	return classify("having a commit witnessed", err)
}
