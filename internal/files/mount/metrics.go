package mount

// A user may have several mount processes, which come and go, so none can have a fixed port. Each gives its metrics
// to that user at an abstract socket, and GatherMetrics finds those by their names.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/daemon"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/files/mount/kernel"
)

const metricsWait = 10 * time.Second

// metricsPrefix precedes a process's id in the name of its socket. An id means something only in its namespace.
func metricsPrefix() string {
	namespace, _ := os.Readlink("/proc/self/ns/pid") // as far as /proc shows it
	return fmt.Sprintf("@tine-metrics-%d-%s-", os.Geteuid(), namespace)
}

func metricsSocket(pid int) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: metricsPrefix() + strconv.Itoa(pid)}
}

// ServeMetrics answers GatherMetrics for this process, until ctx ends. Its failure harms no mount.
func ServeMetrics(ctx context.Context) {
	listener, err := net.ListenUnix("unix", metricsSocket(os.Getpid()))
	if err != nil {
		slog.Warn("cannot serve metrics", "error", err)
		return
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	registry := prometheus.NewRegistry()
	labelled := prometheus.WrapRegistererWith(prometheus.Labels{"pid": strconv.Itoa(os.Getpid())}, registry)
	labelled.MustRegister(kernel.Metrics())
	// The prefix keeps these apart from node_exporter's own.
	prometheus.WrapRegistererWithPrefix("tine_mount_", labelled).
		MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	for ctx.Err() == nil {
		conn, err := listener.AcceptUnix()
		if err != nil { // descriptors may have run out
			retry.Sleep(ctx, time.Second)
			continue
		}
		sendMetrics(conn, registry)
	}
}

func sendMetrics(conn *net.UnixConn, registry prometheus.Gatherer) {
	defer conn.Close()
	if _, err := daemon.CheckPeer(conn, ""); err != nil {
		return
	}
	_ = conn.SetDeadline(time.Now().Add(metricsWait))
	families, _ := registry.Gather() // as many as it can
	encoder := expfmt.NewEncoder(conn, expfmt.NewFormat(expfmt.TypeProtoDelim))
	for _, family := range families {
		_ = encoder.Encode(family) // the caller has gone
	}
}

// GatherMetrics returns the metrics of some mount processes: by default, of all that this user has in this PID namespace.
// With an error it also returns those of the processes that did answer.
func GatherMetrics(pids ...int) ([]*dto.MetricFamily, error) {
	found := len(pids) == 0
	if found {
		sockets, err := os.ReadFile("/proc/self/net/unix")
		if err != nil {
			return nil, err
		}
		pids = metricsPIDs(string(sockets))
	}
	var all prometheus.Gatherers
	for _, pid := range slices.Compact(slices.Sorted(slices.Values(pids))) {
		all = append(all, prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
			families, err := fetchMetrics(pid)
			if err == nil || found && (errors.Is(err, unix.ECONNREFUSED) || errors.Is(err, unix.ECONNRESET)) { // it has just left
				return families, nil
			}
			return nil, fmt.Errorf("no metrics from mount process %d: %w", pid, err)
		}))
	}
	return all.Gather()
}

func metricsPIDs(sockets string) (pids []int) {
	prefix := metricsPrefix()
	for name := range strings.FieldsSeq(sockets) {
		if id, ours := strings.CutPrefix(name, prefix); ours {
			if pid, err := strconv.Atoi(id); err == nil {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

func fetchMetrics(pid int) (families []*dto.MetricFamily, _ error) {
	conn, err := net.DialUnix("unix", nil, metricsSocket(pid))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if _, err := daemon.CheckPeer(conn, "it is no mount process of yours"); err != nil {
		return nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(metricsWait))
	decoder := expfmt.NewDecoder(conn, expfmt.NewFormat(expfmt.TypeProtoDelim))
	for {
		family := new(dto.MetricFamily)
		if err := decoder.Decode(family); errors.Is(err, io.EOF) {
			return families, nil
		} else if err != nil {
			return nil, err
		}
		families = append(families, family)
	}
}
