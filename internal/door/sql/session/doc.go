// Package session runs one client's conversation with PostgreSQL, on backends that it borrows.
//
// A single goroutine runs each Session, half duplex. It translates the client's
// messages into the backend's buffer, noting the reply that each is owed. At Sync
// or Flush, or whenever it must know an outcome, it sends them and relays the
// replies. Nothing is handed between goroutines on the way.
//
// A statement goes down these parts in order, and each uses only those below it:
//
//	Session      messages.go  gathers the client's messages into a call
//	             route.go     says whether the door answers it, or it shares a commit, or it needs a backend
//	             draft.go     keeps a short transaction in the door, until its commit or until it needs a backend
//	             run.go       runs the call, and repeats it if it lost a race
//	planner      plan.go      decides what the backend runs in its place
//	             prepared.go  finds or prepares that on the backend
//	transaction               adds what must precede and follow it; commits; parks
//	state                     notes what it leaves in the session, and carries that between backends
//	pipe                      borrows a backend, queues messages, and relays replies
//	client                    is the socket, and the way to wake or end the goroutine
//
// The ways up are pipe.furnish, by which a fresh backend is given the session's state, and the notices that say how that changes.
//
// Methods return no errors. They move the session's phase instead (see pipe.go), and
// do nothing that matters unless it is serving.
//
// Other goroutines touch a session only through its atomics and the methods in signals.go and activity.go.
package session
