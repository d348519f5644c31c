package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"os"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/codec"
)

// dataCopy says what the data directory holds. Its id is the server's name as a
// standby, and changes whenever the directory may have lost something.
type dataCopy struct {
	ID    string `cbor:"1,keyasint"`
	Life  uint64 `cbor:"2,keyasint"` // of the keeper's own disk, whose losses the other keepers notice
	Epoch uint64 `cbor:"3,keyasint"` // its log is a prefix of this epoch's; 0 if that is unknown
}

// copyFile holds a dataCopy. Its name has the version of its format.
const copyFile = "copy.v1"

func newCopy(server int, life, epoch uint64) dataCopy {
	return dataCopy{fmt.Sprintf("copy%d_%x", server, mathrand.Uint64()), life, epoch}
}

func serverOf(id string) int { return int(id[len("copy")] - '0') }

// local is a keeper's own server and its data.
type local struct {
	*home
	config   Config
	sockets  string // the prefix of two abstract socket names
	listener net.Listener
	outbound chan net.Conn // the server's attempts to reach a primary, which wait here for a relay
	closed   chan struct{}
	doubts   *doubts

	own    dataCopy
	server *Server
	conn   *pgx.Conn
}

func socketIn(directory string) string { return directory + "/.s.PGSQL.5432" }

func openLocal(config Config) (l *local, err error) {
	l = &local{config: config, sockets: "@tine-" + rand.Text(), outbound: make(chan net.Conn), closed: make(chan struct{})}
	if l.home, err = openHome(config.Dir); err != nil {
		return nil, err
	}
	if l.doubts, err = openDoubts(config.Log, l.commit); err != nil {
		return nil, errors.Join(err, l.dir.Close())
	}
	l.config.Log = l.doubts.log
	if l.listener, err = net.Listen("unix", socketIn(l.sockets+"-relay")); err != nil {
		l.doubts.close()
		return nil, errors.Join(err, l.dir.Close())
	}
	go func() {
		for conn, err := l.listener.Accept(); !errors.Is(err, net.ErrClosed); conn, err = l.listener.Accept() {
			if err != nil {
				continue
			}
			select {
			case l.outbound <- conn:
			case <-l.closed:
				_ = conn.Close()
			}
		}
	}()
	return l, nil
}

func (l *local) close() {
	l.stop()
	close(l.closed)
	l.doubts.close()
	_, _ = l.listener.Close(), l.dir.Close()
}

func (l *local) dial(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "unix", socketIn(l.sockets))
}

func (l *local) connect(ctx context.Context) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(Config{Listen: "127.0.0.1:5432", Password: l.config.Password, Database: "postgres"}.URL())
	if err != nil {
		return nil, err
	}
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) { return l.dial(ctx) }
	return pgx.ConnectConfig(ctx, config)
}

// commit returns once a standby has all of the log so far.
func (l *local) commit(ctx context.Context) error {
	conn, err := l.connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "SET synchronous_commit = on; SELECT pg_logical_emit_message(true, 'keeper', '')")
	return err
}

// identify returns what the data directory holds, under a new id if the disk is not as it was left.
func (l *local) identify(server int, life uint64) (own dataCopy, err error) {
	stored, _ := os.ReadFile(l.path(copyFile))
	_, missing := os.Stat(l.path("data"))
	if codec.Unmarshal(stored, &own) == nil && own.Life == life && missing == nil {
		return own, nil
	}
	l.stop()
	own = newCopy(server, life, 0)
	return own, l.label(own)
}

func (l *local) label(own dataCopy) error {
	path := l.path(copyFile)
	if err := errors.Join(os.WriteFile(path+".new", codec.Marshal(own), 0o600), syncTree(path+".new")); err != nil {
		return err
	}
	l.own = own
	return errors.Join(os.Rename(path+".new", path), l.dir.Sync())
}

// enter notes that the log may take entries of an epoch, before it does.
func (l *local) enter(epoch uint64) error { return l.label(dataCopy{l.own.ID, l.own.Life, epoch}) }

func (l *local) running() bool {
	if l.server == nil {
		return false
	}
	select {
	case <-l.server.Done():
		return false
	default:
		return true
	}
}

func (l *local) stop() {
	if l.conn != nil {
		_ = l.conn.Close(context.Background())
	}
	if l.server != nil {
		l.server.Crash()
	}
	l.server, l.conn = nil, nil
}

// start runs the server as a standby which, if promoted, would let nobody acknowledge its commits.
func (l *local) start(ctx context.Context, own dataCopy) error {
	l.stop()
	auto, err := os.OpenFile(l.path("data", "postgresql.auto.conf"), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(auto, awaitOneOf("nobody"))
	if err := errors.Join(err, auto.Close(), os.WriteFile(l.path("data", "standby.signal"), nil, 0o644)); err != nil {
		return err
	}
	config := l.config
	config.Settings = map[string]string{"wal_keep_size": "1GB"}
	maps.Copy(config.Settings, l.config.Settings)
	maps.Copy(config.Settings, map[string]string{
		"tine.failover":                "lossless", // an election picks a server with every acknowledged commit
		"unix_socket_directories":      l.sockets,
		"primary_conninfo":             fmt.Sprintf("host=%s-relay port=5432 user=%s application_name=%s", l.sockets, Superuser, own.ID),
		"restart_after_crash":          "off",
		"wal_retrieve_retry_interval":  "100ms",
		"wal_receiver_status_interval": "1s",
		"wal_receiver_timeout":         "10s",
		"wal_sender_timeout":           "10s",
	})
	l.own = own
	if l.server, err = l.launch(ctx, config, l.connect, "-h", "", "-p", "5432"); err == nil {
		l.conn, err = l.connect(ctx)
	}
	return err
}

// logEnd starts the server if need be, and returns where its log ends.
func (l *local) logEnd(ctx context.Context, own dataCopy) (uint64, error) {
	if !l.running() || l.conn == nil || l.conn.IsClosed() {
		if err := l.start(ctx, own); err != nil {
			return 0, err
		}
	}
	// There is no received position until the server has replayed all that it has.
	// Ending a query early would cost the connection, and so a restart.
	for {
		asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), 4*deposeAfter)
		var end uint64
		err := l.conn.QueryRow(asking, `
			SELECT CASE WHEN received IS NULL THEN 0 ELSE (greatest(received, pg_last_wal_replay_lsn()) - '0/0')::int8 END
			FROM pg_last_wal_receive_lsn() AS received`).Scan(&end)
		cancel()
		if err != nil || end != 0 {
			return end, err
		}
		if !pause(ctx, glance) {
			return 0, ctx.Err()
		}
	}
}

// asksAhead reports whether the server is waiting for the primary's log to reach the place from which it wants to read. It has part of a
// record that the primary has cut off. Older servers fail at once, and so soon run out of sessions.
func (l *local) asksAhead(ctx context.Context) (ahead bool, err error) {
	asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), 4*deposeAfter)
	defer cancel()
	err = l.conn.QueryRow(asking, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'WalReceiverUpstreamCatchup')").Scan(&ahead)
	return ahead, err
}

// rebuild copies the primary through the relay. The old data stays until that has worked.
func (l *local) rebuild(ctx context.Context, own dataCopy) error {
	if err := errors.Join(os.RemoveAll(l.path("new")), os.RemoveAll(l.path("old"))); err != nil {
		return err
	}
	backup := l.command(ctx, "pg_basebackup", "--host", l.sockets+"-relay", "--port=5432", "--username", Superuser,
		"--pgdata", inherited+"/new", "--checkpoint=fast", "--no-sync", "--no-manifest", "--no-password")
	backup.Env = append(backup.Env, "PGPASSWORD="+l.config.Password)
	backup.WaitDelay = renewEvery // its helper process ends only with the relay
	if err := run(backup); err != nil {
		return err
	}
	if err := l.label(dataCopy{ID: own.ID, Life: own.Life}); err != nil {
		return err
	}
	if err := os.Rename(l.path("data"), l.path("old")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := l.adoptNew(l.config); err != nil {
		return err
	}
	return errors.Join(l.label(own), os.RemoveAll(l.path("old")))
}
