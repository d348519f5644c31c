package realdb

// A database's files mean nothing on another server, whose transactions have other numbers. So a sealed one is shipped as pg_dump's script.
// That holds the branch's own code, and is therefore run as a session's would be: behind the walls, and within the limits on memory and size.
// What a script is known not to give back exactly is refused. So is a copy whose columns, bindings, order of triggers or unique indexes, or rows then differ.

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
)

const (
	// LongestShipment bounds one. Tidy drops what one that was cut short has left, some time after.
	LongestShipment = 10 * time.Minute
	// maxScript bounds the text between two tables' rows, and one row.
	maxScript  = 64 << 20
	weighEvery = 100 * time.Millisecond
)

var errTooLong = misfit(fmt.Sprintf("its definitions, or one of its rows, take more than %d MB", maxScript>>20))

const errBindings = misfit("a definition would use another operator or function than it does")

// A Shipment asks for a copy of a sealed database on another server.
type Shipment struct {
	Request                      // whose ID is not used
	NewID   func() branch.RealID // which is called last, since an id is good only for a while
	Memory  int64                // of the process that loads it
}

// cargo is what a database needs of another server, beyond its script.
type cargo struct {
	Obstacle   string
	Roles      []string
	HasPublic  bool
	Columns    string   // a digest of their names, in order
	Extensions []string // each with its version, and the number of its members
	Bindings   string   // a digest of the operators and functions, other than PostgreSQL's, that each definition uses
	Triggers   []string // in the order in which each table fires them
	Path       string   // the schemas that have an operator =
	Indexes    []string // pg_dump's headings of them, oldest first
	Uniques    []string // those that can refuse a row, in the order in which each table asks them
}

// Ship returns the id of a sealed copy on another server, once that is durable.
func (s *Server) Ship(ctx context.Context, to *Server, sh Shipment) (id branch.RealID, err error) {
	ctx, cancel := context.WithTimeout(ctx, LongestShipment)
	defer cancel()
	// A session in the sealed one itself would hold up all who claim it.
	source, err := s.createPassing(ctx, Request{Template: sh.Template, Inherited: sh.Inherited, Most: math.MaxInt, TempBytes: sh.TempBytes})
	if err != nil {
		return id, err
	}
	defer s.dropPassing(ctx, source)
	return s.ship(ctx, source, to, sh)
}

// ship takes a database that nobody is writing, though it may be occupied.
func (s *Server) ship(ctx context.Context, source string, to *Server, sh Shipment) (id branch.RealID, _ error) {
	from, load, err := s.describe(ctx, source)
	if err != nil {
		return id, explain("reading a real database", err)
	} else if load.Obstacle != "" {
		return id, branch.ErrUnsupported.Withf("a real database that has %s cannot be dumped exactly", load.Obstacle)
	}
	id, err = s.shipAs(ctx, source, from, load, to, sh)
	if errors.Is(err, errBindings) && load.Path != "" { // a later overload on the path may have taken the place of PostgreSQL's own
		load.Path = ""
		id, err = s.shipAs(ctx, source, from, load, to, sh)
	}
	if errors.Is(err, errBindings) {
		err = explainShipment(err)
	}
	return id, err
}

// shipAs makes one attempt. It leaves errBindings unexplained.
func (s *Server) shipAs(ctx context.Context, source string, from site, load cargo, to *Server, sh Shipment) (id branch.RealID, _ error) {
	target, err := to.createPassing(ctx, Request{Options: from.Locale, Most: sh.Most, TempBytes: sh.TempBytes})
	if err != nil {
		return id, err
	}
	defer to.dropPassing(ctx, target)
	if err := to.CopyRoles(ctx, s.store, load.Roles); err != nil {
		return id, explain("copying roles", err)
	}
	seed := maphash.MakeSeed()
	sent, arrived := newTally(seed), newTally(seed)
	reader, writer := io.Pipe()
	both, bothCtx := errgroup.WithContext(ctx)
	context.AfterFunc(bothCtx, func() { _ = reader.Close() }) // only then, so that the error is that of the one which failed first
	both.Go(func() error {
		if err := s.dump(bothCtx, source, sh.TempBytes, io.MultiWriter(sent, writer)); err != nil {
			return err
		}
		return writer.Close()
	})
	both.Go(func() error { return to.load(bothCtx, target, bufio.NewReader(reader), from.Role, load, sh) })
	if err = both.Wait(); err == nil {
		triggers, _ := json.Marshal(append([]string{}, load.Triggers...))
		err = to.inside(ctx, target, render("after load", string(triggers)))
	}
	if err == nil {
		err = to.check(ctx, target, sh.TempBytes, load, sent, arrived)
	}
	if errors.Is(err, errBindings) {
		return id, err
	} else if err != nil {
		return id, explainShipment(err)
	}
	err = to.lastingly(ctx, func(at *site, conn *pgx.Conn) error {
		if err := to.markUnlogged(ctx, conn, target); err != nil {
			return err
		}
		id = sh.NewID()
		_, err := conn.Exec(ctx, fmt.Sprintf("ALTER DATABASE %s CONNECTION LIMIT 0; ALTER DATABASE %[1]s RENAME TO %s", target, at.name(id)))
		return err
	})
	return id, explain("sealing a real database", err)
}

// A misfit is a database's own reason not to be shipped.
type misfit string

func (m misfit) Error() string { return string(m) }

// explainShipment tells a database that will never go from a server that has failed meanwhile.
func explainShipment(err error) error {
	_, lasting := errors.AsType[misfit](err)
	if said, is := errors.AsType[*pgconn.PgError](err); is {
		lasting = said.SeverityUnlocalized == "ERROR"
	}
	if lasting {
		return branch.ErrUnsupported.Withf("a real database could not be dumped and loaded: %v", err)
	}
	return branch.ErrUnavailable.Withf("the copying of a real database was interrupted; try again: %v", err)
}

// check compares a database that has been loaded with what was sent.
func (s *Server) check(ctx context.Context, database string, tempBytes int64, load cargo, sent, arrived *tally) error {
	_, has, err := s.describe(ctx, database)
	if err == nil {
		err = s.dump(ctx, database, tempBytes, arrived)
	}
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(load.Extensions, func(e string) bool { return !slices.Contains(has.Extensions, e) }):
		return misfit("an extension would have another version, or lose what has been added to it")
	case has.Columns != load.Columns:
		return misfit("a table's columns would be in another order, as when its parent has gained one")
	case has.Bindings != load.Bindings:
		return errBindings
	case !slices.Equal(has.Triggers, load.Triggers):
		return misfit("a table's triggers would fire in another order")
	case !slices.Equal(has.Uniques, load.Uniques):
		return misfit("a table's unique constraints would be checked in another order")
	case arrived.sum != sent.sum:
		return misfit("its rows would differ, as when a constraint's function writes")
	}
	return nil
}

// createPassing makes a database that is no branch's. Its name says when, by the server's clock.
func (s *Server) createPassing(ctx context.Context, r Request) (string, error) {
	at, err := s.locate(ctx)
	if err != nil {
		return "", err
	}
	now, err := ask.One[int64](ctx, s.store.Pool(), `SELECT extract(epoch FROM now())::int8`)
	if err != nil {
		return "", explain("reading the server's clock", err)
	}
	name := fmt.Sprintf("%sship_%d_%x", at.Prefix, now, rand.Uint64())
	return name, s.createNamed(ctx, name, r)
}

// dropPassing does not wait for the checkpoint that it forces, and leaves any failure to Tidy.
func (s *Server) dropPassing(ctx context.Context, name string) {
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
		defer cancel()
		_ = s.dropNamed(ctx, name)
	}()
}

func (s *Server) describe(ctx context.Context, database string) (from site, c cargo, _ error) {
	at, err := s.locate(ctx)
	if err != nil {
		return from, c, err
	}
	conn, err := s.enter(ctx, database)
	if err != nil {
		return from, c, err
	}
	defer conn.Close(ctx)
	if _, err = conn.Exec(ctx, `SET search_path = pg_catalog, pg_temp`); err == nil {
		err = conn.QueryRow(ctx, render("site", nil)).Scan(nil, nil, nil, nil, &from.Locale)
	}
	from.Role = at.Role
	if err == nil {
		err = conn.QueryRow(ctx, render("cargo", at)).Scan(&c.Obstacle, &c.Roles, &c.HasPublic, &c.Columns, &c.Extensions, &c.Bindings, &c.Triggers, &c.Path, &c.Indexes, &c.Uniques)
	}
	return from, c, err
}

// load runs a script in which the branch's role has another name.
func (s *Server) load(ctx context.Context, database string, script *bufio.Reader, role string, c cargo, sh Shipment) (err error) {
	at, err := s.locate(ctx)
	if err != nil {
		return err
	}
	b := s.newBackend(at, branch.Main, database)
	defer b.dropRole(context.WithoutCancel(ctx))
	conn, err := b.logIn(ctx, map[string]string{"role": at.Role, "jit": "off"}, sh.TempBytes)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := cmp.Or(b.closeLogin(ctx), b.wall(ctx, conn)); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(s.weigh(ctx, database, conn.PID(), sh)) }()
	if !c.HasPublic {
		err = conn.Exec(ctx, `DROP SCHEMA public`).Close()
	}
	if err == nil {
		err = runScript(ctx, conn, script, strings.NewReplacer(role, at.Role), c)
	}
	if err == nil {
		err = conn.Exec(ctx, `ANALYZE`).Close()
	}
	if err == nil {
		err = conn.Exec(ctx, render("check OIDs", nil)).Close()
	}
	return cmp.Or(context.Cause(ctx), err) // the database's drop then ends the process
}

// weigh returns once the process that loads a database is past a limit.
func (s *Server) weigh(ctx context.Context, database string, pid uint32, sh Shipment) error {
	for retry.Sleep(ctx, weighEvery) {
		held, _ := s.store.Memory(ctx, pid)
		size, _ := ask.One[int64](ctx, s.store.Pool(), `SELECT pg_database_size($1::name)`, database)
		crowds, _ := ask.One[bool](ctx, s.store.Pool(), render("crowds", nil), pid)
		if held[pid] > sh.Memory || size > sh.TempBytes || crowds {
			return misfit("it takes more memory, space, locks or notifications than a branch may")
		}
	}
	return nil
}

// runScript does psql's part. A line of a string that looks like the start of rows cuts that string short, and so fails.
// JOIN USING, IS DISTINCT FROM, NULLIF and CASE cannot name their operator's schema, so the script runs with a path on which they find it.
func runScript(ctx context.Context, conn *pgconn.PgConn, script *bufio.Reader, rename *strings.Replacer, c cargo) error {
	var text []byte
	var restricted string
	for heading, start := true, 0; ; start = len(text) {
		piece, err := script.ReadSlice('\n')
		for text = append(text, piece...); errors.Is(err, bufio.ErrBufferFull) && len(text) <= maxScript; text = append(text, piece...) {
			piece, err = script.ReadSlice('\n')
		}
		line := string(text[start:])
		heading = heading && !strings.HasPrefix(line, "-- Name: ")
		switch {
		case len(text) > maxScript:
			return errTooLong
		case errors.Is(err, io.EOF):
			return conn.Exec(ctx, rename.Replace(orderIndexes(string(text), c.Indexes))).Close()
		case err != nil:
			return err
		case heading && strings.HasPrefix(line, `\restrict `):
			text, restricted = text[:start], `\un`+line[1:]
		case heading && c.Path != "" && strings.HasPrefix(line, "SELECT pg_catalog.set_config('search_path', '', "):
			text = append(text[:start], "SET search_path = "+c.Path+";\n"...)
		case line == restricted, heading && strings.HasPrefix(line, "SET transaction_timeout "): // which an older server lacks
			text = text[:start]
		case strings.HasPrefix(line, copyStart) && strings.HasSuffix(line, copyEnd):
			if err := conn.Exec(ctx, rename.Replace(string(text[:start]))).Close(); err != nil {
				return err
			}
			if _, err := conn.CopyFrom(ctx, &copyRows{script: script}, line); err != nil {
				return err
			}
			text = text[:0]
		}
	}
}

// copyRows reads a script as far as the line that ends a table's rows.
type copyRows struct {
	script  *bufio.Reader
	rest    []byte
	midLine bool
}

func (r *copyRows) Read(p []byte) (n int, _ error) {
	if len(r.rest) == 0 {
		piece, err := r.script.ReadSlice('\n')
		switch {
		case !r.midLine && string(piece) == rowsEnd:
			return 0, io.EOF
		case errors.Is(err, io.EOF):
			return 0, io.ErrUnexpectedEOF
		case err != nil && !errors.Is(err, bufio.ErrBufferFull):
			return 0, err
		}
		r.rest, r.midLine = piece, err != nil
	}
	n = copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
