package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tinedb/tine/internal/door/control"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/page"
)

// serveControl answers from the start, so that a node can say what it is waiting for.
func (n *node) serveControl() (stop func()) {
	calls := http.NewServeMux()
	calls.Handle("/", control.New(n, n.config.Token))
	control.Operate(calls, n, n.config.Token)
	calls.HandleFunc("GET /healthz", probe(n.healthy))
	calls.HandleFunc("GET /readyz", probe(n.ready))
	own := prometheus.NewRegistry()
	own.MustRegister(gauges{n})
	calls.Handle("GET /metrics", control.Guard(n.config.Token, promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, own}, promhttp.HandlerOpts{})))
	serving := metric.HTTP("control", controlOp, control.Admit(n.config.MemoryBytes/4, control.Scoped(n.admitToken, calls)))

	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		watched := r.URL.Path == "/metrics" && n.open.Load() // a node that stands aside is worth watching
		if err := n.obstacle(); err != nil && !watched {
			control.Unavailable(w, err)
		} else if n.adrift.Load() && controlOp(r) != "" {
			control.Unavailable(w, errAdrift)
		} else {
			serving.ServeHTTP(w, r)
		}
	})
	mux.HandleFunc("GET /livez", probe(func(context.Context) error { return nil }))
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace, "symbol": pprof.Symbol} {
		mux.Handle("/debug/pprof/"+path, control.Guard(n.config.Token, handler))
	}
	page.Serve(mux)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute, IdleTimeout: 5 * time.Minute}
	return n.serveHTTP("control", n.sockets.control, server.Serve, func(ctx context.Context) { _, _ = server.Shutdown(ctx), server.Close() })
}

func controlOp(r *http.Request) string {
	switch op := strings.TrimPrefix(r.URL.Path, "/v1/"); op {
	case "fork", "open", "renew", "accept-loss", "discard", "list", "diff", "merge", "log", "revert":
		return op
	}
	return ""
}

var errClosed = errors.New("the node is stopping, or waiting for the manifest or a store; its log says which")

// What such a node proposes may be lost on the way, and would be waited for even once the node was back.
var errAdrift = errors.New("no quorum has answered this node lately; check that most nodes are up")

// obstacle says why the node takes no calls, if it takes none.
func (n *node) obstacle() error {
	if !n.open.Load() || n.leaving.Load() {
		return cmp.Or(n.host.Standing(), errClosed)
	}
	if fitness := n.host.Fitness(); fitness.Aside {
		return fmt.Errorf("the node stands aside for others, because it cannot reach %s", strings.Join(fitness.Lacks, " or "))
	}
	return nil
}

// healthy means that this node is caught up with a quorum of the manifest.
func (n *node) healthy(ctx context.Context) error { return n.manifest.Sync(ctx) }

// ready means that it should also be given new clients.
func (n *node) ready(ctx context.Context) error {
	if n.isDrained() {
		return errors.New("the node is drained")
	}
	return n.healthy(ctx)
}

func probe(check func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), statusTimeout)
		defer cancel()
		if err := check(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	}
}
