package follow

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
)

const (
	// pullEvery keeps what a fork must wait for small: 100 rows or so, at 2,000 a second.
	pullEvery = 50 * time.Millisecond
	// pullSpacing bounds how often all the hosts together pull unasked, since each pull costs main a commit.
	pullSpacing = 8 * time.Millisecond
	// idleEvery is how often a host pulls from a main that has written nothing lately, and the most between any two pulls.
	idleEvery = 400 * time.Millisecond
	// advanceEvery is how often a host's floor rises, whether or not main is written.
	advanceEvery = time.Second
	compareEvery = 10 * time.Second
	sweepEvery   = time.Minute
	seekEvery    = 500 * time.Millisecond
	// dutyTimeout ends the session of a node that is on duty and silent, in a transaction or not.
	dutyTimeout = 3 * time.Second
)

var errRelieved = errors.New("another node looks after the host")

// seekDuty keeps one node at the work that nobody asks for. Two at once would only waste effort.
func (f *Follower) seekDuty(ctx context.Context) {
	for {
		if seek, _ := f.share(); !seek {
			if !retry.Sleep(ctx, seekEvery) {
				return
			}
			continue
		}
		err := using(ctx, f.host, func(host *pgx.Conn) error {
			var mine bool
			if err := host.QueryRow(ctx, `SELECT pg_try_advisory_lock(tine.lock_key(-11))`).Scan(&mine); err != nil || !mine {
				return err
			}
			if _, err := host.Exec(ctx, `SELECT set_config(name, $1, false) FROM unnest('{idle_session_timeout,idle_in_transaction_session_timeout}'::text[]) name`,
				dutyTimeout.String()); err != nil {
				return err
			}
			return f.serve(ctx, host)
		})
		pause := seekEvery
		if err != nil && ctx.Err() == nil {
			slog.Debug("off duty for a row host", "host", f.id, "error", err)
			pause *= 2 // a node that can reach both servers should come first
		}
		if !retry.Sleep(ctx, pause) {
			return
		}
	}
}

// serve returns only with an error.
func (f *Follower) serve(ctx context.Context, host *pgx.Conn) error {
	var pulled, raised, compared, swept, wanted time.Time
	due := func(last *time.Time, every time.Duration) bool {
		if time.Since(*last) < every {
			return false
		}
		*last = time.Now()
		return true
	}
	for {
		seek, hosts := f.share()
		if !seek {
			return errRelieved
		}
		every := min(max(pullEvery, time.Duration(hosts)*pullSpacing), idleEvery)
		if f.idle.Load() {
			every = idleEvery
		}
		if due(&pulled, every) {
			f.wake()
		}
		step, cancel := context.WithTimeout(ctx, dutyTimeout)
		err := f.supplyKeys(step, host, every, &wanted)
		if err == nil && due(&raised, advanceEvery) {
			err = f.raiseFloor(step, host)
		}
		if err == nil && due(&compared, compareEvery) {
			err = f.copySettings(step, host)
		}
		if err == nil && due(&swept, sweepEvery) {
			err = f.forgetSequences(step, host)
		}
		cancel()
		if err != nil {
			return err
		}
	}
}

// raiseFloor lets main prune what the host has pulled. Main hears nothing of a host
// that cannot follow, and so keeps its history for no longer than a dead one's.
func (f *Follower) raiseFloor(ctx context.Context, host *pgx.Conn) error {
	var pulled *branch.Snapshot
	var well bool
	var texts map[int64]string
	if _, err := host.Exec(ctx, `BEGIN`); err != nil {
		return err
	}
	if err := host.QueryRow(ctx, `SELECT pulled::text, problem = '', `+behindSQL+` FROM tine.following`).Scan(into(&pulled), &well, &texts); err != nil {
		return err
	}
	behind, err := readBehind(texts)
	if err != nil {
		return err
	}
	if err := confirm(ctx, host); err != nil {
		return err
	}
	_, err = f.main.Exec(ctx, `SELECT tine.raise_floor($1, $2::text::pg_snapshot, $3)`, f.id, text(earliest(pulled, behind)), well)
	return err
}
