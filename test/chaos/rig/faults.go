package rig

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/api"
	h "github.com/tinedb/tine/test/chaos/history"
)

// blow is one fault on one victim.
type blow struct {
	*Rig
	ctx     context.Context
	rand    *rand.Rand
	victim  *member
	lasting time.Duration
}

// A fault returns once it has undone itself.
type fault struct {
	kind   string
	roles  string // of the members that it can strike
	strike func(*blow) error
}

const servers = "node primary standby files objects host host-standby"

var faults = []fault{
	{"kill", servers, (*blow).kill},
	{"restart", "node", (*blow).restart},
	{"drain", "node", (*blow).drain},
	{"pause", servers + " mount bucket", (*blow).pause},
	{"partition", servers + " mount bucket", (*blow).partition},
	{"strand", "primary host", (*blow).strand},
	{"one-way", "node primary files bucket host", (*blow).oneWay},
	{"bridge", "node primary host", (*blow).bridge},
	{"loss", "node primary host", func(b *blow) error { return b.flaky(100, "drop") }},
	{"reset", "node primary mount host", func(b *blow) error { return b.flaky(20, "reject with tcp reset") }},
	{"power-loss", servers + " all", (*blow).powerLoss},
	{"full-disk", "node primary files objects host", (*blow).fullDisk},
	{"slow-disk", "node primary objects host", (*blow).slowDisk},
	{"empty-disk", servers, (*blow).emptyDisk},
	{"old-disk", "node primary files host", (*blow).oldDisk},
	{"corrupt", "files objects", func(b *blow) error { return b.victim.disk.corrupt(b.rand) }},
	{"point", "node", func(b *blow) error { return b.strikeAt(b.everyPoint()) }},
	{"merge-point", "node", func(b *blow) error { return b.strikeAt(mergePoints) }},
	{"write-back-point", "node", func(b *blow) error { return b.strikeAt(writeBackPoints) }},
	{"flood", "node", (*blow).flood},
	{"double", "node primary host", (*blow).double},
	{"host-point", "node", func(b *blow) error { return b.strikeAt(hostPoints) }},
	{"both", "host", (*blow).both},
}

// named are dealt only if asked for by name, so that each seed of "all" keeps its meaning.
var named = []fault{
	{"commit-point", "node", func(b *blow) error { return b.strikeAt([]string{"index.committed", "tree.committed"}) }},
	{"no-database", "node", (*blow).noDatabase},
	{"adrift", "node", func(b *blow) error { return b.cutOff(slices.DeleteFunc(b.members(), b.isVictim), true, true) }},
	{"freeze", "node primary host", (*blow).freeze},
}

// Card is a fault and the role that it will strike.
type Card struct {
	fault
	role string
}

// Deck returns the faults that a list such as "kill,pause:node" names. "all" is every one of faults that the cluster has a member for.
func (c Config) Deck(list string) (deck []Card, err error) {
	for name := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		before := len(deck)
		for i, f := range slices.Concat(faults, named) {
			for _, role := range strings.Fields(f.roles) {
				if c.allows(f.kind, role) && (name == "all" && i < len(faults) || name == f.kind || name == f.kind+":"+role) {
					deck = append(deck, Card{f, role})
				}
			}
		}
		if len(deck) == before {
			return nil, fmt.Errorf("this cluster has no fault called %q; docs/checker.md lists them", name)
		}
	}
	return deck, nil
}

func (c Config) allows(kind, role string) bool {
	switch {
	case strings.HasPrefix(role, "host"), kind == "host-point":
		return c.RowHosts > 0 || c.Turnover
	case kind == "flood":
		return !c.Bucket // SeaweedFS gives way before a node does
	}
	return role != "bucket" || c.Bucket
}

// Schedule says which faults to deal, and how.
type Schedule struct {
	Seed    uint64
	Deck    []Card
	Rounds  int           // through the deck; zero for no limit
	Gap     time.Duration // the mean calm between faults
	Longest time.Duration // of a fault
}

// Inflict deals the faults in seeded order until stop ends or the rounds are over.
// It lets the cluster settle after each, so that no two disks are lost together.
func (r *Rig) Inflict(ctx, stop context.Context, s Schedule) error {
	random, deck := rand.New(rand.NewPCG(s.Seed, 1)), s.Deck
	upTo := func(d time.Duration) time.Duration {
		return time.Duration(random.Float64() * float64(d)).Round(time.Millisecond)
	}
	if len(deck) == 0 {
		<-stop.Done()
	}
	for dealt := 0; sleep(stop, s.Gap/2+upTo(s.Gap)) && (s.Rounds == 0 || dealt < s.Rounds*len(deck)); dealt++ {
		i := dealt % len(deck)
		if i == 0 {
			random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		b := &blow{Rig: r, ctx: ctx, lasting: s.Longest/10 + upTo(s.Longest*9/10), rand: rand.New(rand.NewPCG(random.Uint64(), 0))}
		if err := b.choose(deck[i]); err != nil {
			return err
		}
		span := h.Span{Name: deck[i].kind + ":" + deck[i].role, On: b.victim.name, From: r.Log.Now()}
		slog.Info("fault", "at", span.From.Round(time.Millisecond), "kind", span.Name, "on", span.On, "for", b.lasting)
		err := deck[i].strike(b)
		if err == nil {
			err = r.settle(ctx)
		}
		span.To = r.Log.Now()
		r.Log.Add(h.Entry{Fault: &span})
		if err != nil {
			return fmt.Errorf("%s on %s: %w", span.Name, span.On, err)
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func (b *blow) wait() { sleep(b.ctx, b.lasting) }

func (b *blow) isVictim(m *member) bool { return m == b.victim }

var everyone = &member{name: "all"}

func (b *blow) choose(c Card) error {
	among := map[string][]*member{"node": b.nodes, "files": b.files, "objects": b.objects, "bucket": b.bucket, "mount": b.mounts[:], "all": {everyone}}[c.role]
	if c.kind == "corrupt" {
		among = among[:1] // damage may lie unnoticed, and must not build up on every copy
	}
	if among == nil {
		servers := b.main
		if strings.HasPrefix(c.role, "host") {
			servers = b.hosts[b.rand.IntN(len(b.hosts))]
		}
		var primary *member
		if err := await(b.ctx, func(ctx context.Context) (err error) { primary, err = servers.primary(ctx); return err }); err != nil {
			return err
		}
		among = slices.DeleteFunc(slices.Clone(servers), func(m *member) bool { return m == primary == strings.HasSuffix(c.role, "standby") })
	}
	b.victim = among[b.rand.IntN(len(among))]
	if strings.HasSuffix(c.kind, "-disk") && (c.role == "files" || c.role == "objects") {
		return b.awaitCopies(b.ctx, c.role)
	}
	return nil
}

func (b *blow) kill() error {
	b.victim.down()
	b.wait()
	return b.victim.up()
}

// restart stops a node gently. Like drain, it changes leaders with no election timeout, so the old leaders' promises still run.
func (b *blow) restart() error {
	b.victim.stop(syscall.SIGTERM, 30*time.Second)
	sleep(b.ctx, b.lasting/4)
	return b.victim.up()
}

func (b *blow) drain() error {
	node := api.NodeRequest{Node: b.victim.name}
	if err := await(b.ctx, func(ctx context.Context) error { return b.Client.Drain(ctx, node) }); err != nil {
		return err
	}
	sleep(b.ctx, b.lasting/4)
	return await(b.ctx, func(ctx context.Context) error { return b.Client.Resume(ctx, node) })
}

func (b *blow) pause() error {
	signal := b.victim.signal
	if side := slices.Index(b.mounts[:], b.victim); side >= 0 {
		signal = func(s syscall.Signal) { b.signalMounts(side, s) }
	}
	signal(syscall.SIGSTOP)
	b.wait()
	signal(syscall.SIGCONT)
	return nil
}

// others returns the rest of the cluster. Half the time clients still reach a victim that it cannot, as stale answers need.
func (b *blow) others() []*member {
	others := b.members()
	if b.rand.IntN(2) == 0 {
		others = append(others, clients, b.mounts[0], b.mounts[1])
	}
	return slices.DeleteFunc(others, b.isVictim)
}

func (b *blow) cutOff(others []*member, outward, inward bool) (err error) {
	if outward {
		err = sever([]*member{b.victim}, others)
	}
	if inward {
		err = errors.Join(err, sever(others, []*member{b.victim}))
	}
	b.wait()
	return errors.Join(err, heal())
}

func (b *blow) partition() error { return b.cutOff(b.others(), true, true) }

// strand parts a primary from its standbys alone, until they have chosen another. Meanwhile every commit that it takes is doomed.
func (b *blow) strand() error {
	b.lasting = max(b.lasting, 8*time.Second)
	return b.cutOff(slices.DeleteFunc(b.members(), func(m *member) bool { return m == b.victim || m.role != b.victim.role }), true, true)
}

func (b *blow) oneWay() error {
	outward := b.rand.IntN(2) == 0
	return b.cutOff(b.others(), outward, !outward)
}

// noDatabase parts a node from the database servers alone, in one direction or both.
func (b *blow) noDatabase() error {
	way := b.rand.IntN(4)
	return b.cutOff(slices.Concat(b.databases()...), way != 0, way != 1)
}

// freeze stops a whole machine. The kernel of one that is only paused still acknowledges packets.
func (b *blow) freeze() error {
	b.victim.signal(syscall.SIGSTOP)
	defer b.victim.signal(syscall.SIGCONT)
	others := append(b.members(), clients, b.mounts[0], b.mounts[1])
	return b.cutOff(slices.DeleteFunc(others, b.isVictim), true, true)
}

// bridge parts the victim from some of the others, while the rest reach both sides.
func (b *blow) bridge() error {
	return b.cutOff(slices.DeleteFunc(b.others(), func(*member) bool { return b.rand.IntN(2) == 0 }), true, true)
}

func (b *blow) flaky(perMille int, verdict string) error {
	err := disturb(b.victim, perMille, verdict)
	b.wait()
	return errors.Join(err, heal())
}

// offline cuts the members' power, and does something to each one's disk before it returns.
func (b *blow) offline(members []*member, meanwhile func(disk) error) error {
	for _, m := range members {
		m.signal(syscall.SIGSTOP)
	}
	var group errgroup.Group
	for _, m := range members {
		group.Go(func() error {
			m.down()
			if err := m.disk.unplug(); err != nil {
				return err
			}
			sleep(b.ctx, b.lasting/4)
			if err := meanwhile(m.disk); err != nil {
				return err
			}
			return m.up()
		})
	}
	return group.Wait()
}

func (b *blow) powerLoss() error {
	if b.victim == everyone {
		return b.offline(slices.DeleteFunc(b.members(), func(m *member) bool { return m.role == "bucket" }), disk.mount) // SeaweedFS does not sync
	}
	return b.offline([]*member{b.victim}, disk.mount)
}

func (b *blow) emptyDisk() error { return b.offline([]*member{b.victim}, disk.format) }

func (b *blow) oldDisk() error {
	victim := []*member{b.victim}
	if err := b.offline(victim, func(d disk) error { return errors.Join(d.keep(), d.mount()) }); err != nil {
		return err
	}
	if err := b.settle(b.ctx); err != nil {
		return err
	}
	b.wait()
	return b.offline(victim, func(d disk) error { return errors.Join(d.revert(), d.mount()) })
}

func (b *blow) fullDisk() error {
	b.victim.excuse(true)
	defer b.victim.excuse(false)
	defer time.Sleep(4 * restartAfter) // for its last exit to be noticed
	return b.victim.disk.fill(b.lasting)
}

func (b *blow) slowDisk() (err error) {
	for end := time.Now().Add(b.lasting); err == nil && time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		err = b.victim.disk.stall(time.Duration(50+b.rand.IntN(2000)) * time.Millisecond)
	}
	return err
}

// double adds a second fault, on any node, while the first is being recovered from.
func (b *blow) double() error {
	others := slices.DeleteFunc(slices.Clone(b.nodes), b.isVictim)
	return b.alongWith(others[b.rand.IntN(len(others))])
}

// both strikes a row host's primary and then main's.
func (b *blow) both() error {
	primary, err := b.main.primary(b.ctx)
	if err != nil {
		return err
	}
	return b.alongWith(primary)
}

func (b *blow) alongWith(victim *member) error {
	second := *b
	second.rand = rand.New(rand.NewPCG(b.rand.Uint64(), 0))
	second.victim, second.lasting = victim, b.lasting/2
	strikes := []func(*blow) error{(*blow).kill, (*blow).pause, (*blow).powerLoss, (*blow).partition}
	one, two, delay := strikes[b.rand.IntN(4)], strikes[b.rand.IntN(3)], time.Duration(b.rand.IntN(2000))*time.Millisecond
	var group errgroup.Group
	group.Go(func() error { return one(b) })
	group.Go(func() error { time.Sleep(delay); return two(&second) })
	return group.Wait()
}
