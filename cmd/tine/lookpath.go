package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// lookPath finds a program as execvp would in dir. exec.LookPath takes a relative entry of PATH from this process's directory.
func lookPath(dir, name string) (string, error) {
	if strings.Contains(name, "/") {
		return name, nil
	}
	entries, set := os.LookupEnv("PATH")
	if !set {
		entries = "/bin:/usr/bin"
	}
	for entry := range strings.SplitSeq(entries, ":") {
		if !filepath.IsAbs(entry) {
			entry = dir + "/" + entry
		}
		if path, err := exec.LookPath(entry + "/" + name); err == nil {
			return path, nil
		}
	}
	return "", &exec.Error{Name: name, Err: exec.ErrNotFound}
}
