package metric

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Overloaded is 1 while the node rations forks.
var Overloaded = promauto.NewGauge(prometheus.GaugeOpts{Name: "tine_overloaded", Help: "1 while new forks are rationed, because the cluster is overloaded."})
