package rig

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	h "github.com/tinedb/tine/test/chaos/history"
)

// shortcuts are the report's names for the nodes' counters.
var shortcuts = map[string]string{
	"tine_sql_recalled_total":      "Kept answers",
	"tine_sql_composed_total":      "Kept answers, composed",
	"tine_sql_shared_writes_total": "Shared commits' writes",
	"tine_sql_drafted_total":       "Drafted writes",
	"tine_file_patches_total":      "Patches",
}

// CountShortcuts logs how often the nodes take each, until ctx ends. No client can tell,
// and a run that met no shortcut has not checked it. It misses a node's last seconds.
func (r *Rig) CountShortcuts(ctx context.Context) {
	seen := map[[2]string]int{}
	for sleep(ctx, 3*time.Second) {
		for _, node := range r.nodes {
			for line := range strings.Lines(r.metrics(ctx, node)) {
				metric, value, _ := strings.Cut(strings.TrimSpace(line), " ")
				total, err := strconv.ParseFloat(value, 64)
				if shortcuts[metric] == "" || err != nil {
					continue
				}
				counter := [2]string{node.name, metric}
				if more := int(total) - seen[counter]; more > 0 {
					r.Log.Add(h.Entry{Shortcut: &h.Shortcut{Name: shortcuts[metric], Times: more}})
				}
				seen[counter] = int(total)
			}
		}
	}
}

// metrics returns nothing for a node that does not answer in full.
func (r *Rig) metrics(ctx context.Context, node *member) string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.address(controlPort)+"/metrics", nil)
	request.Header.Set("Authorization", "Bearer "+r.secret)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	if err != nil {
		return ""
	}
	return string(text)
}
