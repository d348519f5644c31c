// Records what stock clients send to a Tine cluster and get back. `run` starts it, and check.py judges the record.
package main

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	random "math/rand/v2"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const patience = 150 * time.Second // how long a careful client repeats one call

var (
	work    = flag.String("work", "base", "which clients to run")
	seed    = flag.String("seed", "", "of their choices")
	epoch   = flag.Float64("epoch", 0, "the Unix time from which the record counts")
	mounts  = flag.String("dir", "", "a folder for mounts")
	history = flag.String("out", "history.jsonl", "the record")

	hosts   []string
	run     string // this process's schema, directory and prefix
	loops   sync.WaitGroup
	started = make(chan struct{})
	stopped atomic.Bool
)

// in puts the run's schema in place of each @.
func in(q string, args ...any) string { return strings.ReplaceAll(sf(q, args...), "@", run+".") }

func working() bool { return !stopped.Load() }

// attempt records how one rollout or episode ended.
func attempt(kind string, f func()) {
	ev := M{"k": "done", "what": kind, "s": now()}
	if err := guard(f); err != nil {
		ev["err"] = err.Error()
		defer nap(500)
	}
	ev["e"] = now()
	if kind != "" || ev["err"] != nil {
		emit(ev)
	}
}

// loop repeats f throughout await.
func loop(kind string, f func()) {
	loops.Go(func() {
		for <-started; working(); {
			attempt(kind, f)
		}
	})
}

// await says that the clients are at work, and lets them go on until standard input ends.
func await() {
	close(started)
	fmt.Println("at work")
	_, _ = io.Copy(io.Discard, os.Stdin)
	stopped.Store(true)
	done := make(chan struct{})
	go func() { loops.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(patience + 30*time.Second):
		emit(M{"k": "unsettled", "s": now(), "why": "some clients of " + *work + " never finished"})
	}
	waiting.Range(func(_, m any) bool { m.(M)["e"] = now(); emit(m.(M)); return true })
}

// logOf returns the ids of the merges with those labels that a branch has taken, newest first.
func logOf(name string, labels M) []uint64 {
	var reply struct{ Merges []struct{ ID uint64 } }
	must(control("log", M{"branch": name, "labels": labels, "limit": 10000}, &reply, false))
	ids := []uint64{}
	for _, m := range reply.Merges {
		ids = append(ids, m.ID)
	}
	return ids
}

func discardAllBut(kept string) {
	var list struct{ Branches []*branch }
	must(control("list", M{}, &list, false))
	for _, b := range list.Branches {
		if keep, _ := path.Match(kept, b.Name); !keep && b.Name != "main" {
			b.discard()
		}
	}
}

// thin leaves the probes' forks, which are older than all others, and depend on none of them.
func thin() { discardAllBut("*-probe-?") }

// end discards every branch, and waits for their storage to come back.
func end() {
	discardAllBut("main")
	main := open("main")
	for until := time.Now().Add(90 * time.Second); ; time.Sleep(2 * time.Second) {
		type holder struct {
			Name, Store string
			Held        struct{ Versions int }
		}
		var status struct {
			Retired, Discarded int
			Merges             []M
			Stores, Hosts      []holder
		}
		must(control("status", M{}, &status, false))
		left := map[string]int{"retired": status.Retired, "discarded": status.Discarded, "merges": len(status.Merges), "prepared": len(main.query("SELECT gid FROM pg_prepared_xacts UNION ALL SELECT application_name FROM pg_stat_activity WHERE application_name ^@ 'tine merge '"))}
		for _, h := range append(status.Stores, status.Hosts...) {
			left["versions in "+h.Name+h.Store] = h.Held.Versions
		}
		total := 0
		for _, n := range left {
			total += n
		}
		if total == 0 || time.Now().After(until) {
			emit(M{"k": "left", "s": now(), "got": left})
			return
		}
	}
}

func main() {
	flag.Parse()
	t0 = time.Now()
	t0 = t0.Add(time.UnixMicro(int64(*epoch * 1e6)).Sub(t0))
	rand = random.New(&source{ChaCha8: random.NewChaCha8(sha256.Sum256([]byte(*seed)))})
	run = "p" + nonce()[:5]
	f, err := os.Create(*history)
	must(err)
	out = json.NewEncoder(f)
	if *work == "bucket" {
		makeBucket()
		return
	}

	var reply struct{ Hosts []struct{ Name string } }
	must(control("hosts", M{}, &reply, false))
	for _, h := range reply.Hosts {
		hosts = append(hosts, h.Name)
	}
	if *work != "thin" && *work != "end" {
		main := open("main")
		must(main.exec(in("CREATE SCHEMA IF NOT EXISTS %s; CREATE TABLE IF NOT EXISTS @once (id text PRIMARY KEY)", run)))
		main.close()
	}
	map[string]func(){
		"base": base, "webs": webs, "ladders": ladders, "appends": appends, "probes": probes, "mount-probes": mountProbes,
		"parts": parts, "settings": settings, "migrations": migrations, "git": repositories, "moves": moves, "limits": limits,
		"checkouts": checkouts, "counters": tallies, "large": large, "tills": tills, "plans": plans, "reverts": reverts,
		"real": writtenBack, "thin": thin, "end": end,
	}[*work]()
	outMu.Lock()
	must(out.Encode(M{"k": "end", "ops": ops, "s": now()}))
}
