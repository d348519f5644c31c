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
func (c *Cluster) Counted(t testing.TB, metric string) int { return Sum(t, c.Metrics(t), metric) }

// Metrics returns those of all nodes, one after another, in Prometheus's text.
func (c *Cluster) Metrics(t testing.TB) string {
	var text strings.Builder
	for _, node := range c.Plan.Nodes {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.Control+"/metrics", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+c.Plan.Token)
		reply, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		_, err = io.Copy(&text, reply.Body)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, http.StatusOK, reply.StatusCode)
	}
	return text.String()
}

// Sum adds up a metric's series in such a text. A name with no labels stands for all of its series.
func Sum(t testing.TB, text, metric string) (total int) {
	found := regexp.MustCompile(`(?m)^`+metric+`(?:\{.*\})? (\S+)$`).FindAllStringSubmatch(text, -1)
	if !strings.Contains(metric, "{") { // a series with labels appears at its first use
		require.NotEmpty(t, found, "there is no metric %s", metric)
	}
	for _, series := range found {
		value, err := strconv.ParseFloat(series[len(series)-1], 64)
		require.NoError(t, err)
		total += int(value)
	}
	return total
}
