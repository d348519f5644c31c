// Package fault names the steps at which a test can kill or stall a process,
// and the bugs that it can plant. Both exist only under the build tag "faults".
package fault
