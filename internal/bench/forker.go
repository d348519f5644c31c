package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os/exec"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// forkOrder is what RunForks asks of the process that forks for it.
type forkOrder struct {
	Seed int
	From string
	Pace Pace
}

// forked is that process's account of one call.
type forked struct {
	N       int
	Due     time.Time
	Wait    time.Duration
	Branch  client.Branch
	Failure string
}

// orderForks runs the forker, and passes on each account as it comes.
func orderForks(forker *exec.Cmd, order forkOrder, each func(forked)) error {
	text, err := json.Marshal(order)
	if err != nil {
		return err
	}
	forker.Stdin = bytes.NewReader(text)
	output, err := forker.StdoutPipe()
	if err != nil {
		return err
	}
	if err := forker.Start(); err != nil {
		return err
	}
	for accounts := json.NewDecoder(output); err == nil; {
		var fork forked
		if err = accounts.Decode(&fork); err == nil {
			each(fork)
		}
	}
	if err == io.EOF {
		return forker.Wait()
	}
	return errors.Join(err, forker.Process.Kill(), forker.Wait())
}

// ServeForks reads an order of RunForks, makes its calls, and writes an account of each.
func ServeForks(ctx context.Context, c *client.Client, input io.Reader, output io.Writer) error {
	var order forkOrder
	if err := json.NewDecoder(input).Decode(&order); err != nil {
		return err
	}
	b := &Bench{Config: Config{Client: c}}
	b.Size.Seed = order.Seed
	// There is room for every account, so that a slow reader holds up no call.
	accounts := make(chan forked, order.Pace.Count)
	go func() {
		defer close(accounts)
		order.Pace.Run(ctx, func(n int, due time.Time) {
			forks, err := b.fork(ctx, time.Time{}, api.ForkRequest{From: order.From})
			account := forked{N: n, Due: due, Wait: time.Since(due)}
			if err != nil {
				account.Failure = err.Error()
			} else {
				account.Branch = forks[0]
			}
			accounts <- account
		})
	}()
	var err error
	writer := json.NewEncoder(output)
	for account := range accounts {
		err = cmp.Or(err, writer.Encode(account))
	}
	return err
}
