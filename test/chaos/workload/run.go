// Package workload runs rollouts against a cluster through stock clients, and
// records them. It injects no faults, and needs to know of none.
package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os/exec"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	h "github.com/tinedb/tine/test/chaos/history"
)

// Config describes a run. Nobody else may use the cluster meanwhile, or their work counts as leaked.
type Config struct {
	Client      *client.Client
	DatabaseURL string     // PostgreSQL itself
	HostURLs    []string   // the row hosts that stay throughout; optional
	BlobURLs    []string   // the file and object stores, as a node has them; optional
	PlainBucket *s3.Client // reaches the object store, if it is a real one
	Log         *h.Log

	Scenario Scenario
	Schemas  bool // change the schema as well
	Stock    bool // add clients that have only what `tine env` gives them, and no timeout
	Seed     uint64
	Episodes int           // at once
	Think    time.Duration // the mean pause between a client's operations
	Linger   time.Duration // how long most of the branches that are kept may wait to be read again
	// A rollout fails when one operation takes longer than Patience. Anything
	// that still cannot be read, or is still held, after LongestPatience is a violation.
	Patience, LongestPatience time.Duration

	Tine       string // the program that mounts; empty for no mounts
	Scratch    string
	MountLog   io.Writer
	StartMount func(cmd *exec.Cmd, side int) (*child.Process, error)
	// With SharedMounts, the shared mount process serves all of side 0. FoundShared is told its id at each mount.
	SharedMounts bool
	FoundShared  func(pid int)
}

type run struct {
	Config
	life     context.Context
	over     <-chan struct{}
	main     client.Branch
	used     sync.Map // the areas of main that have been written
	hosts    atomic.Pointer[[]api.HostStatus]
	forkTime atomic.Int64 // of the latest fork, for a discard to aim at
}

// Run calls during once the cluster is ready, and starts episodes until that returns,
// by when all faults must have ended. It then finishes them, and looks for leaks.
// The end of ctx cuts all this short.
func Run(ctx context.Context, config Config, during func() error) error {
	over := make(chan struct{})
	r := &run{Config: config, life: ctx, over: over}
	var before []h.Holding
	if err := r.insist(ctx, func(ctx context.Context) (err error) {
		if r.main, err = r.Client.Branch(ctx, h.Main); err == nil {
			err = inDatabase(ctx, r.DatabaseURL, func(conn *pgx.Conn) error { _, err := conn.Exec(ctx, createTable); return err })
		}
		if err == nil {
			err = r.reachHosts(ctx)
		}
		if err == nil {
			before, err = r.holdings(ctx)
		}
		return err
	}); err != nil {
		return fmt.Errorf("setting up: %w", err)
	}

	if r.Stock {
		stop, err := r.startRelay()
		if err != nil {
			return fmt.Errorf("starting the relay: %w", err)
		}
		defer stop()
	}

	var running sync.WaitGroup
	running.Go(r.watchHosts)
	if r.Schemas {
		running.Go(r.meddle)
	}
	var count atomic.Uint64
	prefix := "chaos-" + strconv.FormatInt(time.Now().Unix(), 36)
	r.probe(r.newEpisode(prefix, 0), &running)
	for range r.Episodes {
		running.Go(func() {
			for !r.ending() {
				e := r.newEpisode(prefix, count.Add(1))
				r.Scenario(e)
				running.Go(func() {
					e.later.Wait()
					if ctx.Err() == nil {
						r.Log.Add(h.Entry{Episode: &e.history})
					}
				})
			}
		})
	}
	err := during()
	close(over)
	running.Wait()
	if ctx.Err() != nil {
		return errors.New("the run was cut short")
	}
	err = errors.Join(err, r.awaitWriteBack("at the end"))
	var clearing errgroup.Group
	clearing.SetLimit(16)
	for area := range r.used.Range {
		clearing.Go(func() error { return r.clear(area.(string)) })
	}
	if failure := clearing.Wait(); failure != nil {
		return errors.Join(err, fmt.Errorf("clearing main: %w", failure))
	}
	return errors.Join(err, r.awaitWriteBack("once it is cleared"), r.awaitQuiet(before))
}

func (r *run) newEpisode(prefix string, n uint64) *episode {
	area := fmt.Sprint(prefix, "-", n)
	return &episode{
		run: r, area: area, seeds: rand.New(rand.NewPCG(r.Seed, n)), history: h.Episode{Area: area, Schema: r.Schemas && n > 0},
		ended: map[string]bool{}, logs: map[string][]uint64{},
	}
}

func (r *run) ending() bool {
	select {
	case <-r.over:
		return true
	default:
		return r.life.Err() != nil
	}
}

// insist tries until it succeeds, or the longest patience runs out.
func (r *run) insist(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.LongestPatience)
	defer cancel()
	var failure error
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return errors.Join(failure, err)
		}
		failure = err
		time.Sleep(100 * time.Millisecond)
	}
}

func inDatabase(ctx context.Context, url string, use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(conn)
}

// clear removes an area from main.
func (r *run) clear(area string) error {
	turn := 0
	return r.insist(r.life, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, longestAttempt)
		defer cancel()
		turn++
		for key := range h.Keys {
			name := pathOf(area, h.Objects.Cell(key))
			if _, err := BucketOf(r.main.Via(turn)).DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &r.main.Doors.Bucket, Key: &name}); err != nil {
				return err
			}
		}
		return errors.Join(removeAll(ctx, filesOf(r.main), area), inDatabase(ctx, r.DatabaseURL, func(conn *pgx.Conn) error {
			for _, table := range []string{"chaos", "chaos_joined", "chaos_ruled"} {
				if _, err := conn.Exec(ctx, `DELETE FROM `+table+` WHERE area = $1`, area); err != nil {
					return err
				}
			}
			if !r.Schemas {
				return nil
			}
			_, err := conn.Exec(ctx, inArea(dropSchema, area))
			return err
		}))
	})
}

func removeAll(ctx context.Context, files *client.Files, name string) error {
	entries, _ := files.ReadDir(ctx, name) // if this fails for a directory, so does Remove
	for _, entry := range entries {
		if err := removeAll(ctx, files, path.Join(name, entry.Name())); err != nil {
			return err
		}
	}
	if err := files.Remove(ctx, name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
