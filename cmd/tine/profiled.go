//go:build profiled

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"
)

// profiles is a directory, which scripts/pgo names as it links this build. While that exists, each server writes its CPU profiles there.
var profiles string

func init() {
	if len(os.Args) < 2 || !slices.Contains([]string{"node", "standin", "mount-server"}, os.Args[1]) {
		return
	}
	go func() {
		for number := 0; ; number++ {
			path := filepath.Join(profiles, fmt.Sprint(os.Getpid(), "-", number))
			file, err := os.Create(path)
			if err != nil || pprof.StartCPUProfile(file) != nil {
				time.Sleep(time.Second)
				continue
			}
			time.Sleep(10 * time.Second)
			pprof.StopCPUProfile()
			_, _ = file.Close(), os.Rename(path, path+".pprof") // the script reads only those that were finished
		}
	}()
}
