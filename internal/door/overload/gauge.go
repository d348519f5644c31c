package overload

// A node is pressed once its pressure over the last few periods passes the first of these, and until it falls below the second.
// Both are under what it bears, so work goes to the others before forks are rationed.
const pressedAbove, easedBelow, smoothing = 0.8, 0.4, 4

// A Gauge tells whether one node has a lasting queue.
type Gauge struct {
	lately  float64
	pressed bool
}

// Observe ends a period, and reports whether it has.
func (g *Gauge) Observe(own Reading) bool {
	pressure := 0.0
	if own.Branches >= fewest { // otherwise the queue is not for want of room
		pressure = own.pressure()
	}
	g.lately += (pressure - g.lately) / smoothing
	g.pressed = g.lately > pressedAbove || g.pressed && g.lately > easedBelow
	return g.pressed
}
