package main

// An agent has a token with limits, a path and a prefix. It forks past the limits and looks past the boundary, while its
// branch is reset. limits.py judges it.

import (
	"encoding/json"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	forkBytes   = 64 << 20 // that each of the token's forks reserves
	tokenTTL    = 3600
	racingForks = 6
)

// An allowance is that token, and the branch that it is under.
type allowance struct {
	root            *branch
	token           string
	limits          M
	inside, outside string // each a directory and a prefix. The name of the second begins with the first.
}

func newAllowance(root *branch) *allowance {
	a := &allowance{root: root, inside: run + "/task", outside: run + "/task-grader"}
	defer root.mount().close()
	for _, name := range []string{a.inside + "/own", a.outside + "/hidden"} {
		must(root.write(name, []byte(name)))
		must(root.put(name, []byte(name)))
	}
	a.limits = pick([]M{{"max_branches": 5, "max_bytes": 20 * forkBytes}, {"max_branches": 20, "max_bytes": 5 * forkBytes}})
	req := M{
		"name": root.Name, "under": root.Name, "can": []string{"fork", "discard", "reset"}, "request_id": nonce(),
		"max_ttl_seconds": tokenTTL, "path": a.inside, "prefix": a.inside + "/",
	}
	maps.Copy(req, a.limits)
	var reply struct{ Token string }
	must(control("create-token", req, &reply, false))
	a.token = reply.Token
	return a
}

// ask makes a call with the token until its outcome is known, and often loses replies.
func (a *allowance) ask(door, name string, req M, reply any) error {
	req["request_id"] = nonce()
	return callAs(a.token, door, name, req, reply, rand.IntN(2) == 0)
}

func (a *allowance) fork(door string, req M) (*branch, error) {
	var reply struct {
		Branches []*branch
		Doors    json.RawMessage
	}
	req["name"], req["labels"] = run+"-t"+nonce(), M{"token": a.root.Name}
	if err := a.ask(door, "fork", req, &reply); err != nil {
		return nil, err
	}
	return reply.Branches[0], json.Unmarshal(reply.Doors, &reply.Branches[0].Doors)
}

// live returns the token's branches, as the admin lists them.
func (a *allowance) live() []string {
	var list struct{ Branches []*branch }
	must(control("list", M{"labels": M{"token": a.root.Name}}, &list, false))
	names := []string{}
	for _, b := range list.Branches {
		names = append(names, b.Name)
	}
	return names
}

// counted returns the token's entry in the list of tokens.
func (a *allowance) counted() M {
	var list struct{ Tokens []M }
	must(control("tokens", M{}, &list, false))
	for _, token := range list.Tokens {
		if token["name"] == a.root.Name {
			return token
		}
	}
	return M{}
}

// race asks at once for more forks than fit beside those that the token holds, and discards those that it gets.
func (a *allowance) race(held []string, resets int) {
	var mu sync.Mutex
	s, made, refusals := now(), []string{}, []string{}
	par(racingForks, racingForks, func(int) {
		b, err := a.fork("refusable", M{"from": a.root.Name, "max_bytes": forkBytes})
		mu.Lock()
		defer mu.Unlock()
		if refused(err) {
			refusals = append(refusals, err.Error())
			return
		}
		must(err)
		made = append(made, b.Name)
	})
	emit(M{
		"k": "allowance", "on": a.root.Name, "s": s, "e": now(), "limits": a.limits, "each": forkBytes, "held": held, "resets": resets,
		"made": made, "refusals": refusals, "live": a.live(), "counted": a.counted(),
	})
	must(a.ask("control", "discard", M{"branches": made}, nil))
	denied("a token keeps a fork past its time", func(ctx Ctx) error {
		return post(ctx, pick(urls), a.token, "fork", M{"from": a.root.Name, "max_bytes": forkBytes, "ttl_seconds": tokenTTL + 1}, nil)
	})
}

// look records what the agent's mount and credentials show, and tries to get past the prefix.
func (a *allowance) look(agent *branch, dir string) {
	client := hasty(agent, agent.Doors.Database)
	shows := func(store string, list func() []string) {
		_ = guard(func() { // a listing that fails shows nothing
			emit(M{"k": "boundary", "on": agent.Name, "store": store, "s": now(), "got": list(), "e": now()})
		})
	}
	shows("objects", func() []string { return slices.Sorted(maps.Keys(client.list(run + "/"))) })
	shows("files", func() (names []string) {
		must(timed("file", agent.Name, func() error {
			entries, err := os.ReadDir(dir)
			for _, entry := range entries {
				names = append(names, entry.Name())
			}
			return err
		}))
		return names
	})
	hidden := a.outside + "/hidden"
	denied("a prefix's credentials write another key", func(Ctx) error { return client.put(hidden, nil) })
	denied("a prefix's credentials delete another key", func(Ctx) error { return client.remove(hidden) })
	denied("a prefix's credentials read another key", func(Ctx) error {
		return client.s3(func(ctx Ctx, c *s3.Client, bucket *string) error {
			_, err := c.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: &hidden})
			return err
		})
	})
}

// work races and resets by turns, and looks all the while.
func (a *allowance) work(agent, checkpoint *branch) {
	mount := agent.ownMount("--path", a.inside)
	defer mount.close()
	scorer := &branch{}
	must(control("open", M{"branch": agent.Name, "read_only": true}, scorer, false))
	var done atomic.Bool
	var looking sync.WaitGroup
	defer looking.Wait()
	defer done.Store(true)
	looking.Go(func() {
		for ; !done.Load(); nap(300) {
			a.look(agent, mount.dir)
		}
	})
	for resets := range 4 {
		a.race([]string{agent.Name, checkpoint.Name}, resets)
		deniedWrites("a read-only client", scorer)
		nap(2000)
		s := now()
		must(a.ask("control", "reset", M{"branch": agent.Name, "to": checkpoint.Name}, nil))
		emit(M{"k": "agent reset", "on": agent.Name, "s": s, "e": now()})
	}
}

func limits() {
	loop("limits", func() {
		root, _, _ := fork("main", run+"-u"+nonce())
		defer root.discard()
		a := newAllowance(root)
		agent, err := a.fork("control", M{"from": root.Name, "max_bytes": forkBytes})
		must(err)
		must(agent.once())
		checkpoint, err := a.fork("control", M{"from": agent.Name, "snapshot": true})
		must(err)
		a.work(agent, checkpoint)
		root.discard()
		emit(M{"k": "allowance ended", "on": root.Name, "s": now(), "live": a.live()})
	})
	await()
}
