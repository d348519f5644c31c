package rowstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
)

const (
	// Describing an object costs milliseconds, so a round compares only so many. The first pass mends what an earlier release left, and hurries.
	firstBatch, laterBatch = 500, 20
	passEvery              = time.Minute
)

// described is a key of tine.objects.
type described struct {
	Kind   string
	Object int64
}

// Audit compares all that Tine says of main's objects with the catalogs, and returns what it had to mend. See audit.sql.
func (s *Store) Audit(ctx context.Context) ([]string, error) {
	all, err := s.beginPass(ctx)
	if err != nil {
		return nil, classify("auditing main's schema", err)
	}
	if err := s.catchUpMirrors(ctx); err != nil {
		return nil, err
	}
	return s.auditRound(ctx, all)
}

// Auditor returns a round of the same work, for one caller to repeat. It spreads each pass over many rounds.
func (s *Store) Auditor() func(context.Context) error {
	var pending []described
	var began time.Time
	size, catchUp := firstBatch, s.mirrorsInBackground()
	return func(ctx context.Context) (err error) {
		catchUp()
		if len(pending) == 0 && time.Since(began) > passEvery {
			if pending, err = s.beginPass(ctx); err != nil {
				return classify("auditing main's schema", err)
			}
			began = time.Now()
		}
		batch := pending[:min(size, len(pending))]
		pending = pending[len(batch):]
		if len(pending) == 0 {
			size = laterBatch
		}
		mended, err := s.auditRound(ctx, batch)
		for _, object := range mended {
			slog.Warn("followed a change of main's schema that no event trigger reported", "object", object)
		}
		return err
	}
}

// beginPass does what is due once in a pass, and lists every described object.
func (s *Store) beginPass(ctx context.Context) ([]described, error) {
	if _, err := s.reclaim.Exec(ctx, `SELECT tine.conceal_grants(true) WHERE tine.may_audit()`); err != nil {
		return nil, err
	}
	// An owner may have changed with no event trigger, too.
	if _, err := s.reclaim.Exec(ctx, `SELECT tine.forget_check() WHERE EXISTS (TABLE tine.subjects_checked)`); err != nil {
		return nil, err
	}
	return ask.All[described](ctx, s.reclaim, `SELECT jsonb_build_object('kind', kind, 'object', object) FROM tine.objects
		WHERE to_xid = '9223372036854775807' AND kind NOT IN ('shared', 'default', 'subject', 'move') ORDER BY object`)
}

// auditRound mends what is plainly out of step, and these objects if they are. One that fails or is locked stops no other.
func (s *Store) auditRound(ctx context.Context, objects []described) (mended []string, failed error) {
	if _, err := s.reclaim.Exec(ctx, `SELECT tine.follow_upgrade(), tine.conceal_usage(true) WHERE tine.may_audit()`); err != nil {
		return nil, classify("auditing main's schema", err)
	}
	suspects, failed := ask.All[described](ctx, s.reclaim, `SELECT to_jsonb(s) FROM tine.suspects() s ORDER BY object`)
	for _, o := range append(suspects, objects...) {
		what, err := ask.One[*string](ctx, s.reclaim, `SELECT tine.mend($1, $2)`, o.Kind, o.Object)
		err = classify(fmt.Sprint("auditing ", o.Kind, " ", o.Object), err)
		if what != nil {
			mended = append(mended, *what)
		} else if !errors.Is(err, branch.ErrBusy) {
			failed = errors.Join(failed, err)
		}
	}
	return mended, failed
}
