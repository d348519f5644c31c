package share

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestARoundServesOnlyThoseWhoCameBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			shared  Round
			callers sync.WaitGroup
		)
		outcomes, results := make(chan error), make(chan error, 101)
		call := func() { results <- shared.Do(t.Context(), func(context.Context) error { return <-outcomes }) }
		callers.Go(call)
		synctest.Wait()
		for range 100 {
			callers.Go(call)
		}
		synctest.Wait()

		for _, step := range []struct {
			outcome  error
			returned int
		}{{nil, 1}, {errors.New("timed out"), 2}, {nil, 101}} {
			outcomes <- step.outcome
			synctest.Wait()
			require.Len(t, results, step.returned)
		}
		callers.Wait()
	})
}
