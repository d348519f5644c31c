package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// PostgreSQL refuses to run as root, so root runs it as nobody.
const nobody = 65534

const hostRules = `host all all all scram-sha-256
host replication all all scram-sha-256
local all all scram-sha-256
local replication all scram-sha-256
`

func isRoot() bool { return os.Geteuid() == 0 }

func asServerAccount(cmd *exec.Cmd) {
	if isRoot() {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
}

// home is the server's directory, and the programs that match its data.
//
// The server's account may have no right to search the directory's parents. So
// its programs inherit the directory as an open file and name it through /proc,
// and nobody's permissions have to be loosened.
type home struct {
	dir *os.File
	bin string
}

const inherited = "/proc/self/fd/3"

func openHome(path string) (*home, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	if isRoot() {
		if err := os.Chown(path, nobody, nobody); err != nil {
			return nil, err
		}
	}
	stored, _ := os.ReadFile(filepath.Join(path, "data", "PG_VERSION"))
	version, _ := strconv.Atoi(strings.TrimSpace(string(stored)))
	bin, err := findBin(version)
	if err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	return &home{dir, bin}, err
}

func (h *home) path(elem ...string) string {
	return filepath.Join(h.dir.Name(), filepath.Join(elem...))
}

func (h *home) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(h.bin, program), args...)
	cmd.Dir = "/"
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C.UTF-8", "TZ=UTC"}
	cmd.ExtraFiles = []*os.File{h.dir}
	asServerAccount(cmd)
	return cmd
}

// create makes the data directory if there is none. It appears whole or not at all.
func (h *home) create(ctx context.Context, config Config) error {
	if _, err := os.Stat(h.path("data")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.RemoveAll(h.path("new")); err != nil {
		return err
	}
	const data = inherited + "/new"
	err := run(h.command(ctx, "initdb", "--pgdata", data, "--username", Superuser, "--encoding=UTF8", "--auth=reject", "--no-sync"))
	if err != nil {
		return err
	}
	if err := os.WriteFile(h.path("new", "pg_hba.conf"), []byte(hostRules), 0o600); err != nil {
		return err
	}
	setup := h.command(ctx, "postgres", "--single", "-F", "-D", data, "-c", "exit_on_error=on", "postgres")
	setup.Stdin = strings.NewReader(fmt.Sprintf("ALTER ROLE %[1]s PASSWORD '%[3]s'\nCREATE ROLE %[2]s SUPERUSER LOGIN PASSWORD '%[3]s'\nCREATE DATABASE %[4]s OWNER %[2]s\n",
		Superuser, Login, strings.ReplaceAll(config.Password, "'", "''"), pgx.Identifier{config.database()}.Sanitize()))
	if err := run(setup); err != nil {
		return err
	}
	return h.adoptNew(config)
}

// adoptNew makes the directory "new" the data directory.
func (h *home) adoptNew(config Config) error {
	if config.Settings["fsync"] != "off" {
		if err := syncTree(h.path("new")); err != nil {
			return err
		}
	}
	return errors.Join(os.Rename(h.path("new"), h.path("data")), h.dir.Sync())
}

func run(cmd *exec.Cmd) error {
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd.Path, err, out)
	}
	return nil
}

// syncTree does what initdb would, but many files at a time, which is several times faster.
func syncTree(root string) error {
	var syncs errgroup.Group
	syncs.SetLimit(64)
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		syncs.Go(func() error {
			f, err := os.Open(path)
			if err != nil {
				return err
			}
			return errors.Join(f.Sync(), f.Close())
		})
		return err
	})
	return errors.Join(err, syncs.Wait())
}
