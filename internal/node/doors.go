package node

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/tinedb/tine/internal/door/control"
	filedoor "github.com/tinedb/tine/internal/door/file"
	s3door "github.com/tinedb/tine/internal/door/s3"
	sqldoor "github.com/tinedb/tine/internal/door/sql"
	"github.com/tinedb/tine/internal/rpc"
)

type listeners struct{ peer, control, sql, s3, file net.Listener }

// listen binds every port before anything else starts, so that a clash shows at once.
func (n *node) listen() (listeners, error) {
	var (
		l   listeners
		err error
	)
	bind := func(name, address string, advertised *string) net.Listener {
		if err != nil {
			return nil
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err != nil {
			err = fmt.Errorf("%s address: %w", name, err)
			return nil
		}
		n.onStop(func() { _ = listener.Close() })
		host, port, _ := net.SplitHostPort(listener.Addr().String())
		*advertised = net.JoinHostPort(cmp.Or(n.config.Advertise, host), port)
		return listener
	}
	l.peer = bind("peer", n.config.Listen.Peer, &n.advertised.Peer)
	l.control = bind("control", n.config.Listen.Control, &n.advertised.Control)
	l.sql = bind("SQL", n.config.Listen.SQL, &n.advertised.SQL)
	l.s3 = bind("S3", n.config.Listen.S3, &n.advertised.S3)
	l.file = bind("file", n.config.Listen.File, &n.advertised.File)
	return l, err
}

// serve runs one listener's loop. If it ends before the node does, the node stops.
func (n *node) serve(name string, loop func() error) {
	go func() { n.fail(fmt.Errorf("the %s listener stopped: %w", name, loop())) }()
}

func (n *node) serveHTTP(name string, listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, IdleTimeout: 5 * time.Minute}
	n.onStop(func() { _ = server.Close() })
	n.serve(name, func() error { return server.Serve(listener) })
}

func (n *node) openDoors(sockets listeners) {
	sql := sqldoor.New(sqldoor.Config{Directory: n.manifest, Rows: n.rows, PoolSize: n.config.PoolSize, Limits: n.config.SQLLimits.door()})
	n.onStop(sql.Close)
	n.serve("SQL", func() error { return sql.Serve(sockets.sql) })

	files := rpc.NewServer(rpc.Security{})
	filedoor.New(n.manifest, n.tree, n.index, n.config.Token).Register(files)
	n.onStop(files.Close)
	n.serve("file", func() error { return files.Serve(sockets.file) })

	n.serveHTTP("S3", sockets.s3, s3door.New(n.manifest, n.bucket, s3door.Config{Name: n.config.Bucket, Region: n.config.Region, Host: n.config.Advertise}))

	mux := http.NewServeMux()
	mux.Handle("/", control.New(n, n.config.Token))
	mux.HandleFunc("GET /healthz", n.health)
	n.serveHTTP("control", sockets.control, mux)
}
