// Package metric counts and times the requests that a node's doors answer.
package metric

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// Bounds are the upper bounds of the histograms' buckets, in seconds: 25 µs to 52 s.
var Bounds = prometheus.ExponentialBuckets(25e-6, 2, 22)

var (
	seconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tine_request_seconds", Help: "Time to answer a request.", Buckets: Bounds,
	}, []string{"door", "op"})
	failures = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tine_request_failures_total", Help: "Requests that were refused for overload, or failed through no fault of the caller's.",
	}, []string{"door", "op"})

	ops sync.Map // [2]string → *Op
)

// SQLQuery times the SQL door from a client's first message to ReadyForQuery.
var SQLQuery = For("sql", "query")

// SQLRecalled counts the reads that it answers without PostgreSQL.
var SQLRecalled = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_recalled_total", Help: "Reads that were given an answer which the node had kept."})

// SQLComposed counts those of them whose answers it composes from rows.
var SQLComposed = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_composed_total", Help: "Reads whose answer was composed from rows that the node had kept."})

// SQLShared counts the writes that share a commit.
var SQLShared = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_shared_writes_total", Help: "Writes that were committed in a transaction for several branches."})

// SQLDrafted counts the writes that a door has worked out, and SQLReplayed the transactions of those that needed a backend after all.
var (
	SQLDrafted  = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_drafted_total", Help: "Writes that the node worked out from rows that it had kept."})
	SQLReplayed = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_replayed_total", Help: "Transactions whose drafted writes PostgreSQL had to run after all."})
)

// SQLFetched counts the queries by which it gets rows to answer reads from.
var SQLFetched = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_rows_fetches_total", Help: "Queries for a page of main or a branch's own rows, for which a read waited."})

// SQLTranslated counts the misses of the cache of translations.
var SQLTranslated = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_translations_total", Help: "Statements of branches that were translated, since the node had no translation to reuse."})

// SQLOwn counts the statements that the door adds to its clients'.
var SQLOwn = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_own_statements_total", Help: "Statements that the door ran on its own account, on a client's connection."})

// SQLWiped counts the backends that were reset for another client.
var SQLWiped = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_wipes_total", Help: "Times that a pooled connection was cleared of what another client may have left."})

// SQLReplanned counts those that lost their plans too.
var SQLReplanned = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_sql_plan_discards_total", Help: "Times that a pooled connection discarded its plans for another client."})

// SQLLogin times it from a client's connecting to its first ReadyForQuery.
var SQLLogin = For("sql", "login")

// Op is one kind of request.
type Op struct {
	door, name string
	seconds    prometheus.Histogram
	failures   prometheus.Counter
}

// For returns the Op with that name, which must be one of a fixed few.
func For(door, name string) *Op {
	op, ok := ops.Load([2]string{door, name})
	if !ok {
		histogram := seconds.WithLabelValues(door, name).(prometheus.Histogram)
		op, _ = ops.LoadOrStore([2]string{door, name}, &Op{door, name, histogram, failures.WithLabelValues(door, name)})
	}
	return op.(*Op)
}

// Since counts a request that has just been answered.
func (o *Op) Since(began time.Time) { o.Took(time.Since(began)) }

// Took is Since, for a caller with a clock of its own.
func (o *Op) Took(d time.Duration) { o.seconds.Observe(d.Seconds()) }

// Failed counts a failure whose request is counted apart.
func (o *Op) Failed() { o.failures.Inc() }

// Ended is Since, for a request that may have failed.
func (o *Op) Ended(began time.Time, err error) {
	o.Since(began)
	if err != nil && slices.ContainsFunc([]error{branch.ErrBusy, branch.ErrUnavailable, branch.ErrInternal}, func(kind error) bool {
		return errors.Is(branch.AsError(err), kind)
	}) {
		o.failures.Inc()
	}
}

// HTTP counts the requests to next for which name gives a name.
func HTTP(door string, name func(*http.Request) string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		op, began, noted := name(r), time.Now(), &statusWriter{ResponseWriter: w}
		if op == "" {
			next.ServeHTTP(w, r)
			return
		}
		next.ServeHTTP(noted, r)
		For(door, op).Since(began)
		if noted.status == http.StatusTooManyRequests || noted.status >= http.StatusInternalServerError && noted.status != http.StatusNotImplemented {
			For(door, op).failures.Inc()
		}
	})
}

type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

func (w *statusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// Totals returns the counts since this process started.
func Totals() (totals []api.RequestTotals) {
	for _, value := range ops.Range {
		op := value.(*Op)
		var timed, failed dto.Metric
		_, _ = op.seconds.Write(&timed), op.failures.Write(&failed)
		total := api.RequestTotals{Door: op.door, Op: op.name, Count: timed.GetHistogram().GetSampleCount(), Failed: uint64(failed.GetCounter().GetValue())}
		for _, bucket := range timed.GetHistogram().GetBucket() {
			total.Within = append(total.Within, bucket.GetCumulativeCount())
		}
		totals = append(totals, total)
	}
	return totals
}
