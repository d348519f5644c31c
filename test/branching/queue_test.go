package branching_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// pass is a check that records what each winner's last trial held, and turns away what veto does.
type pass struct {
	t    *testing.T
	area string
	veto func(contents) error
	saw  sync.Map
}

func (p *pass) of(winner *site) client.Check {
	return func(_ context.Context, b client.Branch) error {
		trial := open(p.t, p.area, b)
		held := trial.read()
		trial.set("scratch", "of the check")
		p.saw.Store(winner.Name, held)
		return p.veto(held)
	}
}

func TestAQueueOverlapsChecks(t *testing.T) {
	const winners = 6
	target := newSite(t).fork()
	queue := shared.Client.Queue(target.Name)
	var checking, landing sync.WaitGroup
	checking.Add(winners)
	p := &pass{t: t, area: target.area, veto: func(contents) error {
		checking.Done()
		checking.Wait()
		return nil
	}}
	var want []string
	for i := range winners {
		winner, key := target.fork(), fmt.Sprint("k", i)
		winner.set(key, "v")
		want = append(want, key, "v")
		landing.Go(func() {
			landed, err := queue.Land(t.Context(), api.MergeRequest{Branch: winner.Name}, p.of(winner))
			require.NoError(t, err)
			require.True(t, landed.Landed)
			require.Equal(t, 1, landed.Checks)
		})
	}
	landing.Wait()
	require.Equal(t, everywhere(want...), target.read())
}

func TestAQueueLandsExactlyWhatWasChecked(t *testing.T) {
	target := newSite(t).fork()
	queue, errBoth, errBad := shared.Client.Queue(target.Name), errors.New("both"), errors.New("bad")
	has := func(held contents, key string) bool { return held[place{"rows", key}] != "" }
	p := &pass{t: t, area: target.area, veto: func(held contents) error {
		if has(held, "bad") {
			return errBad
		} else if has(held, "left") && has(held, "right") {
			return errBoth
		}
		return nil
	}}
	var landing sync.WaitGroup
	var landed, rejected, refused atomic.Int64
	writes := map[string]string{}
	var winners []*site
	for _, key := range []string{"bad", "a", "left", "same", "b", "right", "same", "c"} {
		winner := target.fork()
		winner.set(key, winner.Name)
		writes[winner.Name], winners = key, append(winners, winner)
	}
	for _, winner := range winners {
		landing.Go(func() {
			outcome, err := queue.Land(t.Context(), api.MergeRequest{Branch: winner.Name}, p.of(winner))
			require.NoError(t, err)
			switch {
			case outcome.Landed:
				landed.Add(1)
			case outcome.Rejected != nil:
				rejected.Add(1)
			default:
				require.Len(t, outcome.Conflicts, 3)
				refused.Add(1)
			}
		})
	}
	landing.Wait()
	require.Equal(t, []int64{5, 2, 1}, []int64{landed.Load(), rejected.Load(), refused.Load()})

	log, err := shared.Client.Log(t.Context(), api.LogRequest{Branch: target.Name})
	require.NoError(t, err)
	require.Len(t, log.Merges, 5)
	var sofar []string
	for i := len(log.Merges) - 1; i >= 0; i-- {
		winner := log.Merges[i].Labels["winner"]
		sofar = append(sofar, writes[winner], winner)
		saw, _ := p.saw.Load(winner)
		require.Equal(t, everywhere(sofar...), saw)
	}
	require.Equal(t, everywhere(sofar...), target.read())
}

func TestAQueueChecksAgainAfterAMergeFromOutside(t *testing.T) {
	main := newSite(t)
	winner, outsider := main.fork(), main.fork()
	winner.set("winner", "v")
	outsider.set("outsider", "v")
	var first sync.Once
	p := &pass{t: t, area: main.area, veto: func(contents) error {
		first.Do(func() {
			outsider.mustLand(main)
			winner.set("late", "unchecked")
		})
		return nil
	}}
	landed, err := shared.Client.Queue("").Land(t.Context(), api.MergeRequest{Branch: winner.Name}, p.of(winner))
	require.NoError(t, err)
	require.True(t, landed.Landed)
	require.Equal(t, 2, landed.Checks)
	saw, _ := p.saw.Load(winner.Name)
	require.Equal(t, everywhere("winner", "v", "outsider", "v"), saw)
	require.Equal(t, saw, main.read())
}
