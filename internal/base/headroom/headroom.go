// Package headroom puts off the first garbage collection of a program that imports it, until its heap is 12 MB.
// Libraries' initialisers alone would bring that on, at a third of a short command's time. See journal/a-turn.md.
//
// It imports next to nothing, so that it is initialised before them.
package headroom

import (
	"runtime"
	"runtime/debug"
)

const raised = 300

func init() {
	usual := debug.SetGCPercent(raised)
	runtime.AddCleanup(new(*int), func(usual int) {
		if since := debug.SetGCPercent(usual); since != raised { // the program has made its own choice
			debug.SetGCPercent(since)
		}
	}, usual)
}
