package cluster

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Counted sums a counter over the nodes.
func (c *Cluster) Counted(t testing.TB, metric string) (total int) {
	for _, node := range c.Plan.Nodes {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.Control+"/metrics", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.Plan.Token)
		reply, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		found := regexp.MustCompile(`(?m)^` + metric + ` (\d+)`).FindSubmatch(body)
		if found == nil && strings.Contains(metric, "{") { // a series with labels appears at its first use
			continue
		}
		require.NotNil(t, found)
		count, _ := strconv.Atoi(string(found[1]))
		total += count
	}
	return total
}
