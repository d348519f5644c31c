// Package commands times what a coding agent runs, each as the first command in a fresh fork, beside a local disk.
package commands

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/retry"
)

// A Way gives a branch's tree a directory.
type Way struct {
	Name string
	// Mount returns the directory, what acknowledges all that was written there, and what takes it away.
	Mount func(client.Branch) (dir string, sync func() error, unmount func(), err error)
	// CPU returns the time that its processes have used so far.
	CPU func() time.Duration
}

// Config is one run's.
type Config struct {
	Client   *client.Client
	Ways     []Way
	Dir      string // on the disk to compare with
	Only     []string
	Seed     int
	Files    int
	Rounds   int
	Siblings int           // forks that run a command at once
	Idle     time.Duration // between mounting and the command
	Progress io.Writer
}

// Timing is one command's median milliseconds, on the disk and in each way.
type Timing struct {
	Name string    `json:"name"`
	Disk float64   `json:"disk_ms"`
	Ways []Figures `json:"ways"`
}

// Figures are one way's. The times are those of the sibling whose command was slowest.
type Figures struct {
	Way     string  `json:"way"`
	Mount   float64 `json:"mount_ms"`
	Command float64 `json:"command_ms"`
	Sync    float64 `json:"sync_ms"` // after the command
	CPU     float64 `json:"cpu_ms"`  // of the mount process and its helpers, for each sibling
}

type command struct{ name, script string }

var all = []command{
	{"git status", `git status --short`},
	{"grep -r", `grep -rc --exclude-dir=.git zqzq . | wc -l`},
	{"rg", `rg --count-matches '^ab' . | sort | cksum`},
	{"light", `xargs -a "$WORK/light" cat | cksum; head -100 "$WORK/light" | while read -r file; do echo more >>"$file"; done`},
	{"tar -x", `tar -xf "$WORK/archive.tar"`},
	{"rm -r", `rm -r vendor`},
	{"git checkout", `git checkout -q other`},
	{"npm ci", `npm ci`},
}

const (
	// inTree is the repository's place in a branch.
	inTree = "bench_commands"
	// refresh has git note the attributes of a copy, late enough for it to trust them.
	refresh = `sleep 1.1; git status --short; git status --short`
	// digest sums up a tree, but for what git and npm write differently each time.
	digest = `find . -name .git -prune -o -name .package-lock.json -o -type f -print0 | sort -z | xargs -0 cksum | cksum`
)

type run struct {
	Config
	work     string
	prepared client.Branch
}

// Run fails if a command prints, or leaves in a fork of its branch, anything other than on the disk.
func Run(ctx context.Context, config Config) (timings []Timing, err error) {
	for _, name := range config.Only {
		if !slices.ContainsFunc(all, func(c command) bool { return c.name == name }) {
			return nil, fmt.Errorf("there is no command %q; docs/bench.md lists them", name)
		}
	}
	r := &run{Config: config}
	if r.work, err = os.MkdirTemp(config.Dir, "tine-commands-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(r.work)
	fmt.Fprintf(r.Progress, "generating %d files\n", r.Files)
	if err := r.generate(ctx); err != nil {
		return nil, err
	}
	if r.prepared, err = r.fork(ctx, "main"); err != nil {
		return nil, err
	}
	defer r.discard(ctx, r.prepared)
	if err := r.load(ctx); err != nil {
		return nil, err
	}
	// It keeps the mount process, and with it the caches that a machine's earlier forks have filled.
	resident, err := r.fork(ctx, r.prepared.Name)
	if err != nil {
		return nil, err
	}
	defer r.discard(ctx, resident)
	_, _, unmount, err := r.Ways[0].Mount(resident)
	if err != nil {
		return nil, err
	}
	defer unmount()
	for _, c := range all {
		if r.Only != nil && !slices.Contains(r.Only, c.name) {
			continue
		}
		fmt.Fprintln(r.Progress, "timing", c.name)
		timing, err := r.time(ctx, c)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.name, err)
		}
		timings = append(timings, timing)
	}
	return timings, nil
}

func (r *run) sh(ctx context.Context, dir, script string) (string, error) {
	cmd := exec.CommandContext(ctx, "bash", "-euc", script)
	cmd.Dir, cmd.Env = dir, append(client.WithoutAdmin(os.Environ()), "WORK="+r.work, "LC_ALL=C",
		"GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=gc.auto", "GIT_CONFIG_VALUE_0=0",
		"GIT_AUTHOR_NAME=bench", "GIT_AUTHOR_EMAIL=", "GIT_COMMITTER_NAME=bench", "GIT_COMMITTER_EMAIL=",
		"npm_config_cache="+filepath.Join(r.work, "cache"), "npm_config_offline=true", "npm_config_loglevel=silent",
		"npm_config_audit=false", "npm_config_fund=false", "npm_config_update_notifier=false")
	var problems strings.Builder
	cmd.Stderr = &problems
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", script, err, problems.String())
	}
	return string(output), nil
}

func (r *run) fork(ctx context.Context, from string) (client.Branch, error) {
	forks, err := r.Client.Fork(ctx, api.ForkRequest{From: from, TTLSeconds: time.Hour.Seconds()})
	if err != nil {
		return client.Branch{}, err
	}
	return r.Client.Branch(ctx, forks.Branches[0].Name)
}

func (r *run) discard(ctx context.Context, b client.Branch) {
	_ = r.Client.Discard(context.WithoutCancel(ctx), api.DiscardRequest{Branches: []string{b.Name}}) // or its time runs out
}

// in runs use in a mount of a branch.
func in(way Way, b client.Branch, use func(dir string, sync func() error) error) error {
	dir, sync, unmount, err := way.Mount(b)
	if err != nil {
		return err
	}
	defer unmount()
	return use(dir, sync)
}

// load copies the repository, through a local mount if it can, which is quicker.
func (r *run) load(ctx context.Context) error {
	quickest := max(slices.IndexFunc(r.Ways, func(way Way) bool { return way.Name == "local" }), 0)
	return in(r.Ways[quickest], r.prepared, func(dir string, sync func() error) error {
		_, err := r.sh(ctx, dir, `cp -a "$WORK/repo" `+inTree+"; cd "+inTree+"; "+refresh)
		return errors.Join(err, sync())
	})
}

// time takes turns among the disk and the ways. The first round is not timed, and is checked in full.
func (r *run) time(ctx context.Context, c command) (Timing, error) {
	var disk []float64
	figures := make([][]Figures, len(r.Ways))
	for round := range r.Rounds + 1 {
		took, want, err := r.onDisk(ctx, c, round == 0)
		if err != nil {
			return Timing{}, err
		}
		disk = append(disk, took)
		for i, way := range r.Ways {
			f, err := r.inForks(ctx, way, c, round == 0, want)
			if err != nil {
				return Timing{}, fmt.Errorf("%s: %w", way.Name, err)
			}
			figures[i] = append(figures[i], f)
		}
	}
	timing := Timing{Name: c.name, Disk: median(disk[1:], func(took float64) float64 { return took })}
	for i, way := range r.Ways {
		timed := figures[i][1:]
		timing.Ways = append(timing.Ways, Figures{
			Way: way.Name, Mount: median(timed, func(f Figures) float64 { return f.Mount }), CPU: median(timed, func(f Figures) float64 { return f.CPU }),
			Command: median(timed, func(f Figures) float64 { return f.Command }), Sync: median(timed, func(f Figures) float64 { return f.Sync }),
		})
	}
	return timing, nil
}

func median[T any](samples []T, figure func(T) float64) float64 {
	figures := make([]float64, len(samples))
	for i, sample := range samples {
		figures[i] = figure(sample)
	}
	slices.Sort(figures)
	return figures[len(figures)/2]
}

// lap returns the milliseconds since start, and moves that to now.
func lap(start *time.Time) float64 {
	took := time.Since(*start)
	*start = start.Add(took)
	return took.Seconds() * 1000
}

func (r *run) onDisk(ctx context.Context, c command, check bool) (took float64, output string, err error) {
	dir := filepath.Join(r.work, "copy")
	defer os.RemoveAll(dir)
	if _, err := r.sh(ctx, r.work, "cp -a repo copy; cd copy; "+refresh); err != nil {
		return 0, "", err
	}
	start := time.Now()
	output, err = r.sh(ctx, dir, c.script)
	took = lap(&start)
	if err == nil && check {
		var sum string
		sum, err = r.sh(ctx, dir, digest)
		output += sum
	}
	return took, output, err
}

// inForks runs a command in all the siblings, or only in one if its work is to be checked.
func (r *run) inForks(ctx context.Context, way Way, c command, check bool, want string) (Figures, error) {
	figures, used := make([]Figures, r.Siblings), way.CPU()
	if check {
		figures = figures[:1]
	}
	var siblings errgroup.Group
	for i := range figures {
		siblings.Go(func() error {
			f, got, err := r.inFork(ctx, way, c, check)
			figures[i] = f
			if err == nil && got != want {
				err = fmt.Errorf("it gave %q, and the disk %q", got, want)
			}
			return err
		})
	}
	err := siblings.Wait()
	slowest := slices.MaxFunc(figures, func(a, b Figures) int { return cmp.Compare(a.Command, b.Command) })
	slowest.CPU = float64((way.CPU() - used).Milliseconds()) / float64(len(figures))
	return slowest, err
}

func (r *run) inFork(ctx context.Context, way Way, c command, check bool) (f Figures, output string, err error) {
	b, err := r.fork(ctx, r.prepared.Name)
	if err != nil {
		return f, "", err
	}
	defer r.discard(ctx, b)
	start := time.Now()
	err = in(way, b, func(dir string, sync func() error) (err error) {
		f.Mount = lap(&start)
		retry.Sleep(ctx, r.Idle)
		lap(&start)
		output, err = r.sh(ctx, filepath.Join(dir, inTree), c.script)
		f.Command = lap(&start)
		err = errors.Join(err, sync())
		f.Sync = lap(&start)
		return err
	})
	if err != nil || !check {
		return f, output, err
	}
	child, err := r.fork(ctx, b.Name)
	if err != nil {
		return f, "", err
	}
	defer r.discard(ctx, child)
	err = in(r.Ways[0], child, func(dir string, _ func() error) error {
		sum, err := r.sh(ctx, filepath.Join(dir, inTree), digest)
		output += sum
		return err
	})
	return f, output, err
}
