package session

import (
	"maps"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/pool"
)

const (
	greetingLife = 10 * time.Second
	maxGreetings = 1024
)

// greetings remembers what the server reports under given startup settings, so
// that most logins never reach it.
type greetings struct {
	mu    sync.Mutex
	known map[string]*greeting
	since clock.Instant
}

type greeting struct {
	status    map[string]string
	isolation string
	login     *pool.Login
}

func (g *greetings) get(settings string) *greeting {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.known == nil || len(g.known) > maxGreetings || g.since.Age() > greetingLife {
		g.known, g.since = map[string]*greeting{}, clock.Now()
	}
	return g.known[settings]
}

func (g *greetings) put(settings string, known *greeting) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.known[settings] = known
}

// greeting returns nil if the session fails, as it does if the server refuses the settings.
func (p *pipe) greeting(settings string) *greeting {
	known := p.home.greetings.get(settings)
	if known == nil && p.acquire() {
		known = &greeting{maps.Clone(p.backend.Status), p.backend.Isolation, p.backend.Login}
		p.release(true)
		p.home.greetings.put(settings, known)
	}
	return known
}

// retell passes on what a fresh backend reports otherwise than the client has heard. After a reload of the server's
// configuration, a backend tells only the client that holds it. A branch keeps the settings of its cut, and needs none of this.
func (p *pipe) retell() {
	if p.told == nil || p.failed() {
		return
	}
	for name, value := range p.backend.Status {
		if p.told[name] != value {
			p.tell(name, value)
		}
	}
}
