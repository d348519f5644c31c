package main

import (
	"runtime/debug"

	"github.com/tinedb/tine/api"
)

func init() {
	root.Version = api.Version + " (" + commit() + ")"
	root.SetVersionTemplate("tine {{.Version}}\n")
}

// commit returns what the Go toolchain recorded of the source's revision.
func commit() string {
	revision, changed := "unknown commit", ""
	info, _ := debug.ReadBuildInfo()
	for _, setting := range info.Settings {
		switch {
		case setting.Key == "vcs.revision":
			revision = setting.Value[:min(len(setting.Value), 12)]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			changed = ", with changes"
		}
	}
	return revision + changed
}
