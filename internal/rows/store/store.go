// Package rowstore keeps the versions of a PostgreSQL database's rows, in that database.
//
// Main is the user's own tables. A trigger keeps what main overwrites in a
// history table, and branches write to a versions table beside it. Versions are
// stamped with transaction ids, and a cut is a snapshot that tells which of them it sees.
package rowstore

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/base/socket"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/land"
	"github.com/tinedb/tine/internal/rows/primary"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Config says which database a Store works on.
type Config struct {
	URL    string        // of a role that may create event triggers
	Secret string        // the cluster's
	Host   branch.HostID // which of the cluster's servers it is
	Main   *Store        // of main's server, if this is a row host's
	// Cluster, if set with Latest, is the cluster's number, which a restore changes. The Store connects to no database that
	// has another, unless Restoring is set, and says that it has yet to be checked against a backup.
	Cluster   uint64
	Restoring func(context.Context) (bool, error)
	// Superseded, if set, is told whenever a database is refused for that.
	Superseded func(error)
	// Latest, if set, returns the latest cut or horizon that the manifest has
	// recorded. The Store connects only to a database that has it.
	Latest func() branch.RowCut
	// Witness, if set with Latest, keeps the markers that follow commits.
	Witness Witness
	// Horizon, if set, returns the manifest's horizon as of the call. Install refuses a database that has passed it.
	Horizon func(context.Context) (branch.RowCut, error)
	// Committed, if set, gives a merge a verdict unless it has one, for Install to carry out before an upgrade.
	Committed func(context.Context, branch.MergeID) (bool, error)
	// Discards, if set, counts the discards that this node knows of, in an order that all nodes agree on.
	Discards func() int64
	// Watches, if set, says whether this node looks after the server unasked. Without that, an idle Store soon has no connections.
	Watches func() bool
}

// Store is one node's handle on the database. It holds no durable state of its own.
type Store struct {
	secret     string
	host       branch.HostID
	latest     func() branch.RowCut
	cluster    uint64
	restoring  func(context.Context) (bool, error)
	superseded func(error)
	detached   atomic.Bool
	managed    atomic.Bool
	discards   func() int64
	watches    func() bool
	horizon    func(context.Context) (branch.RowCut, error)
	decide     func(context.Context, branch.MergeID) (bool, error)
	// Each kind of work has connections of its own, so that none can starve
	// another. Decisions never queue behind the merges that wait for their locks.
	admin, cuts, merges, decisions, reclaim, imports, exports, witnesses, holds *conns.Pool

	group     conns.Group         // those, and other packages' pools for this server
	exporting *semaphore.Weighted // see mostExports

	witness  witness
	follower *primary.Follower
	catalogs *catalogs
	readings *otter.Cache[uint64, struct{}] // the markers of other servers whose readings this one is known to have
	lander   *land.Lander
	held     sync.Map // branch.MergeID → *heldMerge
	planner  *ddl.Planner

	dropping   sync.Mutex
	pruning    sync.Mutex
	pruned     *branch.Retention // of the last Prune that finished
	ledgers    map[int64]ledger  // by table
	endsPruned time.Time

	stop       context.CancelFunc
	life       context.Context // ends with Close
	background sync.WaitGroup
}

// settings make a session independent of the database's and the role's defaults.
var settings = map[string]string{
	"application_name":                    "tine",
	"search_path":                         "pg_catalog,pg_temp",
	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"statement_timeout":                   "0",
	"idle_in_transaction_session_timeout": "12s", // so that a silent node's locks are gone within 15
	"standard_conforming_strings":         "on",
	"DateStyle":                           "ISO",
	"IntervalStyle":                       "postgres",
	"TimeZone":                            "UTC",
	"extra_float_digits":                  "3",
	"lock_timeout":                        "0",
	"bytea_output":                        "hex",
	"client_encoding":                     "UTF8",
	"constraint_exclusion":                "off", // the planner would call functions of the user's constraints
	"row_security":                        "off", // so that a login which has lost a right fails, and does not miss rows
	"jit":                                 "off",
	"lc_monetary":                         "C",
	"array_nulls":                         "on",
	"xmloption":                           "content",
	"quote_all_identifiers":               "off",
	"transform_null_equals":               "off",
	"client_min_messages":                 "notice", // a warning says that a commit is on no standby
	"idle_session_timeout":                "0",
	"plpgsql.extra_errors":                "none",
	"tine.installing":                     "on",
}

// The statistics of side tables are never current, and must not tempt the
// planner away from indexes: reclaim and mirrors cost what was written.
var (
	reclaimSettings = map[string]string{"lock_timeout": "200ms", "enable_seqscan": "off", "enable_mergejoin": "off"}
	mirrorSettings  = map[string]string{
		"lock_timeout": "2s", "enable_seqscan": "off", "enable_mergejoin": "off", "enable_hashjoin": "off",
	}
)

// Open prepares a Store. It connects when first used.
func Open(ctx context.Context, config Config) (*Store, error) {
	base, err := parseURL(config.URL)
	if err != nil {
		return nil, branch.ErrInvalid.Withf("the database URL is not valid: %v", err)
	}
	settle(base.ConnConfig.RuntimeParams)
	base.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	base.ConnConfig.OnNotice = hearNotice
	follower := primary.Follow(&base.ConnConfig.Config)

	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	s := &Store{secret: config.Secret, host: config.Host, latest: config.Latest, discards: config.Discards, catalogs: newCatalogs(), stop: stop, life: ctx}
	s.horizon, s.decide = config.Horizon, config.Committed
	s.openWitness(config.Witness)
	s.cluster, s.restoring, s.superseded = config.Cluster, config.Restoring, config.Superseded
	s.exporting = semaphore.NewWeighted(mostExports)
	s.readings = otter.Must(&otter.Options[uint64, struct{}]{MaximumSize: 100_000})
	s.watches = config.Watches
	if s.watches == nil {
		s.watches = func() bool { return true }
	}
	if config.Host != branch.MainHost { // on main's server see Reserve, which spares a small cluster's forks cold connections
		base.MaxConnIdleTime, base.HealthCheckPeriod = 20*time.Second, 10*time.Second
	}
	base.AfterConnect = s.prepareConnection
	base.ShouldPing = func(_ context.Context, idle pgxpool.ShouldPingParams) bool { // a restart can take under a second
		return idle.IdleDuration > time.Second || socket.HungUp(idle.Conn.PgConn().Conn())
	}
	for _, p := range []struct {
		pool     **conns.Pool
		size     int32
		settings map[string]string
	}{
		{&s.admin, 8, nil},
		{&s.cuts, 8, map[string]string{"lock_timeout": "1s"}},
		{&s.decisions, 4, nil},
		{&s.witnesses, witnessLanes, nil},
		{&s.holds, 4, nil},
		{&s.merges, 8, land.Settings},
		{&s.reclaim, 2, reclaimSettings},
		{&s.imports, 4, mirrorSettings},
		{&s.exports, 4, mirrorSettings},
	} {
		config := base.Copy()
		config.MaxConns = p.size
		maps.Copy(config.ConnConfig.RuntimeParams, p.settings)
		if p.settings["enable_seqscan"] != "" {
			config.ConnConfig.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec // its statements are made for one use
		}
		if p.pool == &s.decisions {
			config.BeforeConnect = neverCancel
		} else if p.pool == &s.merges {
			config.BeforeConnect = cancelUntilHeld
		} else if p.pool == &s.exports {
			config.ConnConfig.BuildFrontend = conns.InPieces
		}
		if p.pool != &s.decisions && p.pool != &s.witnesses && p.pool != &s.admin { // which must be able to end a prepared merge that is in the way
			config.AfterConnect = s.prepareReader
		}
		setLate(config, "session_replication_role")
		if *p.pool, err = s.group.Open(ctx, config); err != nil {
			stop()
			return nil, err
		}
	}
	s.follower, s.lander = follower, s.newLander()
	s.background.Go(func() { follower.Run(ctx) })
	password := sha256.Sum256([]byte("scratch databases\x00" + config.Secret))
	s.planner = ddl.New(ddl.Config{
		Admin: s.admin, OnRowHost: config.Host != branch.MainHost, Describe: script("install/describe"), Password: hex.EncodeToString(password[:]),
		CopyRoles: func(ctx context.Context, names []string) error { return s.CopyRoles(ctx, config.Main, names) },
	})
	s.background.Go(func() { s.giveWay(ctx) })
	s.background.Go(func() { s.shed(ctx) })
	return s, nil
}

// Close ends the Store's connections.
func (s *Store) Close() {
	s.stop()
	s.background.Wait()
	s.planner.Close()
	for _, pool := range s.pools() {
		pool.Close()
	}
}

// Database returns the name of the database.
func (s *Store) Database() string {
	config := s.Config()
	if config.Database == "" {
		return config.User
	}
	return config.Database
}

// Pool returns connections with Tine's own rights. Main's event triggers ignore their DDL.
func (s *Store) Pool() *conns.Pool { return s.admin }

// Config returns a copy of the URL's settings, without those that Tine adds for itself.
func (s *Store) Config() *pgx.ConnConfig {
	config := s.admin.Config().ConnConfig
	for name := range settings {
		delete(config.RuntimeParams, name)
	}
	config.OnNotice = nil
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := pgconn.ValidateConnectTargetSessionAttrsPrimary(ctx, conn); err != nil {
			return err
		}
		if err := s.checkMemory(ctx, s.cuts); err != nil { // conn's own role may not read Tine's tables
			return err
		}
		return outliveCrash(ctx, s.cuts)
	}
	return config
}

// Host says which of the cluster's servers the Store works on.
func (s *Store) Host() branch.HostID { return s.host }

// Lost reports whether this node cannot reach the server.
func (s *Store) Lost() bool { return s.follower.Lost() }

// Silence returns for how long the server has left this node's checks unanswered.
func (s *Store) Silence() time.Duration { return s.follower.Silence() }

// Reaches reports whether the server accepts a new connection before ctx ends.
func (s *Store) Reaches(ctx context.Context) bool { return s.follower.Reaches(ctx) }

// GiveUp fails the work that waits for a server that is silent, and all further work until it answers.
func (s *Store) GiveUp() { s.follower.GiveUp() }

// Closed returns a channel that is closed when the Store is.
func (s *Store) Closed() <-chan struct{} { return s.life.Done() }

// Secret returns the cluster's secret.
func (s *Store) Secret() string { return s.secret }

// CodeDiscarded is the SQLSTATE of a read or write that met a fence.
const CodeDiscarded = "TN002"

// classify gives an error from the database the code that callers act on.
func classify(doing string, err error) error {
	if _, ok := errors.AsType[*branch.Error](err); ok || err == nil {
		return err
	}
	switch state := sqlstate.Of(err); {
	case state == CodeDiscarded:
		return branch.ErrDiscarded
	case state == "55P03", state == "40P01", state == "40001":
		return branch.ErrBusy.Withf("%s: %v; try again", doing, err)
	case state == "", state == "25006", state == sqlstate.IdleTimeout, state[:2] == "08", state[:2] == "53", state[:2] == "57":
		return fmt.Errorf("%w: %w", branch.ErrUnavailable.Withf("%s", doing), err)
	}
	return fmt.Errorf("%s: %w", doing, err)
}

// Classify is classify, for work that another package does on the Store's connections.
func Classify(doing string, err error) error { return classify(doing, err) }
