package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/bench/model"
)

// patience bounds one read or write, with its retries.
const patience = 2 * time.Minute

// mismatch is a wrong answer, as opposed to no answer.
type mismatch string

func (m mismatch) Error() string { return string(m) }

func mismatchf(format string, args ...any) error { return mismatch(fmt.Sprintf(format, args...)) }

// route is one way into a database and a bucket.
type route struct {
	database string
	s3       *s3.Client
	bucket   string
	err      error // why there is none
}

var s3Transport = &http.Client{Transport: &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 1024, IdleConnTimeout: time.Minute}}

// S3Client returns a client that never retries, and shares its connections with all others.
func S3Client(endpoint, region, key, secret string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: aws.String(endpoint), Region: region, UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(key, secret, ""),
		HTTPClient:  s3Transport, Retryer: aws.NopRetryer{},
	})
}

// session is one client of one branch, and what that branch must hold. It is for one goroutine.
type session struct {
	*Bench
	name   string
	branch client.Branch
	state  *model.Branch
	random *rand.Rand
	times  *Times    // nil if its operations are not timed
	life   *life     // nil if it is not traced
	due    time.Time // if set, when the next operation should have started
	lane   *lane     // set if the branch is to be merged

	unprepared bool // send reads as plain text
	unchecked  bool // others write the same stores, so no answer is wrong
	transacts  bool // write rows inside transactions
	pending    *transaction

	routes  func(n int) route // the nth is tried after n failures
	failed  int
	route   route
	conns   []*pgx.Conn // each opened on first use
	turn    int         // picks among conns
	files   tree
	unmount func()
}

// open returns a session that has not yet connected.
func (b *Bench) open(branch client.Branch, state *model.Branch) *session {
	routes := func(n int) route {
		via := branch.Via(n)
		way, endpoint := route{database: via.DatabaseURL(), bucket: via.Doors.Bucket}, via.S3Endpoint()
		if b.Relay != nil {
			way.database, endpoint, way.err = b.Relay(branch) // a stock client has one address, whatever fails
		}
		way.s3 = S3Client(endpoint, via.Doors.Region, via.Credentials.User, via.Credentials.Secret)
		return way
	}
	s := b.newSession(branch.Name, routes, doorTree{client.OpenFiles(branch.Doors, branch.Credentials)}, state)
	s.branch = branch
	return s
}

func (b *Bench) newSession(name string, routes func(int) route, files tree, state *model.Branch) *session {
	return &session{
		Bench: b, name: name, state: state, random: b.newRandom(),
		routes: routes, route: routes(0), conns: make([]*pgx.Conn, 1), files: files,
	}
}

func (s *session) conn(ctx context.Context) (_ *pgx.Conn, err error) {
	conn := &s.conns[s.turn%len(s.conns)]
	if *conn == nil {
		var config *pgx.ConnConfig
		if config, err = pgx.ParseConfig(s.route.database); err == nil {
			config.DialFunc = dial
			*conn, err = pgx.ConnectConfig(ctx, config)
		}
	}
	if err == nil {
		err = s.resume(ctx)
	}
	return *conn, err
}

func (s *session) close() {
	if s.pending != nil {
		s.pending.begun = false
	}
	for i, conn := range s.conns {
		if conn != nil {
			_ = conn.Close(context.Background())
			s.conns[i] = nil
		}
	}
}

// mount sends the session's files through a mount from here on, if the run uses mounts.
func (s *session) mount() error {
	if s.Mount == nil {
		return nil
	}
	dir, unmount, err := s.Mount(s.branch)
	if err != nil {
		return fmt.Errorf("%s: mount: %w", s.name, err)
	}
	s.files, s.unmount = dirTree(dir), unmount
	return nil
}

// cache reads the session's files through the Go client's cache from here on, unless they come through a mount.
func (s *session) cache(ctx context.Context) error {
	if _, direct := s.files.(doorTree); !direct {
		return nil
	}
	files, err := client.OpenCachedFiles(ctx, s.branch.Doors, s.branch.Credentials)
	if err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	s.files, s.unmount = doorTree{files.Files}, files.Close
	return nil
}

// end closes the connections, and the mount if there is one.
func (s *session) end() {
	s.close()
	if s.unmount != nil {
		s.unmount()
	}
}

// do times an operation. After a passing failure it tries the next node, as an application
// would. The operation is then told so, since the earlier attempt may have taken effect.
func (s *session) do(ctx context.Context, name string, op func(ctx context.Context, again bool) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	start := s.due
	s.due = (time.Time{})
	if start.IsZero() {
		start = time.Now()
	}
	for attempt := 0; ; attempt++ {
		err := s.route.err
		if err == nil {
			err = op(ctx, attempt > 0 || s.unchecked)
		}
		if err == nil || s.unchecked && errors.As(err, new(mismatch)) {
			s.times.Add(name, time.Since(start))
			s.life.note(name, start)
			return nil
		}
		err = fmt.Errorf("%s: %s: %w", s.name, name, err)
		if !passing(err) || !sleep(ctx, 10*time.Millisecond*time.Duration(min(attempt, 50))) {
			return err
		}
		s.Retries.note(err)
		s.close()
		s.failed++
		s.route = s.routes(s.failed)
	}
}

func passing(err error) bool {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		// Connection, rollback, resources, operator and system errors, a lock timeout, and an idle transaction that was ended.
		return strings.Contains("08 40 53 57 58", refusal.Code[:2]) || refusal.Code == "55P03" || refusal.Code == "25P03"
	}
	if status := httpStatus(err); status != 0 {
		return status >= http.StatusInternalServerError
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Is(client.ErrBusy) || refusal.Is(client.ErrUnavailable)
	}
	return !errors.As(err, new(mismatch))
}

func httpStatus(err error) int {
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && response.Response != nil && response.Response.Response != nil {
		return response.HTTPStatusCode()
	}
	return 0
}

func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}
