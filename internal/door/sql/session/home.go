package session

import (
	"context"
	"math"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// HomeConfig describes a Home.
type HomeConfig struct {
	Node        string
	Store       *rowstore.Store
	Keeper      *pool.Keeper // of that server
	PoolSize    int
	Limits      Limits
	Discards    func() int64    // as Store.Discards of main's server
	Writers     answers.Writers // if nil, no answer is kept
	AnswerBytes int64
	KeptBytes   int64 // for branches' prepared statements and portals; zero for no limit
	Room        *rewrite.Room
	Census      Census
	Copies      Copies // if nil, the server has all of main
	Follow      Follow
	HomeOf      func(context.Context, *branch.View) (*Home, error)
	Databases   Databases // if nil, a branch has only its first
}

// Home is what sessions share when they run on one server as one role: main's, or the branches'.
type Home struct {
	HomeConfig
	ctx           context.Context
	pool          *pool.Pool
	rewriter      *rewrite.Rewriter // nil for main's
	answers       *answers.Cache    // likewise
	commitLockSQL string

	freight   *freight // nil for main's
	greetings greetings
	functions functions
	sightings sightings
	quick     quickTexts
	kept      tally

	descriptions *otter.Cache[pool.Key, *pool.Prepared] // nil if answers is

	measured  clock.Instant // see measureTemporary
	measuring atomic.Bool
	scales    scales
	reserved  clock.Instant // see reserve

	watched, woke clock.Mark // see wasFrozen
	running       sync.WaitGroup
}

// mainCommitLockSQL spells out tine.lock_commit, which a session that has set another role may not call.
const mainCommitLockSQL = "SELECT pg_catalog.pg_advisory_xact_lock_shared(1953066597, pg_catalog.pg_backend_pid())"

// The parts of a server's connections that each pool leaves free. Branches stop first.
const mainSpares, branchSpares = 0.1, 0.2

// NewMainHome returns the home of main's sessions. Its work ends with ctx.
func NewMainHome(ctx context.Context, config HomeConfig) *Home {
	h := &Home{HomeConfig: config, ctx: ctx, commitLockSQL: mainCommitLockSQL}
	h.pool = pool.New(config.Store.Config().Config.Copy(), config.Keeper, config.PoolSize)
	h.pool.Spares = mainSpares
	return h
}

// NewBranchHome returns the home of the other branches' sessions on a server.
func NewBranchHome(ctx context.Context, config HomeConfig, hooks rewrite.Hooks) *Home {
	h := &Home{HomeConfig: config, ctx: ctx, commitLockSQL: "SELECT tine_run.lock_commit()"}
	h.rewriter = rewrite.New(config.Store, rewrite.Options{
		MaxBytes: config.Limits.Bytes, MaxMemory: config.Limits.Memory, MaxTime: config.Limits.Statement, Hooks: hooks, Room: config.Room,
	})
	if config.Writers != nil {
		h.answers = answers.New(ctx, config.Store, config.Writers, config.AnswerBytes)
		h.descriptions = newDescriptions()
	}
	login := h.rewriter.ConnConfig()
	login.RuntimeParams["temp_file_limit"] = strconv.FormatInt(min(config.Limits.Bytes>>10, math.MaxInt32), 10)
	h.pool = pool.New(login, config.Keeper, config.PoolSize)
	h.pool.Spares, h.pool.Grows, h.scales.tares = branchSpares, true, map[*pipe]tare{}
	h.freight = newFreight(h)
	h.pool.Baseline, h.pool.Clips = h.rewriter.Baseline, true
	return h
}

// DivideAnswers has some homes of branches keep their answers in so many bytes between them.
func DivideAnswers(bytes int64, homes []*Home) {
	var caches []*answers.Cache
	for _, h := range homes {
		if h.answers != nil {
			caches = append(caches, h.answers)
		}
	}
	answers.Divide(bytes, caches)
}

// Close ends the home's backends, as their sessions give them up.
func (h *Home) Close() {
	if h.freight != nil {
		h.freight.gate.Close()
	}
	h.pool.Close()
	h.running.Wait()
}

// Tenant is a branch with clients at this door.
type Tenant struct {
	Handle branch.ID

	shares     sync.Map // a *pool.Share for each *Home that it has had
	allowance  allowance
	groundedAt clock.Mark // from freight
}

// NewTenant returns a branch's account with its home.
func NewTenant(handle branch.ID, home *Home) *Tenant {
	t := &Tenant{Handle: handle}
	if home.rewriter != nil {
		t.allowance.all, t.allowance.limit = &home.kept, home.KeptBytes
	}
	return t
}

func (t *Tenant) shareOf(home *Home) *pool.Share {
	fresh := &pool.Share{MaxBusy: home.Limits.Running}
	if home.rewriter == nil {
		fresh.MaxBusy = math.MaxInt
	}
	share, _ := t.shares.LoadOrStore(home, fresh)
	return share.(*pool.Share)
}
