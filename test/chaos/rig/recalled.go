package rig

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

var recalledMetric = regexp.MustCompile(`(?m)^tine_sql_recalled_total (\S+)$`)

// CountRecalled logs how many reads the doors answer from their caches, until ctx ends. No client
// can tell, and a run that met no cache has not checked one. It misses a node's last seconds.
func (r *Rig) CountRecalled(ctx context.Context) {
	seen := map[*member]int{}
	for sleep(ctx, 3*time.Second) {
		for _, node := range r.nodes {
			total, ok := r.recalled(ctx, node)
			if !ok {
				continue
			}
			if total > seen[node] {
				r.Log.Add(h.Entry{Recalled: total - seen[node]})
			}
			seen[node] = total
		}
	}
}

func (r *Rig) recalled(ctx context.Context, node *member) (total int, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.address(controlPort)+"/metrics", nil)
	request.Header.Set("Authorization", "Bearer "+r.secret)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, false
	}
	defer reply.Body.Close()
	text, _ := io.ReadAll(reply.Body)
	match := recalledMetric.FindSubmatch(text)
	if match == nil {
		return 0, false
	}
	n, err := strconv.ParseFloat(string(match[1]), 64)
	return int(n), err == nil
}
