package realdb

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// surveyLasts is how long it may take to notice a change to the server's extensions or its pg_hba.conf.
const surveyLasts = time.Minute

// survey remembers whether the server's set-up would make a real database worse than a hidden fork.
type survey struct {
	mu        sync.Mutex
	taken     time.Time
	hindrance string
}

// Suits reports whether a branch that has made no choice should get a real database, on a server that may have most for such branches.
// Where there are others, that takes the means to ship it.
func (s *Server) Suits(ctx context.Context, most int, others bool) (bool, error) {
	at, err := s.locate(ctx)
	if err != nil {
		return false, err
	}
	if err := at.checkRoom(ctx, s.store.Pool(), most); errors.Is(err, branch.ErrLimit) {
		return false, nil
	} else if err != nil {
		return false, explain("counting real databases", err)
	}
	s.survey.mu.Lock()
	defer s.survey.mu.Unlock()
	if time.Since(s.survey.taken) > surveyLasts {
		hindrance, err := s.findHindrance(ctx, at, others)
		if err != nil {
			return false, explain("trying a real database", err)
		}
		if hindrance != "" && hindrance != s.survey.hindrance {
			slog.Warn("the databases that branches create on this server are hidden forks, which are slower than real ones", "host", s.store.Host(), "because", hindrance)
		}
		s.survey.taken, s.survey.hindrance = time.Now(), hindrance
	}
	return s.survey.hindrance == "", nil
}

func (s *Server) findHindrance(ctx context.Context, at *site, others bool) (string, error) {
	if _, err := s.dumper(ctx); others && errors.Is(err, errNoDumper) {
		return err.Error(), nil
	}
	untrusted, err := ask.All[string](ctx, s.store.Pool(), render("untrusted extensions", nil))
	if err != nil || len(untrusted) > 0 {
		return "only a superuser can create main's extension " + strings.Join(untrusted, " and "), err
	}
	if err := s.apart(ctx, func(at *site, conn *pgx.Conn) error { return s.setUp(ctx, at, conn) }); err != nil {
		return "", err
	}
	// The template admits nobody, but says so only to a login that has passed pg_hba.conf.
	b := s.newBackend(at, branch.Main, at.Template)
	defer b.dropRole(ctx)
	conn, err := b.logIn(ctx, nil, 0)
	if err == nil {
		return "", conn.Close(ctx)
	}
	switch code := sqlstate.Of(err); {
	case code == sqlstate.TooManyConnections || code == sqlstate.Denied:
		return "", nil
	case strings.HasPrefix(code, "28"):
		return "the server refuses their logins: " + err.Error(), nil
	}
	return "", err
}
