package usage

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinedb/tine/api"
)

// An Order scores a share. The scores of the nodes' shares add up to that of the whole, so a ranking needs only those.
type Order func(*api.Consumption) float64

// Orders has each of api.TopOrders.
var Orders = map[string]Order{
	"time":        func(c *api.Consumption) float64 { return c.Total().Seconds },
	"sql":         func(c *api.Consumption) float64 { return c.SQL.Seconds },
	"waits":       func(c *api.Consumption) float64 { return c.Total().QueuedSeconds + c.LockSeconds },
	"bytes":       func(c *api.Consumption) float64 { return float64(c.Total().BytesIn + c.Total().BytesOut) },
	"connections": func(c *api.Consumption) float64 { return float64(c.Connections) },
	"refusals":    func(c *api.Consumption) float64 { return float64(c.Refused()) },
	"running": func(c *api.Consumption) (seconds float64) {
		for _, r := range c.Running {
			seconds += r.Seconds
		}
		return seconds
	},
}

// Add adds a node's share to a sum.
func Add(sum *api.Consumption, share api.Consumption) {
	sum.SQL, sum.Files, sum.Objects = sum.SQL.Plus(share.SQL), sum.Files.Plus(share.Files), sum.Objects.Plus(share.Objects)
	sum.Connections += share.Connections
	sum.Logins += share.Logins
	sum.LockSeconds += share.LockSeconds
	if share.LastUsed.After(sum.LastUsed) {
		sum.LastUsed = share.LastUsed.UTC().Round(time.Millisecond)
	}
	for _, r := range share.Refusals {
		if i, found := slices.BinarySearchFunc(sum.Refusals, r, compareRefusals); found {
			sum.Refusals[i].Count += r.Count
		} else {
			sum.Refusals = slices.Insert(sum.Refusals, i, r)
		}
	}
	sum.Running = append(sum.Running, share.Running...)
	slices.SortFunc(sum.Running, func(a, b api.RunningRequest) int { return cmp.Compare(b.Seconds, a.Seconds) })
	sum.Running = sum.Running[:min(len(sum.Running), maxRunning)]
}

func compareRefusals(a, b api.Refusal) int {
	return cmp.Or(cmp.Compare(a.Door, b.Door), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Code, b.Code))
}
