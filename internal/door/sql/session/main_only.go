package session

// tryMainOnly reports whether it has answered a short read with a cheaper form, which leaves out what
// branches have written. Like a ride, it is only an attempt: the answer stands if they have written nothing that it needs.
func (s *Session) tryMainOnly(c *call) bool {
	p := &s.pipe
	if c.hearing == nil || !c.hearing.miss.MayBeMains(c) {
		return false
	}
	attempt := *c
	attempt.plan, attempt.args = s.planner.mainOnly(c)
	if attempt.plan == nil {
		return false
	}
	attempt.mainOnly = true
	start := p.client.Position()
	answered, lane := s.ride(&attempt)
	p.home.road.vacate(lane)
	c.hearing = attempt.hearing
	if answered && c.hearing != nil && c.hearing.miss.KeepMains(c, c.hearing.result) {
		c.learn(c.hearing.result.Answer)
		c.stopHearing()
		return true
	}
	p.client.Retract(start)
	if c.hearing != nil {
		c.hearing.restart()
	}
	if reason := p.canceled.Swap(nil); reason != nil {
		p.fail(reason)
	}
	return false
}
